# Bug 2145: `give-up` names only the first 4,096 lost stripes

**Open.** Found by a test of the operator's tools, made within the project. Of 18,000 lost documents it named 16,384, gave that as their number, and left out that the log was lost too. `--yes` then gave up documents that it had never named. They were lost already, and it prints each as it goes.

**Cause.** A server cuts its reply to `GetLacking` at 4,096 roots, stripes first, and `scarce_roots` takes that for all.

**No fix was tried.** It takes pages for that message, or asking about every root of the catalog when a reply is full.

**Test.** The case 2145 shows it, and is run by hand.
