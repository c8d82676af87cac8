# Bug 42: formats changed under the same numbers, so sound files were called damaged

**Fixed.** `8ac5056` and `d7075b0` both said "format 2" and could not read each other's files. A server erased a folder of the other.

**Fix.** `1c2d224` raised the wire, the server's folder and the library's format to 3, and every change since is part of that version. The index of the text and the indexer's cache have
format 2 of their own since [bug 36](bug-36-one-text-stops-the-indexer.md).

Both old programs were then built, and each made a tenant's folder, a server's, a librarian's and a profile. A dozen commands of this version were run on them. None changed a byte, and all that read
them named both formats but one: `tenant revoke` called the `issued.toml` of `8ac5056` damaged. It now reads the roster first. The guide's way to move a library lacked `--details`, and lost the titles.
Devices' folders and the register have tests of their own. An old export was not imported anew.

**Test.** `a_library_in_the_second_format_is_neither_called_damaged_nor_changed`, on files that `8ac5056` wrote. Its `revoke` was seen to fail by hand without the fix.

**Cost.** A library of format 2 must be exported and imported.

**Tried again.** A review made within the project, apart from the code, read the fix and its test, and found nothing. It did not build the old programs again.
