# Bug 1962: `status` exits with 0 while idle servers' disks are full

**Open.** Found by a test of the operator's tools, made within the project. With 3 of a pilot's 10 disks filled by another file, `status` exited with 0 and the next upload was refused.

**Cause.** A server's trial write shows a disk that hangs, and its errors are left for a real write to find.

**What was tried.** [Bug 1158](bug-1158-status-hid-outages.md) counted those errors, and undid that since slow reads were then refused. [Bug 1761](bug-1761-full-disks-refused-a-slow-read.md) has since mended that cause, so it may work now. It was not tried again.

**Test.** The case 1962 shows it.
