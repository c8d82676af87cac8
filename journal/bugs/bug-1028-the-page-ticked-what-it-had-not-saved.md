# Bug 1028: the page ticked a correction that it had not saved, and replaced more or less than it said

**Fixed.** Found by a review of filing in the page, made within the project.

| What happened | Cause | Now |
| --- | --- | --- |
| The correction of a deleted document got "✓ Already gone" | Any receipt counted as success | "Not corrected: it has been deleted" |
| Replace it dropped a title and own fields unasked | It had a way of its own, beside Replace… | Both ask the same question |
| Replace it on a second row overwrote the file that the first had just stored | Each change was moved on to the clerk's last write of that name | It is of the version that its row describes |
| A PDF was added although the text that it replaced had changed, which left both | Only the deletion, which came last, was conditional | The old document is checked first |

**The cost.** A listing cannot tell whether a name has been written, so that check is a conditional write of the details that the document already has. It takes a commit, an entry in the log and an earlier version.
Deleting first would need none, but would leave no document if the upload then failed. A colleague can still write between the check and the deletion. Both documents then stay, and the row says so and offers Delete it.

**The tests** are in `testing/browser/colleagues.test.js`.
