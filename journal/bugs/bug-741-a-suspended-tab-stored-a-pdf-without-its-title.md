# Bug 741: a tab that was suspended during an upload stored a PDF under the old title, or without its text

**Fixed.** Found by a tester on real processes, in a review made within the project, apart from the code. It is [bug 720](bug-720-a-paused-pdf-reader.md) in the page.

**How it showed.** The browser was stopped for 125 s while the page replaced one ruling by another. It said "Replaced. Acknowledged", and the new ruling had the old one's title and docket number, or no text.

**Cause.** The page allowed a PDF 120 s by the clock, and took the end of that time for a PDF that cannot be read. It then sent no heading, so the earlier guesses stayed, or no text, so the earlier one was removed.

**Fix.** The time is counted second by second, so a suspension counts as one. If it does run out, nothing is written, and the row says "Not stored".

**Tests.** Four in [`long.test.js`](../../testing/browser/long.test.js), which fire the timer themselves, failed without the fix. The tester's two cases with a pause of 125 s now give the right title and the text.

**Cost.** A PDF that the browser needs over 120 s for cannot be uploaded there: use `put`. A hidden tab's timers may be slowed, and it then waits longer.

**As before,** a PDF that is damaged, locked or too large for the viewer is stored without a heading or a text. Unlike `put`, the page does not say so.
