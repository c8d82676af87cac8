# Bug 1162: writes stayed stopped after etcd was restored, and a current etcd filled up

**Fixed.** A review of the outside services, made within the project, found both.

**The token.** It names a place in etcd's log, and a new cluster waits for that place without a reply. The librarian logged in again only after a refusal. Now any call that fails forgets the token.

**Compaction.** Current releases let only their root role compact. Giving librarians that role was rejected, since a stolen one could then lock the others out. The guide has etcd compact itself.
A librarian that is refused looks whether an old revision is still there, and while it is, `status` and `doctor` name the setting. Warning at every refusal would have been a false alarm for good.

**Cost.** One more login after a failed call, and one more call to etcd for each reading while the warning stands.

**Tests.** The two cases `1162-…`. The second lost a limit of 160 s on its uploads, which only ended it without a verdict, and now also requires the warning to end.

With a real etcd 3.5.30, the first case passed, the compaction was refused, and the warning came and went as described. CI has 3.4.23 and a proxy.
