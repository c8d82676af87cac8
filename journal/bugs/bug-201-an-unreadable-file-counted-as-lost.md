# Bug 201: `give-up` destroyed stripes whose files the servers merely could not read

**Fixed.** A server whose last reading of a piece failed, other than for want of the file, answers `GetPiece` with `Unavailable`. That counts as silence, so nothing is given up.

It said `Missing`. The same wrong owner or limit on 17 servers made every stripe seem lost, and `--yes` removed them all.

**The test** is `a_piece_that_its_server_cannot_read_is_not_given_up`, which was seen to fail without the fix.

**The cost.** A disk with a bad sector may have to be replaced before a stripe can be given up. The command names its server.

**Tried again.** A review made within the project, apart from the code, read what a server says of a piece while it loads, after a failed reading at its start or later, of a volume, and when it is misplaced, and ran the test. None of those says `Missing` of a file
that is there and sound. A volume that once could not be read was not read again, which is [bug 544](bug-544-volumes-were-not-read-again.md).
