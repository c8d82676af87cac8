# Bug 1032: a head file that had grown was never mended

**Fixed.**

**Who found it.** A review of the storage, made within the project.

**How it showed.** Both head files of 20 servers were padded with zeros. Writes were acknowledged, but after a restart the library did not start.

**The cause.** A head is written over the start of its file, and its checksum was taken over the whole file.

**The fix.** Only the bytes that are written are read. Having the scrub write a new file would have left the heads unreadable until its next round, and for good on a stopped server or in `salvage`.

**The test.** `a_head_is_read_whatever_follows_it_in_its_file`.

**The cost.** None. The padding stays in the file.
