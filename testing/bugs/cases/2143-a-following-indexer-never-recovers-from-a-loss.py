"""docs/disasters.md: a device that has seen a given-up snapshot "reads again once its owner has run `lanternfold accept-loss`". The
indexer follows the library as a service, and its loss is accepted. It then calls the library forked at every round, and no new document
is ever found. control: it is also restarted."""

from harness.programs import end, must, spawn, until
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, need, text_of, verdict, wait_for

library = Rehearsal(10)
indexer, reader, followers = library.issue("indexer", "indexer"), library.issue("ada"), []
library.put("kept.txt", "The motion is dismissed.")


def follow():
    followers.append(spawn(indexer.words("index", "--follow"), "indexer.log"))


def finds(device, word, name):
    return name in reader.on(device)("search", "--text", word).out


def writes():
    library.put("lost.txt", "The appeal is withdrawn.")
    follow()
    need(wait_for(lambda: finds("before", "withdrawn", "lost.txt"), 150, 2), "it made no index")


library.lose(writes)
must(until(lambda: indexer("accept-loss")))
if CONTROL:
    end(followers[0])
    follow()
for n in range(8):
    library.put(f"new-{n}.txt", "The eviction is quashed.")
# It looks once a minute.
is_found = wait_for(lambda: finds("after", "quashed", "new-7.txt"), 300, 5)
verdict(
    is_found,
    "a new document is found within five minutes",
    [line[14:22] + line[40:] for line in text_of("indexer.log").splitlines()[-4:]],
)
