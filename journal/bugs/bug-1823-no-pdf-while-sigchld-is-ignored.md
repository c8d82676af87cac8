# Bug 1823: no PDF could be put while `SIGCHLD` was ignored

**Fixed.** A review of the clients, made within the project, suspected it. It holds for Python, and for a command that inherits the setting. Word files and the like failed too.

**Cause.** The system then keeps no exit status, so waiting for the parser's process failed.

**Fix.** The parser ends its output with a line of its own, which says that it has finished. A library must not change its program's signals. The indexer, which needs Tesseract's status, does take the signal back.

**Limit.** With the signal ignored, a file that ends its parser by the limits on time or memory fails, where it is otherwise stored with a caution. Nothing then tells that from a kill.

**Test.** The case `1823-…`. The indexer's part has none.
