# Bug 1824: a large library did not find a name with no word in it

**Fixed.** A review of the clients, made within the project, suspected it. A search for the name `§§` listed other documents, though an exact name is to find its own.

**Cause.** A question without words lists everything, and that list took the place of what the name's label had found.

**Fix.** It now follows that. Nothing that is sent changes.

**Test.** The case `1824-…`.
