# Bug 51: overload, or a reader's own stall, was called an outage

**Closed** for silences of up to about 4 s by [Retries without a deadline](../decisions/retries-without-a-deadline.md): the roll is called before the read is refused. What follows is from before that.

**Partly fixed.** The page's false "failed verification" has an entry of its own.

**Overload.** When servers shed a retrieval, seven links that had been silent for 0.3 s turned that into "only 33 of 40 servers are available". Now they must be lost, which takes 2 s.
In the audit's overload none of 1,277 refusals then counted servers. But 920 said "too few servers answered in time", which only meant that the deadline had come. That now reads "no answer came in time".

**A stall.** Silence is measured on the gatherer's clock, so a reader that was held up for 2 s found every server lost. Work gives servers 1.4 s to show themselves before it counts any as lost, and it looks several times a second.
If two looks are over a second apart, that time now begins anew (`Vigil`). This holds for relays, librarians and servers too. The page's reader never counts servers.

`servers_that_are_full_and_slow_to_be_heard…` and `a_reader_that_is_held_up…` both failed without their fixes. On real processes 0 of 20 readers that were held up were told of an outage.

**The cost.** A gatherer that is held up in a real outage reports it up to 1.4 s later, or reports its deadline.

**Tried again.** A review made within the project, apart from the code, read `Vigil` and the loops that ask it, and ran the stories of outages. They are refused as promptly as those stories ask.

**A second try** ran the first case at `73becec`. With another library on the same cores, 9 of 1,709 refusals counted servers, and the record was not kept. Alone, none of 1,618 did.
Reading then showed that a relay which turns "busy" or "no answer in time" into an outage had no `Vigil`, so one that was held up for 3 s said "only 2 of 10 servers are available". It now has one, at no cost.
`a_relay_that_is_held_up_does_not_take_that_for_an_outage` was seen to fail without that. Whether those 9 came about so is not known.

**A third try.** Reading also showed that a gatherer which was held up just as servers said that they were full counted the ones that it had not heard yet. It now says that the library is overloaded.
`a_reader_that_is_held_up_as_servers_say_that_they_are_full…` was seen to fail without that. If there is an outage as well, it is the next retrieval that says so.

**What remains.** Servers that get no processor for 2 s are silent like paused ones. Nobody can tell the two apart within the 2 s in which an outage must be reported, so no fix is possible.
`known_bug_51_servers_that_get_no_processor_for_some_seconds_are_not_taken_for_an_outage` shows it, and is expected to fail.
