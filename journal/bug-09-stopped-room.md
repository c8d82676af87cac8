# Bug 09: whoever listened at a stopped room's address received uploads and acknowledged them

**Fixed.** A tab that stayed open after `lanternfold open` had ended went on calling its address. Another user of the computer could listen there, read an upload, and answer
it with a receipt.

**Cause.** The only secret was in the path, so every request gave it away.

**Fix.** `config.json` has a second secret, which is read once and never sent. Each call has a random challenge, and a response without its HMAC counts as a broken
connection. A writer asks for the status before each write, so the upload is not sent either.

**Test.** `web/reader/test/stopped-room.test.ts`, which is the first case, and now also demands that the impostor does not see the document. It failed without the fix.

**What remains.** If the room stops in the instant between that status and the write, the impostor gets the upload, whose outcome is then reported as unknown. A tab that is
reloaded at a stopped room's address shows whatever is served there, as it would at any address.

**Cost.** One HMAC at each end of each call.

**Tried again.** A review made within the project, apart from the code, read every call that a tab makes to its room. No upload or receipt gets past the proof. The poll of `v1/overview` has
none, so an impostor can keep the page from saying that the room has stopped, or put words into an error. Programs that use the HTTP API have no proof either, as the guide says.

**And in the page.** Another such review read what the page fetches from a stopped room. Its scripts and the viewer carry no proof, but are held against hashes that came with the page. `v1/overview` has neither, so an impostor can hide that the room has stopped, or have its own words shown as the cause of a failure. It gets no document and gives no receipt that way.
