# Bug 1942: the guide's upgrade left workers behind

**The guide is mended.** Found by a test of the storage, made within the project. After the guide's steps, every server with workers stayed out and reads were refused. With the workers restarted too, all was right.

**Cause.** A worker's link checks the wire version, and the guide did not name workers.

**What is left.** `doctor` calls such workers `down`. Only the server's log names their version.
