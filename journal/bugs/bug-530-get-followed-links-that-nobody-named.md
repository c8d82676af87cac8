# Bug 530: `get` of several names followed links, and overwrote files that nobody had named

**Fixed.** The fix of [bug 520](bug-520-get-replaced-a-link.md) had brought it in.

**How it showed.** Found by a tester of the fixes, in a review made within the project, apart from the code. In a folder with the link `latest.txt` to `2020.txt`, a `get` of both names left the wrong document in `2020.txt`, with exit code 0.
A link that led out of the folder had that file overwritten. And `-o /dev/fd/1` put a new file in place of a log that was being appended to. That breaks P87.

**The cause.** Every link was followed, also where a document's name had made the path, and also the system's links to open files.

**The fix.** A link is followed only from a path that the user typed. One that a document's name leads to is replaced, as it was before. A link to an open file is refused, unless that is a pipe or a device.

**Test.** `a_link_that_only_a_documents_name_leads_to_is_not_followed` and `a_file_is_not_replaced_by_way_of_its_descriptor` were seen to fail without the fix. The tester's cases pass.

**Cost.** `get -o /dev/stdout >FILE` ends with exit code 1, and says to leave out `-o`. A subfolder that the user has made a link is still entered, as it always was.
