"""Two people save the same 12 notes at about the same moment, each through the local API of their own device. For
each note, the one whose copy lost then saves again, with the ETag of their own PUT as If-Match. The name has been
written since that PUT, so this must give 412. With `control` the second person saves only once the first has been
acknowledged."""

from concurrent.futures import ThreadPoolExecutor

from harness.clients import room
from harness.local import Up
from harness.scene import CONTROL, need, verdict

NAMES = [f"notes-{number}.txt" for number in range(12)]


library = Up()
rooms = {"Ines": room(library.writer.on("ines")), "Tomas": room(library.writer.on("tomas"))}


def save(job):
    return rooms[job[1]]("PUT", job[0], f"{job[1]} wrote this".encode())


jobs = [(name, who) for name in NAMES for who in rooms]
saved = {}
with ThreadPoolExecutor(len(jobs)) as pool:
    for batch in [jobs[::2], jobs[1::2]] if CONTROL else [jobs]:
        saved.update(zip(batch, pool.map(save, batch), strict=False))
need(all(status == 200 for status, _, _ in saved.values()), f"a plain PUT failed: {saved}")
lost = 0
for name in NAMES:
    standing = library.get(name)
    (earlier,) = [who for who in rooms if not standing.startswith(who.encode())]
    tag = saved[name, earlier][1]
    status = rooms[earlier]("PUT", name, f"{earlier} again".encode(), tag)[0] if tag else "no ETag"
    now = library.get(name)
    print(
        f"{name}: ETags {[saved[name, who][1] for who in rooms]}, it held {standing}; {earlier}'s If-Match gave {status}, it holds {now}"
    )
    lost += now != standing
verdict(
    lost == 0,
    "412 for an ETag from before another's write",
    f"{lost} of {len(NAMES)} such writes were applied, over a version that their sender never saw",
)
