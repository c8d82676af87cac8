# Bug 1313: the Node package passed over `isOneOfMany` beside `keepDetails`, and so undid a purge

**Fixed.** Found by a check of the uploads' fixes, made within the project. It is a relative of [bug 1054](bug-1054-a-sync-undid-a-purge.md).

**The cause.** The option was heeded only if details were neither kept nor cleared.

**The fix.** It applies to whichever way of treating the details was chosen, as in the command.

**The test.** `1313-node-keep-details-undoes-a-purge.py`.
