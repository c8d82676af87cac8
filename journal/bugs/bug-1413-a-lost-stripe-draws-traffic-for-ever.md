# Bug 1413: a piece that cannot be rebuilt draws 400 MB a second between idle servers

**Open,** and no fix has been tried. A review of the operator's tools, made within the project, found it with one document of 250 KB, and 17 disks that had gone back to before it. `28db192e` has it too.

A server tries again after a fixed 100 ms (`inventory/gaps.rs`). Each try fetches the pieces that do exist and drops them, and those bytes do not count against its pace. One back-off would mend this and bug 1167.
The case `1413-…` shows it.
