# Bug 447: `replace-root --stolen` stopped a sound library if 7 to 10 servers had been replaced since the backup

**Fixed.** Found by a tester of the operator's tools, in a review made within the project, apart from the code, on real processes. Their successors were told that they were out, and with 33 servers left every read and write was refused. Nothing was lost.

**Cause.** The command checked that the backup's servers hold the documents, and not that enough of them are left to serve.

**Fix.** It also refuses if more than 6 of a cell have been replaced and do not reply, with the same advice as for a retired cell.

**Test.** `a_new_root_key_does_not_go_back_to_more_replaced_servers_than_may_be_down`, which fails without the fix. The first case is now refused, and reads go on.

**Cost.** If a thief replaced those servers and they are down as well, the command takes `--abandon-writes`.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. Servers that had only changed their addresses were not counted. They now are: `a_new_root_key_does_not_go_back_to_more_old_addresses_than_servers_may_be_down`.
