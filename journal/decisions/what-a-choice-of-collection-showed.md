# What a choice of collection showed, and other gaps in the keys

## Where a list is opened

The page's network worker opened the chosen collection's list, and its requests waited meanwhile, which showed a relay the size. Reading the code found worse: that worker also opened each
commit's names in the chosen collection. Everybody sees which collection a large commit is to, so that showed *which* one a page had chosen. Neither was measured.

| Where to open | Outcome |
| --- | --- |
| In the secret worker (the first plan) | An aim waits for that worker, so the next retrieval would show the same |
| Behind a fixed pause | Everyone would wait as long as the largest collection takes |
| **Where the listing is held,** which in the page is the worker that searches | An update is the new sealed runs and the keyring, and is as long for any choice |

A commit's names are now opened only when a document's details are asked for, after its retrieval. A commit that did not open had counted as leaving the name alone, and now gives "unknown".
Moving the work was not enough: the page's refreshes queued behind the index, and a search refreshed if the *indexed* snapshot was old. Both now go by what was fetched.
An upload still waits for the list, since it must know whether its name is taken. Writes are not private.

## A removal that a thief undid

`replace-root` keeps only the rights that every later roster gives, but servers dropped the roster between the backup and the thief's.
Giving nobody any right after a theft needs no storage, but has the tenant enter every member again. Servers instead keep the first roster of each edition, at 25 KB to 1 MB for each change of members.
A credential that such a roster revoked loses its collections too. Two more faults were found on the way: a thief's second roster of the same version took the place of the tenant's, and
collecting them gave up silently after 5 s. It now needs all that 24 servers have. A thief can make that slow, and fill disks, by publishing many rosters. It could fill them before, with secrets.

## Reading without a librarian

The recorder's new device had no spare key, because the profiles of `up` are in no tenant's record. The roster now has their keys.
Members lacked their collections' new keys. A wrap of each whole ring shows how many collections it has, and padded to 100 it takes 6 MB for 2,000 people.
[Lockers](../../crates/protocol/src/keyring/spares.rs) under labels that only their owner can derive take 73 bytes a membership. They are capped at 256 KB, and a device always opens 101.

## A transcript of every kind of request

One visit in the simulation sends each kind that a reader or a writer has code for. Its transcript must not differ by a byte or an instant, whatever is read. The test takes the kinds from the table of requests, so a new one fails it.
For each kind in turn, a planted leak delays it by 1 ms once a document has been found. The simulation's clock does not see processor time, so this shows what the code does, and not how long that takes.
Tickets and reads through a librarian exist only in a page, and are compared under Node by kind, length and count. Their planted leak is a request that the test repeats, and no edit to the reader.
