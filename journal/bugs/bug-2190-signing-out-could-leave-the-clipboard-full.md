# Bug 2190: signing out could leave a link on the clipboard

**Fixed.** A review of the browser's tests, made within the project, found it by pausing the browser's processes at random. On a busy machine, "signing out empties the clipboard" then failed in 9 of 25 runs in Chromium.

**How it showed.** After **Sign out**, the next person could still paste the link or the quotation that had been copied.

**Cause.** The page asked the browser to empty the clipboard, and reloaded without waiting for that. Chromium drops a write that has not been made when its page ends.

**Fix.** [`main.ts`](../../web/room/src/main.ts) reloads once the browser has made or refused the write, or after 10 s. The screen is cleared, and the sign-in ended, as early as before.

**Test.** In [`quoting.test.js`](../../testing/browser/quoting.test.js), "signing out empties the clipboard, also one that is slow" fails without the fix. With it, the other test passed 25 of 25 runs under the same pauses.

**Cost.** The reload waits for the browser's answer.
