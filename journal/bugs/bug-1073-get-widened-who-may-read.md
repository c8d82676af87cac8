# Bug 1073: `get -o` let more people read a file than could before

**Fixed.** Found by a review from outside the code, made within the project.

**Cause.** The new file got the old one's mode, and the user's usual group.

**Fix.** `save_document` gives it the old one's group and, on Linux, its access list, before any byte is written. If it cannot, the file is its owner's alone.

**Tests.** `a_file_that_is_replaced_keeps_its_group` and `get-widens-who-may-read-a-file.py`.

**Cost.** None. Access lists on macOS and Windows are not copied.
