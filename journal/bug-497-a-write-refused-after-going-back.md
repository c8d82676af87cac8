# Bug 497: a write was refused just after going back to servers that a thief had retired

**Open.** The cause has not been found.

**How it showed.** In the developers' whole run of the tests at `dc02ef2`, `backups::the_tenant_can_go_back_to_servers_that_a_thief_retired` failed. After `replace-root --stolen --abandon-writes` and `recover-register`,
every server and the librarian had said that they were ready, and a `put` was refused with "too few servers stored the commit in time".

It passed in a whole run at `d5af7ed`. The fixes of bugs 511 to 514 came between the two, and those of 541 and 543, which change staging, shortly before. Whether any of them is to blame is not known.

**Test.** That one, which is unchanged. How often it fails is not known.
