# Bug 1004: the page deleted another collection's document, or replaced one unasked

**Fixed.** Found by a review of filing in the page, made within the project. A clerk added a file whose name was taken, and switched collection and back: it replaced the document without a question.
And coming from a link to Family's `advice.txt`, Delete… removed everybody's, with no collection named anywhere.

**The cause.** The name was looked up, and the write sent, in whichever collection was chosen at that moment.

**The fix.** A change names its collection down to the reader's call, and nothing that sends it reads the chooser. The search worker opens any of the person's collections from the sealed list that it already has.
Rows, questions and the open document name their collection. A question about a namesake of the open document says that it is another.
A link does not move the chooser, or whoever sent it would decide where the next upload goes.

**The cost.** While changes finish in a collection that is no longer chosen, its list is opened once for each snapshot.

**The tests** are in `testing/browser/filing.test.js`.
