# Bug 1413: a piece that could not be rebuilt drew 400 MB a second between idle servers

**Fixed.** A review of the operator's tools, made within the project, found it with one document of 250 KB, and 17 disks that had gone back to before it. `28db192e` has it too.

**Cause.** A server tried again every 100 ms. Each try fetched the pieces that do exist, and dropped them.

**Fix.** A server remembers which shares gave none, and asks those first. It fetches from the others only once one of them has a piece.

**What is left** is 3 to 9 MB a second, which we first put down to slow refusals. It is the relay's probes, each of which draws every sum of the 23 whole servers.
So the case can exceed its 5 MB by chance, and cannot fail a run. A trial in which a blocked relay without readers sent no probes left 0.8.

**What failed.** Pausing before each try, and not after one that fails. After a cut, a server then rebuilt 3 stripes a second.

**Not chosen.** A back-off alone. One round of tries is 100 MB, so the pauses would have to last a minute, and the outage would outlast the disks' return by as long.

**Tests.** The case 1413, and `a_lost_stripe_draws_no_pieces_and_is_rebuilt_once_one_disk_is_back`.

**Cost.** A piece that has failed is rebuilt up to a second and one round trip later, and the shares that are back send theirs twice.
