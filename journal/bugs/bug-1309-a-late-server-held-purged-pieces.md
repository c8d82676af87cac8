# Bug 1309: a server that missed a purge kept the pieces for an export

**Fixed.**

**Who found it.** A test of the operators' tools, made within the project.

**How it showed.** An export was killed, and one server was paused during a purge. It still had the piece 40 s after it had caught up.

**The cause.** Holds ended at a manifest that purges. A purge lets that very manifest go, so a late server jumps over it.

**The fix.** Jumping to a checkpoint ends the holds before it.

**The test.** `jumping_to_a_checkpoint_ends_the_holds_before_it`.

**The cost.** A server that restarts no longer holds a snapshot from before the newest checkpoint. An export that loses its snapshot moves on to a newer one.
