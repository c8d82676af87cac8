# Bug 104: storing a roster waited for the folder's lock without limit, on a network thread

**Fixed.** With a suspended `get` on the same folder, a new roster blocked an open room's network threads, so that not even a write's deadline fired. It came with `1c2d224`.

**Fix.** As for [bug 41](bug-41-waiting-for-a-lock.md), with a patience of one second. The roster is then not taken, and is offered again when it is next heard of.

**Test.** `storing_a_roster_gives_up_while_another_process_keeps_the_folder`. It was not run without the fix. In the first case the put, which had no reply, now succeeded after 18 s.

**Cost.** While the folder is kept, each try holds one network thread for that second.

**Tried again.** A review made within the project, apart from the code, reran the first case, in which the put now ends. That held.
