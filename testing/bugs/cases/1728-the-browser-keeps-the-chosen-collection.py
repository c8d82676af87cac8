"""A caseworker chooses a collection in the page, and closes the browser. Its title must be in none of the browser's session files.
With `out` the page is a hosted one, and she signs out first. control: she chooses none."""

import base64
import subprocess
import sys
import tomllib
from pathlib import Path

from harness.browser import in_page
from harness.local import Up
from harness.programs import spawn
from harness.scene import CONTROL, text_of, verdict

TITLE, SIGNS_OUT = "Asylumcases", "out" in sys.argv
library = Up("--collections", TITLE)
member = library.person(f"writer-{TITLE}")
if SIGNS_OUT:
    own = tomllib.loads(text_of(member.profile))
    voucher = base64.urlsafe_b64encode(b"\0" + base64.b64decode(own["credential"]) + base64.b64decode(own["keys"]))
    address = (
        f"{text_of('library/page.url').split('#')[0]}#key={own['secret_key']}&voucher={voucher.decode().strip('=')}"
    )
else:
    address = spawn(
        member.words("open", "--no-browser"), "room.log", stdout=subprocess.PIPE, text=True
    ).stdout.readline()
steps = f"""await sees(page, "#collections");
{"" if CONTROL else f'await page.select("#collection", "{TITLE}");'}
await sleep(8000);
{'await click(page, "Sign out"); await sees(page, "#gate"); await sleep(8000);' * SIGNS_OUT}
console.log("null");"""
in_page(address, steps)
files = [path for path in Path("device").rglob("*") if path.is_file()]
holders = [
    str(path) for path in files if any(TITLE.encode(code) in path.read_bytes() for code in ("utf-8", "utf-16-le"))
]
verdict(not any("Sessions" in path for path in holders), "no session file has the collection's title", holders)
