# Bug 520: `get -o` replaced a link, and made a private file readable by all

**Fixed.**

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code. A file of mode 0600 became 0644. A link became a file, and its target kept the old bytes, with exit code 0.

**The cause.** So that a file appears whole or not at all, a new one of mode 0666 was renamed over the path.

**The fix.** It is renamed over the file that the path leads to, and has that file's permissions, less the umask.

**Test.** `saving_goes_through_links_and_keeps_a_private_file_private`. It was seen to fail with the fix undone. We saw both cases with the program from before, and neither with this one.

**Cost.** The folder of a link's target must be writable. The file is still a new one, so it does not keep another owner or group, an access list or a hard link.

This fix followed too many links, which became [bug 530](bug-530-get-followed-links-that-nobody-named.md).
