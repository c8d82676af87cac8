# Bug 831: nobody rebuilds a checkpoint that every server has lost

**Open.** Servers used to build such a checkpoint again from the one before it. They [cannot merge sealed runs](../decisions/sealed-runs.md), and the test was changed to leave one copy.
The story with no copy is back, as `known_bug_831`. Both stories now also require that every replaced disk had fetched the checkpoint, which is what keeps the case from arising by itself.

A fix would have a librarian merge the runs again, under the generation that first sealed them, for servers that have applied nothing. It was not built.
