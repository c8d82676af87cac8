# Bug 493: a device cannot notice a fork that lies behind the oldest manifest

**Open.** No fix has been tried.

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code. A device read a corrected document. Every server and the register were then put back to an earlier backup,
and 30,000 files were imported before that device, or any other that knew better, came back. It then got the uncorrected document with exit 0, in both readers. After only six writes it reported the fork.

**Cause.** Servers keep manifests back to the fourth newest checkpoint. A reader that is further behind starts afresh from a checkpoint, and nothing ties that to older heads.
A device with no catalog, such as one that has only written, starts from the newest checkpoint, and one can be due after 128 changes. [The forks](../docs/vectors/forks.json) have that case.
The correction is by then on no disk, so what is missing is the error.

**What is left to try.** Each manifest could carry the root of a tree over all earlier snapshots' hashes, and servers could keep that tree for good, at 64 bytes a commit, to prove that a reader's head is in it.
That changes the format, the wire, healing and both readers. Refusing every reader that is too far behind would shut out each device that was merely switched off.

**Test.** `old_copies::known_bug_493_a_device_notices_a_fork_from_before_the_oldest_manifest`, which is expected to fail.
