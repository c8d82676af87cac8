# Bug 1015: `replace-root` went back to replaced servers, or left some serving old versions

**Partly fixed.** Found by a review of the guide to disasters, made within the project. It had two halves.

**Replaced servers ran again from old copies,** and knew of no later roster. With relay and librarian off, the command went back to them. It now refuses, without `--abandon-writes`, unless more servers than can lie have made sure that they are current.
If a librarian and its register are restored with them, nothing can tell.

**Servers of an undone roster were paused, and never heard of the new key.** They did ask the servers of their first roster, which turned them away as strangers. The new roster now names up to 256 of them as `untold`, and those may ask for it, and for nothing else.
Having our servers call them would have sent calls to addresses of a thief's choosing. A first try judged this only when a connection began, and failed, since theirs were still open.

**What is left.** After `--abandon-writes`, such servers still give old versions for the few seconds until they have asked, or for as long as they reach none of ours. The command warns of them, and the case `1015-abandoned-…` shows it.
No fix is possible. Until a message reaches them, those servers and a device that knows only their roster hold exactly what they would if the command had never been run, and must then serve.
A lease that the tenant renews would bound the time, but takes an online root key, and the thief has the key that their roster trusts. Servers that are restored with their librarian and register are [bug 1301](../decisions/cold-starts.md#what-is-left).

**The cost** is 32 bytes of roster for each, until it is told. **The tests** are `old-backup-goes-back-to-restored-servers.py` and `untold-servers-serve-an-old-snapshot.py`.
