# Bug 1924: a tab that had signed out stored what the next person dropped on it

**Fixed.** Found by a review of the page, made within the project. While a clerk's uploads finished behind the empty screen, a dropped file was stored and logged as hers.

**Cause.** The tab keeps her key until those are done. Its buttons are hidden, but drops, pasted links and Back are heard by the window.

**Fix.** One listener, which comes before all others, stops those events from the moment of signing out.

**Test.** The case `1924-…`, for the drop.
