# Bug 1112: a redacted document was found by its old words, unmarked

**Fixed.** A review of large libraries, made within the project, found it. A copy that kept its details was a plain match for the redacted phrase until the next update.

The cause and the flag are those of [bug 1111](bug-1111-a-reused-name-showed-the-deleted-case.md). In a search of the text a flagged document is now only a near miss, is marked `outdated`, and counts as unsearched.
It is not left out, since the flag cannot tell new bytes from corrected details, and a corrected document is promised to be found. So a correction too makes a near miss until the update.

The test is in `crates/lanternfold/tests/commands/whole_answers.rs`.
