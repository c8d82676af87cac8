# Bug 1402: a link in a backup added forged documents past the hash that is kept elsewhere

**Fixed.** A review of the clients, made within the project, found it.

A file that the index lacks was refused only if its resolved path lay in the export. Now it is also refused if the way to it leads through the export, or through the folder in which the index was named.
That costs a look at each folder above a file that has no row. The case `1402-…` shows it.
