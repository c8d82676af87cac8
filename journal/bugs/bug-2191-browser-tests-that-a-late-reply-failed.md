# Bug 2191: tests of the page that a late reply could fail

**Fixed.** These were faults of the tests. A review of the browser's tests, made within the project, ran them on crowded cores, with random pauses between their steps, and with the browser's processes stopped for up to 1.5 s at a time. That also found [bug 2190](bug-2190-signing-out-could-leave-the-clipboard-full.md).

**Seen to fail:**

| Test | Cause | Now |
| --- | --- | --- |
| Any that counts retrievals | `status` gives 0 for a relay that was too late for its survey | Only a status with every relay's count is used |
| `following.test.js`, the same traffic | A pin that is unanswered for 1.5 s rightly brings another | The page has the clock that stands still during calls |
| Node's `following.test.ts`, the same traffic | That clock left `Date.now` running. After a call of 0.5 s the two disagreed, and the reader took itself for a copy and dropped its parked queries | Both stand still |
| `traffic.test.js`, a sign of life | A page that is kept waiting turns to a second relay, whose key is in the path | The question is compared without that key, and must go to a relay that the page has called |
| `filing.test.js`, a form that opens late | It held back the librarian's status too, for which a writer waits 1.5 s | It holds back only the receipt |
| `host.test.js`, a flood | If it took 10 s, nginx ended the silent calls and let others in | The held calls show signs of life. It passes when drawn out to 50 s |

The third to the fifth were then shown at will, by one delay each, and pass with that delay.

**Found by reading:**

| Test | It took for granted | Now it waits for |
| --- | --- | --- |
| Any that opens a document by Enter | That the desk was cleared before its next look | The focus to leave the search |
| `research.test.js`, a page's number | That the desk had scrolled within 1.2 s | The scrolling |
| `reading.test.js`, the keyboard alone | That the browser had focused the search | That |
| `host.test.js`, `outage.test.js` | That a killed node had ended, at once or within 0.5 s | Its end |
| `timing.test.js`, a link's title | That no news was asked for between the quiet's end and its own | Nothing: it passes over the clock's calls once the retrieval is answered |

**Cost.** One more call into the page for each opening.
