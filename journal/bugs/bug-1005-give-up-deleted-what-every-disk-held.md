# Bug 1005: `give-up` deleted documents that were intact on all 40 disks

**Fixed.** A server calls a piece missing only after looking at its disk for that very request.

**Who found it.** A review of the storage, made within the project.

**How it showed.** The folders of 17 running servers were away for 15 s. Long reads and `log` stayed refused, and `give-up --yes` deleted a document and part of the log.

**The cause.** A file in a folder that was not there counted as absent. The server remembered that verdict, and answered `GetPiece` from memory. It looked again only after other kinds of error,
which is what [bug 201](bug-201-an-unreadable-file-counted-as-lost.md) had added.

**The fix.**
- `Folder` says `NotFound` only while the folder that it opened is in its place.
- `Store::probe` says present, `Missing` or `Unavailable`, and remembers nothing. The set of unreadable files is gone. `GetPiece` and `GetBlob` end in it.
- `fetch_own`, through which stripes, volumes and wide rows are all repaired, tries the server's own disk first. A manifest that no peer has is read again too. Tiles and checkpoints already were.
- `node discard` had the same fault: it trusted statuses that rested on the last scrub. It now sends `CheckDisk`, for which each server lists its folder.

**The tests.** `Fault::Away` in `operators/lost_disks`, `a_file_is_not_called_absent_while_its_folder_is_away`, and `a_disk_is_kept_while_the_other_servers_folders_are_away`.

**The cost.** A piece that is missing costs a few failed opens each time that it is asked for. A folder that was deleted under a running server holds up `give-up` until that server is restarted.

**What was left as it is.** `CheckDisk` finds files that have gone, but not damage within one, which takes the scrub. Servers still let go of a displaced piece on their peers' word that its successor
has been synced, without a second look. Losing 17 disks just before that moment costs what it would cost just after it.
