# Bug 1175: a credential that was issued under a draft had no spare

**Fixed.** Found by a review of the keys, made within the project. It read nothing new while the librarian was down.

**The cause.** The spares were fixed when the draft was signed. **The fix.** A draft has none of a new generation, and `publish` makes them. That costs nothing. **The test** is `no-spare-for-a-credential-issued-under-a-draft.py`.
