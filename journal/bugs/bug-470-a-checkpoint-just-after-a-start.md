# Bug 470: a checkpoint was made beside a lost volume just after a start

**Fixed.** Found by a tester of the fixes to storage, in a review made within the project, apart from the code. A volume was lost on 17 disks, and uploads came at once after each of three restarts.
A checkpoint was made each time, and `give-up` then destroyed an earlier version that every disk held. [Bug 200](bug-200-giving-up-late-destroyed-sound-stripes.md) was thus not fully fixed.

**Cause.** A server counted as whole unless it said that it was catching up or late with a volume. For 0.4 s after a start it takes whatever it lacks to be on its way, and says neither. Nor does one that is starting or blocked.

**Fix.** A server counts only once it is ready and lacks nothing. While pieces may be on their way the librarian asks it again. No time limit decides the answer any more.

**Test.** `no_checkpoint_is_made_beside_a_loss_just_after_the_servers_have_started`, in the simulation, with a volume and with a stripe.

**Cost.** A checkpoint may begin a little later, while pieces are on their way to more than 6 servers.

The test was seen to fail without the fix, and the first case now passes on real processes.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. No checkpoint was made in 3 restarts beside a loss.
