"""A caseworker visits the page of a library of 5,000 documents, and closes the browser. A ruling is purged. She
visits again, and the page downloads the catalog anew. The title must then be gone from what the browser stores. With
`control` there is no visit before the purge."""

import json

from harness.browser import in_page
from harness.local import Up
from harness.programs import must
from harness.scene import CONTROL, no_scene, text_of, verdict, write

TITLE = "In re Adoption of Quagga Zanzibar"
library = Up()
rows = [
    {"name": f"ruling-{number}.txt", "text": "Affirmed.", "title": TITLE if number == 7 else f"State v. No {number}"}
    for number in range(5010)
]
must(library.writer("import", write("rulings.jsonl", "".join(json.dumps(row) + "\n" for row in rows))))

VISIT = """
await sees(page, "#count", "%s documents");
await sleep(5000);
console.log(JSON.stringify(await page.evaluate(async (title) => {
  const done = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result))), found = { holders: [] };
  for (const { name } of await indexedDB.databases()) {
    const database = await done(indexedDB.open(name)), shelf = (name) => database.transaction(name).objectStore(name);
    for (const store of database.objectStoreNames) for (const key of await done(shelf(store).getAllKeys())) {
      const value = await done(shelf(store).get(key)), bytes = await new Blob([value.blob ?? value]).arrayBuffer();
      if (new TextDecoder().decode(bytes).includes(title)) found.holders.push(`${name}/${store}/${key}`);
      if (key === "listing/checkpoint") found.checkpoint = new Uint32Array(await crypto.subtle.digest("SHA-256", bytes))[0];
    }
  }
  return found;
}, "%s")));"""
before = None if CONTROL else in_page(text_of("library/page.url"), VISIT % ("5,010", TITLE))
must(library.admin("purge", "ruling-7.txt", "--leave-copies"))
must(library.writer("put", write("later-1.txt", "Later."), write("later-2.txt", "Later still.")))
after = in_page(text_of("library/page.url"), VISIT % ("5,011", TITLE))
print(before, after)
CONTROL or before.get("checkpoint") != after.get("checkpoint") or no_scene("the page did not download the catalog anew")
verdict(
    not after["holders"],
    "once the catalog has been downloaded anew, the browser holds the title nowhere",
    f"it is in the clear in {after['holders']}",
)
