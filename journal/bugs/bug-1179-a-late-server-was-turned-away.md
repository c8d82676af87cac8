# Bug 1179: a server that came late was turned away for good

**Fixed.** Found by a review of the operator's tools, made within the project. In a library that began with documents, the desk refused a first server that had lost its volume.
`migrate node` refused a server that had missed the migration, once `shards` was deleted.

**Cause.** Both demanded the server's folder of pieces, which is needed only until the others can rebuild it. The desk cannot ask them, and `migrate node` took only a write as a sign.

**Fix.** The server asks. It starts empty if the library has moved on, or if enough servers hold the whole genesis. Otherwise it gives the advice for the first day.

**Tests.** The two cases 1179, the second also with `unwritten`.
