"""The growth run: a library grows 25 times by import, under load, while one thing after another befalls it."""

import threading

from bulk import Importer
from common import note, now, sleep
from episodes import Episodes
from nodes import Library, Node

TIMES = 25
STEPS = [1, 2, 3, 4, 4, 5, 5]  # each import, in multiples of the first


def grow(episodes: Episodes, importer: Importer) -> None:
    """No more than 6 servers are ever out, so nothing excuses a refusal."""
    library, lots, first = episodes.library, episodes.lots, importer.sent
    library.copy_disks(old := episodes._some(1))
    down: list[Node] = []

    def add_workers() -> None:
        library.add_workers(lots.sample([node for node in library.servers if not node.workers], 4), 3)

    def move_the_six() -> None:
        following = episodes._some(6, down + old)
        library.mend(down)
        library.await_ready([node for node in down if node.span], 300)
        down[:] = episodes._fail(following, Library.SILENT)

    def return_from_an_old_disk() -> None:
        """It has the library as it began. Once it says that it is ready, every read needs it."""
        library.mend(back := [down.pop()])
        library.await_ready(back, 300)
        library.mend(library.fail([(old[0], "old disk")]))
        library.await_ready(old, 300)
        down.extend(episodes._fail(back, ("kill",)))
        episodes.remade |= set(old)

    stages = {
        "operators add workers": add_workers,
        "six fail": move_the_six,
        "the importer is killed": lambda: sleep(0),
        "the six move": move_the_six,
        "a member is removed": episodes._remove_a_member,
        "an old disk returns": return_from_an_old_disk,
        "the six move again": move_the_six,
    }
    pace = 0.0  # seconds for each multiple
    for (stage, befall), step in zip(stages.items(), STEPS, strict=True):
        line = note(episode=stage, at=now(), documents=importer.sent)
        killed_after = pace * step * lots.uniform(0.2, 0.5) if "killed" in stage or "again" in stage else None
        importing = threading.Thread(target=importer.add, args=[step * first, killed_after], daemon=True)
        importing.start()
        sleep(lots.uniform(1, 3))
        befalling = threading.Thread(target=episodes.load.guarded, args=[befall], daemon=True)
        befalling.start()
        importing.join()
        pace = min(pace or 1e9, (now() - line["at"]) / step)
        befalling.join()
        sleep(5)
        print(f"{stage}: {importer.acknowledged} documents after {now() - line['at']:.0f} s", flush=True)
    library.mend(down)
    library.await_ready(library.nodes, 300)
    if importer.acknowledged != TIMES * first:
        note(broken="heals", at=now(), message=f"only {importer.acknowledged} documents were imported")
