# Bug 1360: `salvage` saved nothing if it was also given older copies

**Fixed.**

**Who found it.** A test of the operators' tools, made within the project.

**How it showed.** `salvage server-*/data*` included the copies from an upgrade. It exited with 4, and saved no document.

**The cause.** It kept one folder for each share, the last that was named, but took the head from all.

**The fix.** Each file is taken from whichever of a share's folders has it intact. That costs nothing.

**The tests.** `operators/lost_disks` salvages from the current folders and their copies together.
