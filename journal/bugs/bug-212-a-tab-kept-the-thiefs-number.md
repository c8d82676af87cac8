# Bug 212: a tab that was opened under a thief failed every verification after `replace-root --stolen`

**Fixed.** A relative of [bug 62](bug-62-room-keeps-a-thiefs-catalog.md). A page that `lanternfold open` serves takes no document from before the snapshot that the command had when the page began.
If that was a thief's, every genuine document "failed verification" until the tab was reloaded or the numbers passed the thief's.

**Fix.** That lowest snapshot follows the command down, which goes back only when snapshots are disowned.

**Test.** "through `open`, documents open again once the command has gone back from a thief's snapshots", in `testing/browser/showing.test.js`. It feigns the command's first answer, and failed without the fix.

**Cost.** None.

**Tried again.** A review made within the project, apart from the code, read what the page does when the command gives no snapshot, or goes back and then passes the old number. That held.
