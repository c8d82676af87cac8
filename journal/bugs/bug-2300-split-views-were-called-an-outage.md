# Bug 2300: `status` and `doctor` called relays that miss servers an outage

**Fixed for the commands.** The recorder found it, with seeds 826048 and 429466. Each relay missed another 7 servers, all 40 were up, and every read succeeded.

There were two causes. The doctor took a relay that calls itself blocked for one that serves no page, though a page adds up what its routes reach. And `status` took its relay's word that the 7 were down.

A relay's status now lists the shares that it misses, and the doctor works out whether pages have a way. If a relay misses more than 6, the command asks just those itself. A page cannot, so its header still goes by one relay.

The tests are `relays_that_miss_servers_are_an_outage_only_if_a_page_has_no_way_left` and `status_counts_the_servers_that_relays_miss_and_only_real_outages_as_such`.
