"""A clerk adds a file from a slow disk, signs out and walks away. While the tab finishes that behind its empty screen, the next
person drops a file on it. That must not be stored under her key. control: he drops none."""

import json

from harness.browser import in_page
from harness.local import Up
from harness.scene import CONTROL, WORK, text_of, verdict, write

library = Up()
library.writer.store("ruling.txt", "Dismissed.")
given = [write(f"{WORK}/brief.txt", "The brief."), write(f"{WORK}/forged-order.txt", "So ordered."), CONTROL]
in_page(
    text_of("library/writer-page.url"),
    f"const [hers, his, isControl] = {json.dumps(given)};"
    + """await page.evaluate(() => {
  const [disk, { arrayBuffer }] = [new Promise((done) => (window.finishReading = done)), Blob.prototype];
  File.prototype.arrayBuffer = function () {
    return disk.then(() => arrayBuffer.call(this));
  };
});
await click(page, "Add or delete");
await add([hers]);
await sees(page, "#writes .outcome", /Waiting|Sending/);
await click(page, "Sign out");
await sees(page, "#signing-out", "Finishing");
const mouse = await page.createCDPSession();
for (const type of isControl ? [] : ["dragEnter", "dragOver", "drop"])
  await mouse.send("Input.dispatchDragEvent", { type, x: 300, y: 20, data: { items: [], files: [his], dragOperationsMask: 1 } });
await page.evaluate(() => void setTimeout(finishReading, 500));
await sees(page, "#gate", "not signed in");
console.log(true);""",
)
verdict(library.names() == ["brief.txt", "ruling.txt"], "her file alone is stored", library.names())
