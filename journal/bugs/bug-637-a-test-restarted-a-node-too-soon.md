# Bug 637: a test started a server again before the old one had ended

**Fixed,** in the tests' own code.

**How it showed.** The developers found it in a whole run of the tests at `6ac0430`, where `a_server_does_not_grow_a_heap_for_each_thread` waited in vain for a server that it had killed and started again.

**Cause.** The tests of the commands know a node by its command line in `/proc`. If it dies between two reads of that file, the line is cut short, and was taken for another process's.
The new server then found its port in use, and ended. In 2,575 such restarts on busy cores the wait ended too soon 50 times, and 15 new servers ended so.

**Fix.** A line that is the beginning of the node's counts as the node's. In 2,280 restarts neither happened again. No limit or assertion of a test has changed.
The trial's meter of processor time knew its nodes in the same way, and could leave out the last ticks of one. It has the same fix, and `a_node_is_known_by_a_command_line_that_is_cut_short` failed without it.

**Test.** That one, and the others that restart a node. The loop of restarts was not kept, since it shows the fault only by chance.
