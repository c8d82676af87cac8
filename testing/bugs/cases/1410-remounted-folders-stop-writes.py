"""The storage of 7 running servers is really unmounted and mounted again, with every file. As docs/lost-disks.md says,
they must recover without a restart. An overlay stands for any storage that gets a new device number at each mount.
With `control` it is a bind mount, which keeps its number."""

import os

from harness.lines import shell
from harness.local import Apart
from harness.programs import until
from harness.scene import CONTROL, need, verdict

library = Apart(begin=False)
hit = library.servers[:7]


def mount(server):
    overlay = f"-t overlay -o index=off,lowerdir=empty,upperdir={server}.store,workdir={server}.work storage"
    shell(f"mount {f'--bind {server}.store' if CONTROL else overlay} {library.data(server)}")


os.mkdir("empty")
for server in hit:
    os.rename(library.data(server), f"{server}.store")
    os.mkdir(library.data(server))
    os.mkdir(f"{server}.work")
    mount(server)
library.begin()
library.writer.store("before", "Affirmed.")

files = {server: library.files(server, "piece-") for server in hit}
for server in hit:
    shell(f"umount --lazy {library.data(server)}")
    mount(server)
need(all(files[server] and files[server] <= library.files(server) for server in hit), "a file is not back")

done = until(lambda: library.writer.put("after", "Reversed."), 45)
if done.code:
    library.stop(*hit)
    library.start(*hit)
    library.wait(*hit)
    print("after a restart:", library.writer.put("after", "Reversed."))
verdict(done.code == 0, "writes work again, with all 40 servers up and every file in its place", done)
