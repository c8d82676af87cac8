# Bug 1411: Cited by listed the citers of the case that had since taken the open document's name

**Partly fixed.** A review of the clients, made within the project, found it.

The index goes by the name. After the search, the page now compares the open document's title and citations with the listed ones, and asks for it to be opened again if it is another case. That sends nothing.

**What is left:** a large library has no list to compare with. The search's look-up would have to be held against the snapshot of the opening. The case `1411-…` shows only the small library.
