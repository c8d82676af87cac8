# Bug 223: the rate of a download could time a drawing

**Fixed.** It came with the fix of [bug 48](bug-48-second-tries-starved-a-slow-line.md), and was found by reading. We did not measure it in a browser.

The page's reader asks another relay for a blob unless bytes come at a quarter of the best rate that it has seen. That rate included the time that the device took over a reply, also during a quiet.
Two relays could have found it out, by slowing a later blob until the other was asked, and so learned how busy a drawing kept the device. A call that overlaps a quiet now sets no rate.

"How long a blob took while a document was drawn…", in `lateness.test.ts`, failed without the fix. It cost nothing.

**Tried again.** A review made within the project, apart from the code, read which calls still set the rate, also with a quiet of another tab's or one that is ended early. That held. It was not measured.
