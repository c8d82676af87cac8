# Bug 35: corrections of a title took the librarian to gigabytes

**Fixed.** `1c2d224` had already bounded what one commit archives.

**How it showed.** 120 corrections of one long document's details took the librarian to 1.8 GB, and three writers took it to 4.9 GB.

**The cause.** Each correction archives the whole document, and a commit was bounded only by its stripes and names.

**The fix.** A write waits for the next commit once this one has displaced 512 slots.

**The test** is `changes_of_details_make_no_commit_larger_than_replacements_can`, which came with the fix. It was not run again without it. The first cases now peak at 703 MiB and 876 MB. One writes its requests by hand, and needs one more byte in each.

**The cost.** A flood of corrections takes more commits.

**Tried again.** A review made within the project, apart from the code, read the bound, which counts what restores and replacements displace as well as corrections. The fix held.
