# Bug 1409: in a chosen collection, Node said that nothing cites a ruling that is cited

**Fixed.** A review of the clients, made within the project, found it.

`{ citing: name }` means everybody's document unless `inCollection` is given, which the guide did not say. And a name that was not there gave an empty list, where every other interface fails.
Now it fails too, and names the option, unless `citations` are given to search by. Nothing that is sent changes, and the failure comes at the end of the usual pause.

Meaning the collection's document by default, as the command does, was rejected: it would break programs that ask for the citers of one of everybody's.

The case `1409-…` shows it. It demands that error, and the citers once its advice is followed.
