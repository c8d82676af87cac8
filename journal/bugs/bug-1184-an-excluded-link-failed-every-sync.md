# Bug 1184: an excluded link to an unreadable folder failed every sync

**Fixed.** Found by a review of the clients, made within the project. The run then deleted nothing, and blamed the top folder.

**Cause.** The walk opened a link's target before the link was judged, and its error had no path.

**Fix.** `put/folder.rs` judges a link first, and follows it itself.

**Tests.** `links_are_followed_but_not_to_what_is_left_out_nor_round_and_round` and `excluded-link-still-fails-a-sync.py`.

**Cost.** None.
