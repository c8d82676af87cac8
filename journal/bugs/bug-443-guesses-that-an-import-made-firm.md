# Bug 443: after an import, a replaced document kept the other case's title

**Fixed.** An export says which details were guessed, and an import keeps them as guesses.

**How it showed.** Smith v. Jones was stored as `latest.txt`, exported and imported. Replaced by Garcia v. Acme, it was still listed with Smith's title, docket number and date. Found by a tester of the operator's tools, in a review made within the project, apart from the code.

**The cause.** The index had the details without the marks of guesses. The import gave them all as a writer's, and those outlast a replacement.

**The fix.** Each line of the index has `guessed`, a list of fields. For such a line the import sends the details with their marks and no heading, and clears the name's earlier details.
Without a heading, a wrong guess that somebody had removed is not made again, which it used to be. Without the clearing, a title that was given since the export, perhaps by a thief, would outrank the exported guess.

**The tests** are `what_was_guessed_is_still_a_guess_and_what_was_given_is_still_given` and `a_guess_that_was_removed_is_not_made_again`. Both fail with the program from before the fix. The first case now passes.

**The cost.** The index has one more key. An import into the same library drops details that were added since the export.
An older program's export does not hold what was guessed, so its details still all count as given. The guide says so.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. Two random libraries of 590 names, 58 of them with guesses, came back the same.
