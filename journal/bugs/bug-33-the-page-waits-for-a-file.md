# Bug 33: the page waited for ever after one failed file, or a new version

**Fixed.** The page tries each of its files again, and says what is missing. Why a load once hung in Firefox under the tests is still not known.

**How it showed.** One 502 for the viewer's script, an error page in place of `viewer.bin`, or a download that stalled left the page at "Retrieving privately" or
"Fetching the catalog", with no error. So did a new version of the page while a tab waited to sign in. `1c2d224` had mended `zstd.wasm`, and after it Firefox once more never reached "viewer loaded".

**The cause.** The browser fetched the page's parts in five ways, of which most had no second try, no time limit and nobody listening for their failure.

**The fix.** `room.js` is one script. It fetches the other files [in one way](../../web/room/src/loading.ts): once each, against hashes that are built into it, and anew after 15 s without a byte.
Workers start from those bytes. After four tries the page says that it cannot start, and names the file. For `viewer.bin` it says so in a banner and goes on trying, since a reload would sign the person out.
A tab that waits to sign in fetches everything meanwhile. Workers that neither answer nor fail are started again after 15 s. If `room.js` itself is missing, the HTML says so after 10 s.

**Tests.** [`loading.test.js`](../../testing/browser/loading.test.js), whose three tests fail on the old page. No test has workers fall silent. Both first cases pass. The second renamed a script that no longer exists, so we also ran it with the three other files replaced.

**Why did a fetch over loopback fail?** We did not find out.

| Guess | What we saw |
| --- | --- |
| A race in the start, under load | 960 loads of the old page in 80 fresh Firefoxes, hosted and through `open`, at a load average of up to 106: no hang, no script error, no failed file |
| Another suite rebuilds the page, or changes the network | None does. Each makes its interfaces in a namespace of its own |
| The tests' proxy reuses a connection as it is closed | It drops one after 5 s. `open` does after 30 s, and `up` never |
| The browser's cache | Two workers asked for `network.js` and `zstd.wasm` at the same moment, and both earlier failures in Chromium were of `zstd.wasm`. Not proved; each is now fetched once |

A test that gives up on "viewer loaded" now prints what the page shows and what it fetched, and the proxy prints a file that it could not fetch.

**Cost.** The first script is 276 KB compressed, where it was 48 KB, and the catalog is asked for only once the workers' 370 KB have come. The total is the same. A host may not rewrite the files.

**Tried again.** A review made within the project, apart from the code, read every wait of the start. The worker that searches was not started again: see [bug 242](bug-242-a-silent-search-worker.md).
