"""Scenarios with three or more replicas, which copy each write from each other."""
import random
from time import sleep

from faults import SETTLE, loaded


def ordeal(record, folder, slices, replicas):
    with loaded(record, folder, slices=slices, replicas=replicas) as (library, load):
        cells = [range(40 * cell, 40 * cell + 40) for cell in range(slices * replicas)]

        def six_of_each():
            return [server for cell in cells for server in random.sample(cell, 6)]

        down = six_of_each()
        library.kill(servers=down[::3])
        library.pause(servers=down[1::3])
        library.cut(servers=down[2::3])
        sleep(7)
        library.resume(servers=down[1::3])
        library.heal(servers=down[2::3])
        library.start(servers=down[::3])
        sleep(SETTLE)
        for sides in cells, [[server] for server in library.everyone["servers"]]:
            with library.apart(sides):
                sleep(6)
        sleep(SETTLE)

        # Writes land on exactly 34 of each cell. Then all die at once, and the 34 of one replica must do alone.
        down = six_of_each()
        library.kill(servers=down)
        sleep(4)
        library.kill(**library.everyone)
        first = slices * random.randrange(replicas)
        alone = [server for cell in cells[first:first + slices] for server in cell if server not in down]
        # It waits to hear from the other replicas. Those say their word with empty disks, and are gone before it is read.
        others = [server for cell in cells[:first] + cells[first + slices:] for server in cell]
        with library.emptied(servers=others):
            library.start(servers=alone + others)
        library.start(wait=False, librarians=[0])  # it is not ready until every cell is
        library.start(relays=[0])
        sleep(SETTLE)
        load.read_all()
        library.start(servers=[server for server in library.everyone["servers"] if server not in alone])
        sleep(SETTLE)

        # No cell could serve by itself, but every share is up somewhere.
        down = [cell[(10 * (i // slices) + share) % 40] for i, cell in enumerate(cells) for share in range(10)]
        library.pause(servers=down)
        sleep(6)
        library.resume(servers=down)


def sliced_replicas(record, folder):
    ordeal(record, folder, slices=2, replicas=3)


def deep_replicas(record, folder):
    """With 6 replicas, a piece reaches the last in two steps."""
    ordeal(record, folder, slices=1, replicas=6)
