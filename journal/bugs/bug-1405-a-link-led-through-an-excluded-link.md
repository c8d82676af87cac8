# Bug 1405: `sync` published an excluded folder through a second link, if that folder was itself a link

**Fixed.** A review of the operator's tools, made within the project, found it. It is another way to bug 1311.

Only the typed path and the fully resolved one were judged, and the excluded name stood in neither. Now each link on the way is judged too, for a few more system calls.

Excluding all that an excluded link leads to was rejected. `--exclude latest`, for an alias of a wanted folder on another disk, would then have left that folder out.

The tests are `no_link_is_followed_through_an_excluded_one`, and the case `1405-…`.
