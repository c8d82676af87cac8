# Bug 1963: a pilot's export takes 6 servers, though any 4 hold everything

**The guide was wrong, and is mended.** Found by a test of the operator's tools, made within the project. With 6 of 10 up `export` worked, and with 5 or 4 it exited with 4. The guide gave only the full library's 24, which is its number of seats.

**Cause.** An export begins with a pin, which takes 21 of 40 servers and 6 of 10. Four could all have missed the last acknowledged write, or two of them could lie, so the refusal is right. `salvage` reads any 4 disks.
