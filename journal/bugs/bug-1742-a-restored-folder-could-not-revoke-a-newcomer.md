# Bug 1742: a restored folder could neither revoke nor remove a newcomer

**Fixed for a member of a collection.** Found by a test of the operator's tools, made within the project. She got her first profile after the tenant's backup. Both commands exited with 2, and she read and wrote on.

**Cause.** Both demanded a record in `issued.toml`, against misspellings, although [what they do](bug-1061-a-removal-from-a-backup.md) takes only her name.

**Fix.** A name under which any roster in the folder has a member counts too.

**Limit.** Of somebody who is in no collection, neither the folder nor the roster has any trace, so her name cannot be told from a misspelling. To accept it would let a slip pass for a revocation.
The command still exits with 2, and now says how to go on: issue to that name once, and revoke it.

**Test.** The case 1742. **Cost.** None.
