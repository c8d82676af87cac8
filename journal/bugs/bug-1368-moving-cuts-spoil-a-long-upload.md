# Bug 1368: a long upload was refused if different servers missed different chunks

**Fixed.** Found by a review of the core, made within the project. Servers were cut off for 2 s, four at a time, during an upload of 75 MB. It was sent whole, and then refused.

**Cause.** `see_that_they_are_shelved` ended its first round at the seventh server that lacked something, mended only what those lacked, and did so once.

**Fix.** It hears every server, as the check of reused pieces does, and mends up to three times.

**Tests.** The case 1368, and `an_upload_is_stored_although_each_server_missed_another_chunk`.

**Cost.** If one server lacks a piece and another has just fallen silent, the write waits for up to 2 s.
