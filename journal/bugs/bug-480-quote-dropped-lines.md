# Bug 480: Quote silently left out lines of the body, and the reflowed view put them out of order

**Fixed.** In *Kawasaki Kisen*, a statute's "caused by— (1) … (2) … (3)" crosses the end of a page. The view showed "(3)" before "(1)", and Quote copied it without (1) and (2), and with no mark.
Found by a tester of the clients, in a review made within the project, apart from the code.

**Cause.** A short line was a running head if, but for its digits, it stood at either edge of any two pages. The opinion and the dissent break that statute at the same place.
Quote removes running heads, and the rest of a broken word was moved over them, and over headings too.

**Fix.**

- A running head must recur at the same edge, within 4 pages. A foot must be on 3 such pages, unless it is only a number.
- That is still a guess: two neighbouring pages may begin with like lines of the body. So Quote puts `[…]` wherever it leaves out a running head or a footnote.
- No word is moved over a heading.

**Tests.** Two in [`reading.test.ts`](../../web/room/test/reading.test.ts), and one of Quote in [`showing.test.js`](../../testing/browser/showing.test.js), all seen to fail without the fix. The tester's three cases pass in Chromium.
In 144 real opinions as text, 16 lines of bodies and notes, in 5 opinions, are no longer taken for heads or feet. In 36 as PDFs no head changed.

**Cost.** A quotation that crosses a running head has a `[…]`, even where no word of the court's is missing. In those texts 2 true lines of heads are now shown as text,
and 3 broken words stay in two parts because a garbled head lies between. A foot with words in it is shown as text in a document of two pages.

**Tried again.** A tester of the fixes, in a review made within the project, apart from the code, found three quotations right in Chromium. Outside the browser, reflowing 144 opinions lost no letter.
