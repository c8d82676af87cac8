# Bug 2000: a colleague's write swallowed a click on a result

**Fixed.** Found by a review of the page's unsteady tests, made within the project. If a write arrived while the mouse was down on a result, nothing opened.

**Cause.** Each new snapshot made every row anew, and a browser sends no click for an element that has gone.

**Fix.** A row that looks the same stays. One that has moved is still replaced, so that the click cannot open the document that took its place.

**Test.** The case `2000-…`.
