# Bug 1166: a restart of servers in turn spoiled a long upload

**Fixed.** Found by a review of the storage, made within the project. 130 MB were sent whole and then refused, with 39 servers up throughout.

**Cause.** A server knows only in memory which pieces are shelved, and lets them go 8 s after a start. The writer never sent a chunk again.

**Fix.** The librarian mends what it can, and names the other chunks in the refusal `Unshelved`. The writer sends those again, and then the same write, up to three times. That also covers disks that were replaced meanwhile.

**Not chosen.** Keeping unnamed pieces for ten minutes after a start. A server could not tell them from those of a purged document.

**Tests.** The case 1166, and `a_writer_sends_again_just_the_chunks_that_restarted_servers_have_let_go`.

**Cost.** Those chunks travel twice, and the writer keeps the encrypted document in memory until its write ends.
