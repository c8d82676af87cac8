# Bug 1507: Node's `describe` ignores `guessed` among the details

**No bug.** A review of the clients, made within the project, reported it.

The package's types say that a write ignores that field, and give `describe` an option for it. Honouring the field would mark as a guess the very title that a program has corrected in a copy of the listed details.
