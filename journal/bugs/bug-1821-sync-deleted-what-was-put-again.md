# Bug 1821: `sync --delete` deletes an unchanged file of a folder that a colleague has just put

**Open, with no fix known to be possible.** A review of the clients, made within the project, suspected it. On real processes a file that is put by itself is kept, since it gets a new serial. One that comes in a folder is deleted, and both commands exit with 0.

**Cause.** An unchanged file of a folder is promised to cost no write. So the library is the same whether or not the colleague has put it, and the sync can only act alike in both cases. The outcome is that of her put coming just before the sync.

**What was tried.** The librarian checked each deletion against the log back to the sync's first listing. That changed nothing, since the log has no entry either, and it was undone.
Writing one would make every nightly `put` of a folder a write for each file.

From her second run on, her device's note keeps the file from being sent at all. It does ask one librarian whether the servers hold it (`GetUnheld`), and that one could remember the question.
But librarians keep nothing on disk, the sync may use another, and two that sign a commit must decide alike. So that would make the bug rarer, and make a deletion's outcome depend on which librarian was asked.
A fix would need her put to leave a mark that the sync's librarian sees, which is a write by another name.

**Tests.** `what_comes_back_or_is_corrected_while_it_runs_is_not_deleted` now has the single file, and `known_bug_1821_…` the folder.
