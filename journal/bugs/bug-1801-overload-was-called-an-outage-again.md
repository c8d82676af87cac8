# Bug 1801: a deep overload is called an outage

**Partly fixed.** Found by [the audit's scenario](../measurements/loosened-privacy.md#the-audit) `overload`, run within the project. It is what remains of [bug 51](bug-51-overload-was-called-an-outage.md).

**How it showed.** 600 readers asked a library whose 42 nodes had part of one core. In two runs 166 of 166 and 374 of 384 refusals said "too few servers are available", with all 40 up. They came after 9 to 12 s. Nothing was wrong or stale.

**The cause,** by reading. A reader that waits 2 s for the servers' pin takes that for a rumour of an outage (`Ground::Waiting`). The roll call is as slow as everything else, so the rumour stands, and becomes the reason given. No route ever said that it had too few.

**Fix.** Servers that have all just restarted keep a reader waiting in the same way, but they say so: they refuse to sign the roll. So a mere wait is called an outage only if too many are starting or silent.
Where two witnesses have told of overload, and nobody has found too few servers, the reason is overload. Otherwise it is that time ran out.

**What is left.** Nodes that show no sign of life for 2 s look like nodes that are down. The audit's scenario was not run again.

**Test.** `nodes_that_take_six_seconds_over_each_call_are_not_called_an_outage`, in `testing/simulation/src/starved.rs`.
