// A room that stays open while others write.

import assert from "node:assert/strict";
import { test } from "node:test";
import { fill, sees, settled } from "./support/browser.js";
import { rulingText } from "./support/documents.js";
import { suite } from "./support/suite.js";

const { library, enter, retrievalsDuring } = await suite({});

// The round that comes anyway is further off than a test waits.
test("the list follows what others add and delete, although nobody touches the page", async () => {
  const [idle, searching] = [await enter(undefined, { isNew: true, catchesUp: true }), await enter(undefined, { isNew: true, catchesUp: true })];
  await settled(searching);
  await fill(searching, "#query", "aspen");
  await sees(idle, "#count", "The library is empty");
  const writing = async () => {
    await library.put("ruling.txt", rulingText("Aspen v. Cedar", "21-8"));
    await sees(idle, "#count", "1 document in the library");
    await sees(searching, "#result-0", "Aspen v. Cedar");
    await library.command("rm", "ruling.txt");
    await sees(idle, "#count", "The library is empty");
    await sees(searching, "#count", "Nothing matches");
  };
  assert.equal(await retrievalsDuring(writing), 0);
});
