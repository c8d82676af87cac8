# Bug 671: `/ready` passed for a server without the catalog's checkpoint

**Fixed.** Found by a tester, in a review made within the project, apart from the code.

**How it shows.** A server whose checkpoint files were missing or empty passed `/ready` before it had fetched the checkpoint. If a part that servers do not need was missing from every disk, all passed for good, though no new device could get that part.

**Cause.** A server's status counted only pieces and volumes.

**Fix.** The checkpoint counts as one missing piece while the last try to get all of it has failed, and after a start that found some of it missing until one has succeeded. Queries do not wait for it.

**Tests.** In `losses.rs`, `a_server_does_not_pass_for_whole_before_it_has_the_checkpoint` and `servers_that_all_lack_a_part_of_the_checkpoint_…` fail without the fix.

**Cost.** After such a start, `/ready` and `node wait` take about half a second more, and the download.

**Limit.** A start reads only the part that servers need. If only others are missing, the server passes until its first try has failed, or mended them, which begins within half a second. Every server has the whole checkpoint, so one copy mends the rest.
