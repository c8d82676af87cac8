# Bug 2103: with a dead IPv6 route and no relay, `status` reports an outage that is none

**Open.** Found by a test of the core, made within the project. The nodes had addresses of both kinds, and the device's IPv6 packets vanished. Reads and writes worked, and `status` called every node down.

**Cause.** A connection tries a name's addresses in turn, for 1.4 s each, and the survey gives up after 1.2 s.

**No fix was tried.** The known one is to start the next address after a short pause, without waiting for the first to fail (RFC 8305). That changes how every connection is made.

**Test.** The case 2103 shows it.
