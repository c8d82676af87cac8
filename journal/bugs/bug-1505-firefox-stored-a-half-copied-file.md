# Bug 1505: in Firefox the page stored a half-copied file

**Fixed.** A review of the clients, made within the project, found it.

The page relied on the browser to refuse a file that has changed since it was chosen, which only Chromium does. It now compares the length itself, and reads a file of the last second again after a second.

**Cost.** That second. A file that was saved whole since it was chosen, at the same length, is stored as it now is.

**Test.** The case `1505-…`. The browser test of a name that a colleague takes held up each reading of the file, and released only the first. It now releases all, and asserts the same.
