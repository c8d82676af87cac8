# Bug 1502: asking whether a PDF was stored deleted its text

**Fixed.** A review of the clients, made within the project, found it.

`onlyIfSame`, which the page uses to say "Already there", was carried out as a whole replacement. If its writer had no text to give, `NAME.txt` went. So it did for a plain put of the same bytes.

**Fix.** The same bytes keep their text unless the writer gives another, or clears what was there. A question that adds nothing changes nothing, and is not logged.

**Cost.** A put without a text, over a PDF of the same length that has one, reads that stripe to compare them.

**Left.** A plain put that gives no text still has `lacksText` in its receipt, since its writer cannot know that one was kept.

**Test.** The case `1502-…`, through Node and the page.
