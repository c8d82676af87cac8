# Bug 525: an upload through the API with `replace=false` replaced another

**Fixed.**

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code. Two calls for one new name both got 200, and the second said `existed: true`. That is [bug 11](bug-11-two-clerks.md), in the API.

**The cause.** The room looked, and then wrote with no condition.

**The fix.** The write names the snapshot in which the name was free. If it is refused for that, the room looks again, and gives 409 if the name is taken.

**Test.** `of_uploads_through_the_api_that_may_not_replace_only_one_takes_a_name` fails with the program from before the fix.

**Cost.** That of [bug 7](bug-07-a-restore-overwrote-an-upload.md), for these uploads alone. If the name was taken and freed again meanwhile, the upload is refused with 503, and can be repeated.
