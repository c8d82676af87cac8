# Bug 1411: Cited by listed the citers of the case that had since taken the open document's name

**Fixed.** A review of the clients, made within the project, found it.

The index goes by the name. After the search, the page now compares the open document's title and citations with the listed ones, and asks for it to be opened again if it is another case. That sends nothing.

A large library has no list to compare with. But the search's look-up already tells when the name was last written, and the page holds that against the snapshot of the opening, for each page of citers.
The cost is that a mere correction of the details also makes it ask for the document to be opened again.

**Test.** The case `1411-…`, also with `large`.
