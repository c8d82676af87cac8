"""A library whose servers scan in two ways. It needs a program built with `--features gpu`, named in LANTERNFOLD_GPU."""
import glob
import os
from pathlib import Path
from time import sleep

from faults import SETTLE, loaded, shuffled
from library import Library

PROGRAM = os.environ.get("LANTERNFOLD_GPU")
ON_CARDS = range(0, 40, 4)  # more than may be down, so every read needs some of them


class Mixed(Library):
    def make(self, *shape):
        nodes, driver = super().make(*shape), glob.glob("/usr/share/vulkan/icd.d/lvp_icd*.json")[0]
        for node in nodes:
            if node["role"] == "server" and node["index"] in ON_CARDS:
                settings = Path(node["settings"])
                settings.write_text('scan = "software-gpu"\n' + settings.read_text())
                node["command"][0] = PROGRAM
                node["environment"] = {"VK_DRIVER_FILES": driver, "VK_ICD_FILENAMES": driver, "LP_NUM_THREADS": "1"}
        return nodes


def mixed_scans(record, folder):
    """Ten servers scan on the software driver. Six of them lose their disks and rebuild, and then six of the others go."""
    with loaded(record, folder, kind=Mixed) as (library, _):
        library.wipe(servers=ON_CARDS[:6])
        sleep(5)
        library.start(servers=ON_CARDS[:6])
        sleep(SETTLE)
        library.kill(servers=[server for server in shuffled() if server not in ON_CARDS][:6])
        sleep(12)
        logs = [log.read_text() for log in folder.glob("server-*.log")]
        record.claim("ten servers scanned on the driver", sum("scanning on a graphics card" in log for log in logs) == len(ON_CARDS))
        record.claim("the processor never had to stand in", not any("the processor scans until" in log for log in logs))
