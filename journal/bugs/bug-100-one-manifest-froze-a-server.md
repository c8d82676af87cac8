# Bug 100: one signed manifest froze a server for good

**Fixed.** A manifest is malformed if one of its earlier checkpoints is above its own checkpoint (part of version 3). No honest librarian makes one.

A review made within the project, apart from the code, found it. A server that fetches history starts again if a later head shows that history to be gone. With such a manifest the head
itself seemed to show that, so the loop never paused, and the server heard nothing more, not even a revocation.

**The test** is `a_manifest_whose_earlier_checkpoints_are_later_is_refused`, which was seen to fail without the fix. It costs nothing.

**Tried again.** A review made within the project, apart from the code, read the loop: it starts again only for a checkpoint above the head that it was fetching, which now takes a later head.
