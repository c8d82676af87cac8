"""In Firefox a clerk replaces a transcript by a file that is still being copied, a line every 20 ms with no pause. The page must
store all of it or none. control: the copy has ended. With the word `chromium` that browser is used, and refuses the file."""

import os
import sys

from harness.browser import in_page
from harness.local import Up
from harness.scene import CONTROL, WORK, read, text_of, verdict

if "chromium" not in sys.argv:
    os.environ.update(BROWSER_NAME="firefox", FIREFOX=os.environ.get("FIREFOX", "/usr/bin/firefox-esr"))
library = Up()
library.writer.store("transcript.txt", "The rough transcript.")
said = in_page(
    text_of("library/writer-page.url"),
    f'const [path, waits] = ["{WORK}/transcript.txt", {int(CONTROL)}];'
    + """
const { appendFileSync } = await import("node:fs");
await click(page, "Add or delete");
const copying = (async () => {
  for (let line = 0; line < 600; line++) (appendFileSync(path, `Line ${line} of the hearing.\\n`), await sleep(20));
})();
await (waits ? copying : sleep(500));
await add([path]);
await click(page, "Replace it");
await copying;
console.log(JSON.stringify(await outcomes(1)));""",
)
got, whole = library.get("transcript.txt"), read("transcript.txt")
verdict(
    got in (whole, b"The rough transcript."),
    "the whole file, or a refusal",
    f"{len(got)} of {len(whole)} bytes, {said}",
)
