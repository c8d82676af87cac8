"""Libraries that the release before stored. `format-3/make`, beside them, says what they hold."""

import os
import shutil

from .nodes import Nodes
from .programs import must, run
from .scene import REPO


def unpack(sample: str) -> None:
    archive = f"{REPO}/crates/lanternfold/tests/operators/format-3/{sample}.tar.xz"
    must(run("-xpf", archive, "--no-same-owner", program="tar"))


def put_back_the_earlier_files(library) -> None:
    """Stops a library that was migrated, and goes back as docs/migrating.md says."""
    library.stop(*library.all)
    for node in library.all:
        data, before = f"{node}/data", f"{node}/before"
        os.rename(f"{data}/before-migration", before)
        shutil.rmtree(data)
        shutil.copy(f"{before}/roster", f"{node}/roster.given")
        os.rename(f"{before}/roster", f"{node}/roster")
        os.rename(before, data)


class Earlier(Nodes):
    """The stopped library of 40 operators, with a writer `clerk`."""

    def __init__(self) -> None:
        super().__init__()
        unpack("operators")
        os.environ["LANTERNFOLD_PASSPHRASE"] = "only for the rehearsal"
        self.servers = [f"server-{share}" for share in range(40)]
        self.all = [*self.servers, "relay", "librarian"]
