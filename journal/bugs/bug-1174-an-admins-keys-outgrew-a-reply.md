# Bug 1174: an admin's keys outgrew a reply

**Fixed.** Found by a review of the keys, made within the project. With 4,096 collections and 4 new root keys, an admin's device never got its keys.

**Cause.** Each era lengthens every collection's keys, an admin holds them all, and a reply has at most 4 MiB.

**Fix.** `GetKeys` fetches them in parts of 2 MiB. They are padded first, so every member asks for as many parts. The first request has the bytes that it had.

**Cost.** All parts must still come within 5 s, which at that size takes 8 Mbit/s.

**Rejected.** One key for each era that has ended. It would change the checks in every stored roster.

**Test.** The case 1174.
