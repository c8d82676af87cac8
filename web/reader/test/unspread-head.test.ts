// A device has listed at a head. Then 34 servers come back with its commit only staged, and the other 6 stay down.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { noise } from "./support/documents.ts";
import { Library } from "./support/library.ts";

for (const who of ["this reader", "the command", "the command without a relay"]) {
  test(`${who} lists with 34 servers that have staged its snapshot and lack the head`, async (t) => {
    const library = await Library.start(["--relays", "1"]);
    const ends: (() => Promise<unknown>)[] = [];
    t.after(async () => {
      await library.closeReaders();
      await Promise.all(ends.map((end) => end()));
      await library.stop();
    });
    const device = async (name: string) => (await library.reader("reader", { state: join(library.dir, name) })).reader;
    const list = async () => {
      if (who === "this reader") return (await device("lister")).updateListing();
      assert.match(String(await library.command("ls")), /new/);
    };

    await library.put("old", noise(10));
    await library.pause();
    const others = library.nodes("server").slice(6);
    const heads = others
      .flatMap(({ data }) => ["head-0", "head-1"].map((name) => join(data, name)))
      .map((path) => ({ path, bytes: existsSync(path) ? readFileSync(path) : undefined }));
    assert.ok(await library.resume());
    await library.put("new", noise(10));
    await list();
    await library.closeReaders();
    await library.pause();

    for (const { path, bytes } of heads) bytes ? writeFileSync(path, bytes) : rmSync(path, { force: true });
    for (const { command } of [...others, ...library.nodes("librarian"), ...library.nodes("relay")]) {
      const node = spawn(command[0], command.slice(1), { stdio: "ignore" });
      const exited = once(node, "exit");
      ends.push(() => (node.kill(), exited));
    }
    for (const end = Date.now() + 60_000; ; await new Promise((resolve) => setTimeout(resolve, 500))) {
      const outcome = await device("newcomer")
        .then((it) => it.get("old"))
        .catch((error: Error) => error);
      if (!(outcome instanceof Error)) break;
      assert.ok(Date.now() < end, `the servers did not start: ${outcome}`);
    }
    // The relay was the last to start.
    if (who === "the command without a relay") await ends.pop()!();
    await list();
  });
}

test("a refresh takes a head that one server alone has shown only with its certificate", async (t) => {
  const library = await Library.start(["--relays", "1", "--settling-ms", "0"]);
  t.after(() => library.closeReaders().then(() => library.stop()));
  const { reader, relays } = await library.reader("reader", { deadlineMs: 60_000, isPatient: true });
  const before = await reader.refresh();
  // The servers sign one nonce before a write and after it. A probe that shared either round would change its challenge.
  relays[0].conduct.Pin = async (exchange) => {
    delete relays[0].conduct.Pin;
    exchange.hold();
    const alone = () => exchange.honestRound(({ nonces }) => nonces.length === 1);
    const old = await alone();
    await library.put("new", noise(10));
    const ahead = (await alone()).pinned.attestations.find(([, { head }]: any) => head.id.number > before);
    const behind = old.pinned.attestations.filter(([share]: [number]) => share !== ahead[0]);
    exchange.reply({ ...old, pinned: { ...old.pinned, attestations: [ahead, ...behind] } });
  };
  const certificates = relays[0].count("Certify");
  assert.ok((await reader.refresh()) > before);
  assert.equal(relays[0].count("Certify"), certificates + 1);
});
