# Bug 1472: the time that a list took to open showed its collection's size

**Partly fixed.** [An earlier change](../decisions/what-a-choice-of-collection-showed.md) had left it, untimed, and a review of the promises, made within the project, listed it.
With collections of 20,000 names and of one, the command's search ended after 217 and 159 ms, Python's after 165 and 128, and Node's next call came after 124 and 6.

**Cause.** A device opens and indexes only the chosen collection's list, and the caller's next step waits for that. The pause of a search was also counted from that list.

**Fix.** `Client::names` is now how the command, Python and the local API index names. It does everybody's list first, which takes every device as long. It then opens and indexes the chosen collection alone, inside a pause that would do for the largest.
No device can count another collection's names. But it can have no more than the manifest counts beside everybody's, and no more than 8 for each byte of its sealed list. One for each byte was tried first, and was too few for 20,000 numbered names: on crowded cores the larger collection then overran its pause. The pauses of `ls`, `names` and the search go by the same number.

Node and the page do the same in `Listing.updated` and `Finder.update`, whose update now has the count. Those must return at once, so the pause holds up the thread's next call to the library.
The page's worker shows a collection that has just been chosen only once its pause is over.

**Tests.** `the call after a list is opened waits …` in `web/reader`, and the case `1472-node-…`. The case `1472-opening-…`, in which the command now takes 436 and 434 ms, and Python 429 and 428. We did not trace that last millisecond or two.

**Cost.** None in a library without collections. Otherwise a process's first search by name waits 15 µs for each name that the largest collection could have, whichever is chosen. If nearly all of 400,000 names are in large collections, that is 6 s.
In Node and the page it is 30 µs a name, and at least 0.13 s after every update. A change of choice takes the whole pause again, which shows that there was one.
A device keeps one more small file, `names`, and does without it.

**What is left.** A device that is about five times too slow, or as busy, overruns the pause for the larger collection. So the cases' outcomes depend on the machine. A large library's `ls` also takes as long as its collection.
