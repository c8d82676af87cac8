# Bug 543: a folder of corrections was refused if the librarian's line was slow

**Fixed.** Found by a tester of the core on real processes, in a review made within the project, apart from the code.

**How it showed.** With 100 Mbit/s from the librarian, 27 to 29 of 30 replacements were refused each time, and so was any other write meanwhile.

**Cause.** A commit took up to 24 stripes, which is 252 MB, and had 20 s to reach the servers.

**Fix.** A commit takes stripes only until their pieces are as many bytes as would have gone out in 2 s at the pace of the commit before, or 16 MiB if that is more. It always takes one write, and any that needs no further stripe.

**What failed.** At first it took no write at all once it was full. With slots of 1 MiB each document then had a commit of its own, which sent its whole stripe again, and an import on such a line failed.
Another tester found that on real processes. `writes_that_share_a_stripe_share_a_commit_on_a_slow_line` made 24 commits then, and allows 2.

**Test.** `many_corrections_get_through_a_librarians_slow_line` failed without the fix. In the first case both folders are now stored, in 30 s each. A put under the same credential waits behind them, for 22 s.

**Cost.** An import begins with a commit of two stripes, and on a slow line makes more commits. That was not measured. If a line slows down tenfold at once, one commit can still be too late. The next is then small.
