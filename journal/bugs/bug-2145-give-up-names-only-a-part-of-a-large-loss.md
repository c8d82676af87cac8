# Bug 2145: `give-up` names only the first 4,096 lost stripes

**Fixed.** Found by a test of the operator's tools, made within the project. Of 18,000 lost documents it named 16,384, gave that as their number, and left out that the log was lost too. `--yes` then gave up documents that it had never named. They were lost already, and it prints each as it goes.

**Cause.** A server cut its reply to `GetLacking` at 4,096 roots, stripes first, and `scarce_roots` took that for all.

**Fix.** The reply comes in pages, by rising root. A server that sends more pages than the catalog has roots for counts as silent. Between its commits `--yes` still looks at 4,096 losses, since it can give up no more at a time.
Asking about every root when a reply is full would have read the whole library whenever many servers rebuild.

**Tests.** That of `gather/loss.rs`, and the case 2145, which is run by hand.
