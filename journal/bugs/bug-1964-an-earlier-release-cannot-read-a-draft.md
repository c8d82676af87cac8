# Bug 1964: after this release's `tenant sign`, `28db192e` cannot revoke

**Open, with a way round.** Found by a test of the upgrade, made within the project. The tenant signed with the new program, published nothing, and went back. The old one said that `tenant/roster` is not this library's roster.

**Cause.** A draft names its ancestors, which `28db192e` cannot read, and it lies in the file that the guides of both have the tenant send to new nodes.

**Not tried.** A draft without its ancestors, which `publish` would add. They are part of how it tells a stale draft from a current one.

**The way round** was run on real processes: copy the newest file of `tenant/published/` over `tenant/roster`. The old program then revoked, and said that the signed change was set aside. A revocation that was only drafted is lost with it.

**Test.** The case 1964 shows it, and is run by hand with the command of `28db192e`.
