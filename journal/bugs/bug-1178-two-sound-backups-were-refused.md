# Bug 1178: two sound backups were refused

**Fixed.** Found by a review of the operator's tools, made within the project.

| Refused | Cause | Fix |
| --- | --- | --- |
| By `up --from`, an export with a collection such as "Housing/Eviction" | The title is a part of its profiles' file names | There the slash is written `%2F` |
| By `put`, all of an export of `4d0bcc67` that had one name in two Unicode spellings | The list took them for one name twice | One is numbered, as in a migration, and the command says so. A PDF's text follows it |

**Tests.** Both cases `1178-…`. **Cost.** None.
