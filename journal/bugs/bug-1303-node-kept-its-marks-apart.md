# Bug 1303: Node did not know what the command on the same device had seen

**Fixed.** Found by a test of the clients, made within the project. The command had read a new order, and refused the library once that had gone back. Node, with the same state folder, returned the old order.
The local API's search also missed what Node had just stored.

**The cause.** Node kept its state in `web-LIBRARY`, beside the folder of the command and Python, and by default one level above it.

**The fix.** It uses their folder, whose files it already wrote in the same format. At its first start it copies its marks, rosters and keys there, durably, and only then removes its own. Its catalog moves too, unless the command has one.

**The cost.** An earlier release of the package that is started afterwards is a new reader. Heads that the command stored in format 3 count for Node only once the command has run again.

**The test** is "nor does this reader after what the command has seen", in `web/reader/test/rollback.test.ts`.
