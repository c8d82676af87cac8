"""Libraries that the release before stored. `format-3/make`, beside them, says what they hold."""

import os

from .nodes import Nodes
from .programs import must, run
from .scene import REPO


def unpack(sample: str) -> None:
    archive = f"{REPO}/crates/lanternfold/tests/operators/format-3/{sample}.tar.xz"
    must(run("-xpf", archive, "--no-same-owner", program="tar"))


class Earlier(Nodes):
    """The stopped library of 40 operators, with a writer `clerk`."""

    def __init__(self) -> None:
        super().__init__()
        unpack("operators")
        os.environ["LANTERNFOLD_PASSPHRASE"] = "only for the rehearsal"
        self.servers = [f"server-{share}" for share in range(40)]
        self.all = [*self.servers, "relay", "librarian"]
