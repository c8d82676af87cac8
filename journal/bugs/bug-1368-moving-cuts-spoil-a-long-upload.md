# Bug 1368: a long upload is refused if different servers missed different chunks

**Open,** and no fix has been tried. Found by a review of the core, made within the project. Servers were cut off for 2 s, four at a time, during an upload of 75 MB. It was sent whole, and then refused.

**Cause.** `see_that_they_are_shelved` (`crates/librarian/src/wide/chunks.rs`) ends its first round at the seventh server that lacks something, mends only what those lack, and does so once. The case `1368-…` shows it.
