"""Pastes the commands of docs/pilot.md into bash, and then those of docs/credentials.md, to which its last line
leads. control: the pilot's clerk.toml is moved away in between."""

import os
import re

from harness.programs import spawn
from harness.scene import CONTROL, NEW, PORT, WORK, need, read, text_of, verdict


def blocks(page):
    return re.findall(r"```sh\n(.*?)```", read(f"{os.environ['REPO']}/docs/{page}.md").decode(), re.S)


between = "touch pilot-is-done\n" + ("[ ! -e clerk.toml ] || mv clerk.toml first-clerk.toml\n" if CONTROL else "")
os.mkdir("bin")
os.symlink(NEW, "bin/lanternfold")
steps = "".join(blocks("tenants")[:1] + blocks("pilot") + [between] + blocks("credentials"))
shell = spawn(
    ["bash", "-ec", steps], "said", env={**os.environ, "PATH": f"{WORK}/bin:{os.environ['PATH']}", "PORT": str(PORT)}
)
code, last = shell.wait(120), text_of("said").splitlines()[-1]
need(os.path.exists("pilot-is-done"), last)
verdict(code == 0, "every command works as it stands", f"exit {code}: {last}")
