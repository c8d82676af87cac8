# Bug 2001: a test clicked a row that had been redrawn

**Fixed.** This was a fault of the tests. CI found it: the case of bug 1411 failed once, inside Puppeteer's `click`.

**Cause.** The case typed a name, took the first result as soon as that appeared, and clicked it. Meanwhile the last keystroke's search replaced the list. Every click of the browser's tests had
the same two steps, and so had `hover`, `$eval` and `$$eval`. A click on a button that was not yet enabled was lost in silence, and so were keys for a field that was not yet shown.

**Fix.** [`mouse.js`](../../testing/browser/support/mouse.js) keeps no element. It waits until its target is visible, enabled and uncovered, and clicks there with the real mouse. The page lets that click
through only to the target, and says whether it arrived. `visit` gives every page those methods, and ones that look in a single call. `fill` waits for the focus, and `select` for the option.

**Test.** With a list that was redrawn every 60 ms, 16 of 40 clicks of the old kind threw. Of 40 new ones, each arrived exactly once. That was a measurement, and is not kept as a test.

**The page has a part in it.** A person's click is lost too, if a new snapshot redraws the list while the button is down. These helpers would hide that, so a test of it must press and release the mouse itself.

**Looks that did not wait,** found by reading:

| Test | It took for granted | Now it waits for |
| --- | --- | --- |
| Five that open a document just after its upload | That the page's list has it | Its row |
| The case of bug 1725 | That the search by name had ended before the search of the text began | The latter's warning |
| nginx and a flood | That 100 calls arrive within 1.2 s | Their number, and then 1.2 s for any more |
| A token of 3 s | That a second person signs in within that time | Nothing: she signs in first |
| The cases of bugs 1303 and 1367 | A catalog, or a first long read, within 3 s | Those |

**Cost.** One more call into the page for each click.
