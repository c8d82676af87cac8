# Bug 09: whoever listened at a stopped room's address received uploads and acknowledged them

**Fixed.** A tab that stayed open after `lanternfold open` had ended went on calling its address. Another user of the computer could listen there, read an upload, and answer
it with a receipt.

**Cause.** The only secret was in the path, so every request gave it away.

**Fix.** `config.json` has a second secret, which is read once and never sent. Each call has a random challenge, and a response without its HMAC counts as a broken
connection. A writer asks for the status before each write, so the upload is not sent either.

**Test.** `web/reader/test/stopped-room.test.ts`, which is the first case, and now also demands that the impostor does not see the document. It failed without the fix.

**What remains.** A tab that is reloaded at a stopped room's address shows whatever is served there, as it would at any address. Programs that use the HTTP API speak plain HTTP, as the guide says.

**Cost.** One HMAC at each end of each call.

**Tried again.** Two reviews made within the project, apart from the code, read every call that a tab makes to its room. Its scripts and the viewer are held against hashes that came with the page. They left two gaps, both now closed:

- If the room stopped between the status and the write, the impostor got that upload. The page now seals each `Write` with AES-256-GCM, under a second key from `config.json`. The impostor learns its length.
  The second test in `stopped-room.test.ts` records all that a writer sends to the room, and finds neither the document nor its name.
- `v1/overview` had no proof, so an impostor could hide that the room had stopped, or have its own words shown. Every response of the room now answers a challenge, and the page asks for that one too.
  "An overview that lacks the room's proof…" in `testing/browser/showing.test.js` shows it.

Both tests were seen to fail without the fixes. These cost one pass of AES at each end of an upload, and one HMAC a second in the page.
