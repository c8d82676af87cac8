# Bug 08: a server erased another library's folder, or served it as ready

**Fixed.** With `data` naming a folder of another library, a server removed every piece that it did not know, or called itself ready on the other's head.

**Cause.** Nothing in a folder said whose it was, and a stored head was never checked.

**Fix.** A folder has a mark: an empty file whose name has the library, the slice and the server's key. A server, and `node join --genesis`, refuse a folder that is marked
for another library, or by another server for another slice. An unmarked folder with a server's files is taken only if it is in this format and its head was signed for this
library. `node discard`, which would delete whatever the path named, wants the server's own mark. Another share's folder of the same slice is still taken, since its pieces
are replaced only by ones that were rebuilt, and `servers_restored_from_old_copies_catch_up` holds servers to that.

**Test.** `another_librarys_folder_is_refused_untouched_even_without_its_mark_or_its_heads`, which failed without the fix. The first case kept 0 of 3 pieces and had 7 strangers
ready. It now keeps all 3, and has none ready: the eight servers refuse to start, and so `up` does too.

**Cost.** One more file in a server's folder (part of version 3). A copy that lacks both its mark and its heads is refused.

**Tried again.** A review made within the project, apart from the code, reran the first case, and read what a server does with a missing mark, another share's folder and another slice's.
That held. By running, it found that `node discard` took other files with it, which is fixed as [bug 211](bug-211-discard-took-other-files.md), and see [bug
210](bug-210-discard-without-evidence.md). Two servers of one slice that are given each other's folders are not refused, and each rebuilds its shard.
