# Bug 1168: servers and librarians kept replaced long documents in memory

**Fixed.** Found in a record of requests under load and by a review of earlier leads, made within the project. A server gained 256 KB for each replacement, and with six servers down a librarian 1.5 MB.

**Cause.** A server's cache of wide pieces lost none until it had 512 MiB. A librarian dropped the undelivered pieces of replaced stripes and volumes, but not of rows.

**Fix.** A server's sweep drops a cached piece with its file. A librarian drops those of a row that goes, unless it stays for an earlier version.

**Tests.** Both cases `1168-…`. **Cost.** None.
