# Bug 1301: if every node goes back to one backup, a new device reads replaced versions

**Open, and no fix is possible within the library.** Found by a review of the known issues, made within the project. With disks and register restored together, and nothing running on, every node is just as it was after a power cut on the day of the backup.
[Cold starts](../decisions/cold-starts.md#what-is-left) has the argument. A device that has seen a later snapshot does notice. The case `1301-…` shows it.
