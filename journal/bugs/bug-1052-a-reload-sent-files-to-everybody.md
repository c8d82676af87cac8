# Bug 1052: after a reload, the page sent a collection's files to everybody

**Fixed.** Found by a review of filing in the page, made within the project. A clerk reloaded while adding to Housing, and added the files again as the page advised. All went to everybody's. So did the next upload of somebody who had been removed from her only collection.
A switch of collection also stranded the changes that were waiting.

**The cause.** Every visit began with everybody's as if it had been chosen, and nothing named the destination.

**The fix.** In a library that has any collection, nothing is added until the person has chosen in this visit. The page otherwise asks, with no answer preselected for a member.
The roster tells anybody whether there are collections, so it asks a former member too. The place for dropping files and each row name the destination, and [changes carry their collection](bug-1004-the-page-changed-another-collections-document.md).

Keeping the choice was the other way. But browsers write a tab's storage to disk, where it would tell the next person which matter was worked on. Nor would it help in a new tab, on another computer, or after `lanternfold open` has started again.

**The cost** is one question in each visit that adds files.

**The tests** are in `testing/browser/filing.test.js`. They play the former member with a writer who is in no collection, which is what she is after the reload.
