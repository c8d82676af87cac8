# Bug 1167: one full disk drew 240 MB a second from the other servers

**Fixed.** Found by a review of the storage, made within the project, after 400 MB of long documents were stored.

**Cause.** The server rebuilt each missing piece from 24 others, failed to write it, and began again. It had its peers do the same.

**Fix.** It keeps the three pieces that it has fetched and tries only their writing again, for a minute at a time. Meanwhile it asks no peer to rebuild.

**Tests.** The case 1167, and `a_full_disk_draws_next_to_no_pieces_and_is_filled_once_it_has_room`.

**Cost.** One file that cannot be written holds up that server's other volumes for a minute.
