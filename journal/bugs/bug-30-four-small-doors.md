# Bug 30: a writer could fill the servers' memory, a card could block a revocation, and two smaller doors

**Fixed.** All four were found by reading. None of their first tests was run without its fix, so each paragraph says what was seen of the old program.

**One writer could fill all 40 servers' memory.** The only limit was 2^20 stripes. A server now says in its vitals how much memory it may use: the least of its machine's, its control
groups' and its own limit. Once the shard is more than 7 servers of a cell have room for, by [the guide's rule](../../docs/capacity.md), the librarian turns uploads down. Deleting and restoring go on, and the
index of the text gets an eighth more. Test: `a_writer_cannot_outgrow_the_servers_memory_and_a_few_servers_cannot_say_that_it_has`. A try at showing the crash with real processes under a small limit
proved nothing: they died of their working memory first, or took too long to fill. Servers that share a machine each count all of it unless they have limits.

**The catalog was at first not counted,** so tiny documents with long names or details could still do it. A node holds about four copies of the names and details while it builds a checkpoint. (That is by reading, and was not measured.)
Those now count against the servers' memory beyond 0.5 GB, and may take half of the memory of the librarian that commits. Beyond that it also refuses changes of details. A standby with less memory is not protected.
`a_writer_cannot_outgrow_the_memory_with_empty_documents` and `a_writer_cannot_outgrow_a_librarians_memory_and_deleting_makes_room` failed without this. Libraries of over about 600,000 documents may need more memory than the guide used to ask for.

**A card could carry a person's key,** and `tenant revoke` then took that key for a server's. The old `tenant sign` was seen to accept such a card. It now refuses it, and a person is revoked even if a roster
lists their key. A proof of possession would not have done, since a thief has the key. Test: `a_card_with_a_persons_key_is_refused_and_blocks_no_revocation`.

**A thief's escapes reached the tenant's terminal** in the list of what `replace-root` undoes. Control characters are now left out of that list, and a roster with one in a name or an address is not valid,
so `status` and `doctor` never print one either. It was not run on the old program. Test: `a_thiefs_words_neither_reach_a_terminal_nor_make_a_valid_roster`.

**A plain `search` ended as soon as it was done,** 50 ms after its start in a small library, so a script's next command showed a relay how long its words had taken. It now ends after a fixed pause, as `get`
does. Test: `a_search_by_name_lasts_a_fixed_pause_however_little_it_has_to_do`.

**Cost.** One more field in `Vitals` (part of version 3). A full library refuses replacements too. A search takes 100 ms, and 50 more for each 200,000 documents.

**Tried again.** A review made within the project, apart from the code, read the limit for slices, replicas and liars, and whether a person can have a server's key revoked or a roster held
up. That held. It ran no case of its own.
