# Bug 233: `restore --writer` removed an upload whose entry in the log was lost

**Fixed.** A name is left and reported if entries are lost after the thief's.

**How it showed.** In the simulation, a thief forged a document, a clerk replaced it, and the clerk's page of the log was lost and given up. The plan was then to remove the clerk's document. The warning said only that lost entries are not undone.

**The cause.** The thief's entry was the last that the log showed for the name, and the write's condition covers only what comes after the log was read.

**The test** is `undoing_a_thief_removes_no_upload_whose_entry_in_the_log_is_lost`, which was seen to fail without the fix.

**The cost.** After such a loss the admin must look at each name that the thief wrote before it, and restore it by itself.

**Rejected.** The list of kept versions would show a replacement in the lost pages, but not if that volume was lost with them, nor an upload to a name that the thief had deleted.

**Tried again.** A review made within the project, apart from the code, found a way round it. A thief made a name, a clerk replaced the document in the lost pages, and the thief deleted that. The log then showed only that the thief had made and deleted the name, so it passed
for sound, and the clerk's upload stayed deleted with no `left`. Such a name is now reported too. `undoing_a_thief_reports_a_deletion_of_what_may_have_come_in_lost_pages` was seen to fail without that.
Plain `restore NAME` had a relative: [bug 370](bug-370-restore-passed-over-lost-pages.md).
