# Bug 11: two clerks replaced each other's upload unasked

**Fixed.** Every change that the page makes names the snapshot that it was decided on.

**How it showed.** Two uploads of one name, 50 ms apart, ended in "Added" and "Replaced". "Correct…" could likewise undo a colleague's correction.

**The cause.** The page looked, and then wrote with no condition.

**The fix** is the condition of [bug 7](bug-07-a-restore-overwrote-an-upload.md). An upload gives the snapshot at which the name was free. Replacing, deleting and correcting give that of the list in which the person
chose the document. If a colleague was quicker, the line says that the name is taken or has been changed, and a file can then replace it on request.

**The tests** are the four about a colleague in `testing/browser/writing.test.js`, one in `web/reader/test/writing.test.ts` that was seen to fail without the fix, and `of_writers_who_all_found_a_name_free_one_takes_it`. The first case passes.

**The cost.** The list may be five minutes old, so a change to a document that was written in that time is refused once. `put` and `rm`, and the room's API without `replace=false`, decide on nothing and have no condition.

**Tried again.** A review made within the project, apart from the code, read which snapshot the page gives with each change and each button that repeats one. It is never later than the list that the person saw, or their own last write. The fix held.
