# Bug 1761: disks that took no writes could refuse a slow read

**Fixed.** Found by reading, while [bug 1158](bug-1158-status-hid-outages.md) was fixed.

**Cause.** With over 6 such disks every relay calls itself blocked, though the servers answer queries. A read that is 2 s old takes that for word of an outage, which a pin must refute within 2.5 s. On a full line the pin can take longer.

**Fix.** On a full line the pin comes first, without a limit. Only if it lacks servers does the status count as word of an outage.

**Cost.** On a full line a true report counts one round trip later. While the disks are so, each slow read has the servers sign for a pin every 2.5 s.

**Test.** `disks_that_take_no_writes_refuse_no_slow_read`, in the simulation. Without the fix it was run only with one relay, which was then never asked for its status, so the refusal itself has not been seen. It was not tried on real processes.
