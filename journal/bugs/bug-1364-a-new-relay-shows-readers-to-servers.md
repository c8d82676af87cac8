# Bug 1364: once the relays are newer than a profile, each command shows its reader to five servers

**Open,** and no fix has been tried. Found by a review of the clients, made within the project. After the tenant had replaced its relay, 8 of 8 reads with an earlier profile also called 5 servers. Those learn who read and when, and not what.

**Cause.** `ask_given_servers_if_far_from_them` (`crates/client/src/network/roster.rs`) is the way back from a thief's roster. It should ask once in 5 minutes, but remembers that only in memory, so every new process asks.
A fix must keep that way back. The case `1364-…` shows it.
