# Bug 1902: a distant writer never got past a silent first librarian

**Fixed for the command, the API, Rust and Python.** Found by a test of the promises, made within the project. At a round trip of 400 ms, with the first of three librarians paused, 10 of 10 commands were told that no librarian can be reached.

**Cause.** The silent one used up the write's patience. The search for another then had one second, and a first call takes three round trips.

**Fix.** The search also has three times the quickest handshake that the device has made. It still ends 4.4 s after the write began, so no refusal is later than promised.

**What is left.** That is too little for a more distant writer. At a round trip of 800 ms 4 of 4 puts were stored, and at 1 s none.
A page and Node cannot see their handshakes, so their search keeps its one second. That was not measured.

**Tests.** The two cases `1902-…`. The one at 1 s is expected to fail.
