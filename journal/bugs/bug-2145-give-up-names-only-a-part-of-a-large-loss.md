# Bug 2145: `give-up` names only the first 4,096 lost stripes

**Fixed.** Found by a test of the operator's tools, made within the project. Of 18,000 lost documents it named 16,384, gave that as their number, and left out that the log was lost too. `--yes` then gave up documents that it had never named. They were lost already, and it prints each as it goes.

**Cause.** A server cut its reply to `GetLacking` at 4,096 roots, stripes first, and `scarce_roots` took that for all.

**Fix.** The reply comes in pages, by rising root. A server that sends more pages than the catalog has roots for counts as silent.
Asking about every root when a reply is full would have read the whole library whenever many servers rebuild.

**Then `--yes` was silent for minutes.** A commit takes 24 stripes, but before each it asked every server about 4,096, and sought the remnants of them all. Now it asks again only about the first 57, while more than a commit's worth of those are still lost.
The librarian is told of as many as before, since the fate of a PDF's text depends on what else is lost.
Side by side on three very busy cores, the old way named 384 of the 18,000 in 410 s, and none in the first 170. The new one named its first after 68 s, and 17,568 in 308.

**Tests.** That of `gather/loss.rs`, and the case 2145, which is run by hand.
