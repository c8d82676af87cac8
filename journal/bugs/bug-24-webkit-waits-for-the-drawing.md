# Bug 24: in WebKit a relay recognised a marked PDF

**Fixed.** In WebKit the page sends the library nothing by the clock while a document is on the desk.

**The cause.** There a worker's `fetch` waits for the page's thread. The requests for news were a clock on which a relay read how long a document held that thread: 12 of 12 marked openings were told.

**The fix.** The page does not follow the news in WebKit. Refreshes would show the same, and a relay can hold one back or cause one every 30 s. So they stop from the click until the desk is cleared,
and an opening first waits for one that is under way. All of that follows from what the person does, and from no document.

**Tests.** The last of [`showing.test.js`](../../testing/browser/showing.test.js), seen to fail without the fix. It has Chromium and Firefox call themselves WebKit. The first case, in WebKitGTK, passes. Safari was not run.

**What is left.** What a person starts, such as an upload, still sends while a document is drawn. Renewals go to the provider, which can time a browser anyway. Another tab's refresh may wait too, if the browser gives both tabs one process.

**Cost.** In WebKit an opening takes one more round trip and the upload of its queries, and the list of names and the status are not refreshed until the document is closed or Status is opened.

**Tried again.** A review made within the project, apart from the code, read what can still send in WebKit while a document is on the desk, and found only what is named above. It ran the test in Chromium and Firefox, and not WebKit.
