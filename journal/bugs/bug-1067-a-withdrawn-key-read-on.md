# Bug 1067: a key that the provider had withdrawn read on, and a removed subject came back with the earlier issuer

**Fixed.** Reviews of the outside services, made within the project, found both.

**Cause.** Relays take a librarian's ticket, which did not depend on the provider's keys. And a subject's removal was recorded under one issuer.

**Fix.** A ticket has the hashes of the keys that signed its tokens, and its own time. Every 5 s a relay asks each librarian for the hashes that are published, and refuses that librarian's earlier tickets under any other.
A removal now holds under every issuer.

Shorter tickets were rejected, since renewing one for a read would tell a librarian when somebody reads. Relays could fetch the keys themselves, but each would then need a way to the provider and its authority, and would fail in silence without.

**Cost and limits.** A ticket is 69 bytes longer, and a withdrawal takes up to 40 s. If the librarian that gave a ticket is down or cannot reach the provider, the ticket lasts as long as its token, which is at most 15 minutes.

**Tests.** The two cases `1067-…`.
