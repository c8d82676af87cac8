# Bug 704: manifests changed, and no stored format's number did

**Fixed.** Found by a tester, in a review made within the project, apart from the code, on real processes.
A library was upgraded from `91614a8`, took one upload, and went back. Both programs said "server's folder 3", which by the guide allows that. The old one called the new manifests damaged, and said that a snapshot was lost.

**Cause.** The fix of [bug 493](bug-493-a-fork-behind-the-oldest-manifest.md) added the terms to manifests under the same numbers, against the rule of [bug 42](bug-42-formats-under-the-same-numbers.md).

**Fix.** A server's folder is now in format 4, and format 3 is read as it is. The old program refuses the folder by its number, and changes nothing.
We left the library's format at 3, since raising that takes an export and an import. The wire version keeps the old program from the manifests of running nodes.

**Test.** `a_server_reads_a_folder_in_format_3_and_writes_its_heads_in_format_4`, in the simulation. The tests that pose as a later format, and the planted next release, have gone up by one.

**Cost.** The upgrade is one way, as it was already, and the changelog now says so at its top. A folder gets the new number with its next head, so one whose server stops in the middle of its first commit still has the old.
