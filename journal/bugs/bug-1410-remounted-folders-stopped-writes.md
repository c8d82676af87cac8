# Bug 1410: after a real unmount and mount, servers refused every write until they were restarted

**Fixed.** A record of requests under faults, made within the project, found it. The case of bug 1005 only renames the folder.

A server knew its folder by device and inode, and some storage gets a new device number at each mount. It now claims the folder anew if the inode and the time of the last change are the same. An older image of the disk fails that test, and still takes a restart.

That costs one more lock in memory. Storage whose old handle gives only errors also still takes a restart. The case `1410-…` shows the fix with an overlay, and no other kind was tried.
