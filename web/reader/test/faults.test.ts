// Servers that are down, and relays that are dead, slow or hostile. A reader gets the right bytes or a clear error.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Listing, type Reader } from "../src/node/index.ts";
import { assertFound, noise, SLOT } from "./support/documents.ts";
import { Library } from "./support/library.ts";
import { type Exchange, spoiling, type Tap } from "./support/tap.ts";

const library = await Library.start(["--documents", "100", "--relays", "3", "--librarians", "2"]);
const bytes = noise(SLOT);
await library.put("ruling", bytes);
afterEach(() => library.closeReaders());
after(() => library.stop());

const reads = async (reader: Reader) => assertFound(await reader.get("ruling"), bytes);

/** Runs `work` while so many servers are paused, so that they neither answer nor hang up. */
async function withPaused(count: number, work: () => Promise<void>) {
  const servers = library
    .nodes("server")
    .filter((_, share) => share % 5 === 1)
    .slice(0, count);
  servers.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
  await work().finally(() => servers.forEach(({ pid }) => process.kill(pid, "SIGCONT")));
}

/** What relay 0 does. The reader is new, so it must get its catalog past that relay too. */
const conducts: Record<string, (tap: Tap) => Tap["conduct"] | Promise<void>> = {
  "refuses connections": (tap) => tap.close(),
  "accepts requests and says nothing": () => ({ any: () => {} }),
  "shows signs of life and never pins": () => ({ Pin: (it) => it.hold() }),
  "pins and then holds the retrieval": () => ({ Retrieve: (it) => it.hold() }),
  "hangs up in the middle of its fold": () => ({
    Retrieve: (it) => it.response.write(Uint8Array.of(1, 0, 0, 4, 0, 1), () => it.response.destroy()),
  }),
  "is behind a proxy that answers with a page of its own": () => ({
    any: (it) => it.response.writeHead(502).end("<html>"),
  }),
  "says that it is full": () => ({ Retrieve: (it) => it.refuse("Busy") }),
  "says that few servers are whole, and takes no more": () => ({
    Retrieve: (it) => it.refuse("FewWhole"),
    Park: (it) => it.hold(),
  }),
  "says that the person is over their rate": () => ({ Retrieve: (it) => it.refuse("Throttled") }),
  "says that the servers are down": () => ({ Retrieve: (it) => it.refuse({ Unavailable: "down" }) }),
  "says that the sign-in has run out": () => ({ Pin: (it) => it.refuse({ Denied: "expired" }, 401) }),
  "says that there is a fork": () => ({ Pin: (it) => it.refuse({ Fork: 2 }) }),
  "says for ever that the snapshot has expired": () => {
    let head: any;
    return {
      Pin: async (it) => {
        const round = await it.honest();
        ({ head } = round.pinned.attestations[0][1]);
        it.reply(round);
      },
      Retrieve: (it) => it.refuse({ Expired: head }),
    };
  },
  "pins with too few servers": () => ({
    Pin: async (it) => {
      const round = await it.honest();
      round.pinned.attestations.length = 20;
      it.reply(round);
    },
  }),
  "says that there is a newer roster and withholds it": () => ({
    Pin: async (it) => {
      const round = await it.honest();
      for (const [, attestation] of round.pinned.attestations) attestation.roster = 99;
      it.reply(round);
    },
  }),
  "returns a fold of the wrong shape": () => ({
    Retrieve: async (it) => {
      const fold = await it.honest();
      it.reply({ ...fold, steps: fold.steps.map((step: unknown[]) => step.toReversed()) });
    },
  }),
  "sends a reply without end": () => ({
    Retrieve: async ({ response }) => {
      while (!response.destroyed) await new Promise((sent) => response.write(new Uint8Array(1 << 20).fill(1), sent));
    },
  }),
  "serves a false catalog": () => ({
    blob: (it) => it.response.end(noise(1000)),
    GetBlob: (it) => it.reply([...noise(1000)]),
    GetOutline: (it) => it.reply({ manifest: [...noise(200)], contents: null }),
    GetManifests: (it) => it.reply(Uint8Array.of(1, 100, ...noise(100))),
    GetCatchUp: (it) => it.reply(noise(1000)),
  }),
  "drips the catalog": () => {
    const drip = async ({ response }: Exchange) => {
      for (; !response.destroyed; await sleep(100)) response.write(Uint8Array.of(1));
    };
    return { blob: drip, GetBlob: drip, GetOutline: drip, GetManifests: drip, GetCatchUp: drip };
  },
};

for (const [conduct, adopt] of Object.entries(conducts)) {
  test(`a reader goes around a relay that ${conduct}`, async () => {
    const { reader, relays } = await library.reader();
    relays[0].conduct = (await adopt(relays[0])) ?? {};
    for (let turn = 0; turn < 4; turn++) await reads(reader);
    assert.equal(Listing.empty.updated(await reader.updateListing()).get("ruling")?.bytes, SLOT);
    const met = relays[0].seen.some(({ kind }) => kind in relays[0].conduct || "any" in relays[0].conduct);
    assert.ok(met || conduct === "refuses connections", "the relay never had the chance");
  });
}

test("a reader finds the one relay of three that is alive, and then asks it first", async () => {
  const { reader, relays } = await library.reader();
  relays[0].conduct = { any: () => {} };
  await relays[2].close();
  await reads(reader);
  relays[1].conduct = { Retrieve: (it) => sleep(900).then(() => it.pass()) };
  for (let turn = 0; turn < 3; turn++) await reads(reader);
  assert.equal(relays[1].count("Retrieve"), 4);
});

test("a read goes on although each relay is restarted just when it is asked", async () => {
  const { reader, relays } = await library.reader();
  await reads(reader);
  for (const relay of relays) relay.conduct = { Retrieve: (it) => ((relay.conduct = {}), it.response.destroy()) };
  await reads(reader);

  const asked = () => relays.reduce((sum, relay) => sum + relay.count("Retrieve"), 0);
  const before = asked();
  for (const relay of relays) relay.conduct = { Retrieve: (it) => it.response.destroy() };
  await assert.rejects(reader.get("ruling"));
  assert.ok(asked() - before <= 2 * relays.length, "each gets only one more try");
});

test("when few servers are whole, a reader sends queries of one axis ahead, the same for any name", async () => {
  const { reader, relays } = await library.reader();
  for (const relay of relays) {
    relay.conduct = { Retrieve: (it) => (it.asked.axes === "One" ? it.pass() : it.refuse("FewWhole")) };
  }
  await withPaused(6, async () => {
    await reads(reader);
    assert.equal((await reader.get("absent")).outcome, "missing");
  });
  const parts = relays.flatMap(({ seen }) => seen.filter(({ kind }) => kind === "Park"));
  assert.ok(parts.length >= 2);
  assert.equal(new Set(parts.map(({ request }) => request.length)).size, 1);
});

test("a retrieval that a proxy holds back until it is complete is not given up", async () => {
  const { reader, relays } = await library.reader();
  await reads(reader);
  for (const relay of relays) relay.conduct = { Retrieve: (it) => sleep(2600).then(() => it.pass()) };
  await reads(reader);
});

test("a relay's wrong fold is an error and never wrong bytes, and the next try takes another relay", async () => {
  const { reader, relays } = await library.reader();
  relays[0].conduct = { Retrieve: spoiling(1000) };
  await assert.rejects(reader.get("ruling"), { kind: "verification" });
  await reads(reader);
});

test("a replayed pin cannot hide an upload", async () => {
  const { reader, relays } = await library.reader();
  let old: any;
  for (const relay of relays) relay.conduct = { Pin: async (it) => it.reply((old ??= await it.honest())) };
  assert.equal((await reader.get("later")).outcome, "missing");
  await library.put("later", bytes);
  await assert.rejects(reader.get("later"), { kind: "verification" });
});

test("when every relay is full, no more than two are asked and the reader says so", async () => {
  const { reader, relays } = await library.reader();
  for (const relay of relays) relay.conduct = { Retrieve: (it) => it.refuse("Busy") };
  await assert.rejects(reader.get("ruling"), { kind: "overload" });
  assert.equal(
    relays.reduce((sum, relay) => sum + relay.count("Retrieve"), 0),
    2,
  );
});

test(
  "when every relay holds the retrieval or is gone, it is refused rather than stalled",
  { timeout: 20_000 },
  async () => {
    const { reader, relays } = await library.reader("reader", { deadlineMs: 4400 });
    for (const relay of relays) relay.conduct = { Retrieve: (it) => it.hold() };
    await assert.rejects(reader.get("ruling"), { kind: "deadline" });
    for (const relay of relays) await relay.close();
    await assert.rejects(reader.get("ruling"), { kind: "unavailable" });
  },
);

test("a write whose receipt is lost is applied once, and one that no librarian settles is said to be in doubt", async () => {
  const { reader, librarians } = await library.reader("writer");
  const loseReceipt = async (it: Exchange) => {
    await (await it.ask()).arrayBuffer();
    librarians[0].conduct = {};
    it.response.destroy();
  };
  librarians[0].conduct = { Write: loseReceipt };
  assert.equal((await reader.put("once", bytes)).existed, false);
  assert.ok(librarians[0].count("Write") + librarians[1].count("Write") > 1);

  for (const librarian of librarians) librarian.conduct = { Write: (it) => it.refuse({ Undecided: "?" }) };
  await assert.rejects(reader.put("once", bytes), { kind: "unknown-outcome" });
  for (const librarian of librarians) await librarian.close();
  await assert.rejects(reader.put("once", bytes), { kind: "unavailable" });
});

test("a librarian that falls silent once it has a long upload is not given the time that uploading it might take", async () => {
  const { reader, librarians } = await library.reader("writer");
  let waited = false;
  const fallSilent = (it: Exchange) => {
    it.response.writeHead(200).flushHeaders();
    librarians[0].conduct = { any() {} };
    // A slow link would need 8 s for it.
    setTimeout(() => (waited = !it.response.destroyed), 7000).unref();
  };
  librarians[0].conduct = { Write: fallSilent };
  await reader.put("silence", bytes);
  assert.deepEqual([librarians[0].count("Write"), waited], [1, false]);
});

test("with 6 servers down, reading and writing go on", async () => {
  const { reader } = await library.reader("writer");
  await withPaused(6, async () => {
    await reads(reader);
    await reader.put("during", bytes.subarray(9));
    assertFound(await reader.get("during"), bytes.subarray(9));
    const { sharesUp, spareFailures } = await reader.status();
    assert.deepEqual([sharesUp, spareFailures], [34, 0]);
  });
});

test("with 7 servers known to be down, a retrieval is refused", { timeout: 30_000 }, async () => {
  const { reader } = await library.reader();
  await withPaused(7, async () => {
    // Until the relays know of the outage, the sums of 33 servers still decode.
    await sleep(4000);
    for (let turn = 0; turn < 3; turn++) await assert.rejects(reader.get("ruling"), { kind: "unavailable" });
  });
});

test("a reader completes with all 40 servers up while every relay is out", async () => {
  const { reader, relays, librarians } = await library.reader();
  for (const librarian of librarians) librarian.relays = true;
  await reads(reader);
  assert.deepEqual([librarians[0].seen, librarians[1].seen], [[], []], "a librarian is the last resort");
  for (const relay of relays) await relay.close();
  await reads(reader);
  await assert.rejects(reader.put("ruling", bytes), { kind: "not-authorised" });
});

test("so does a new device, with one librarian left and 6 servers down, and with 7 it is refused", async () => {
  const { reader, relays, librarians } = await library.reader();
  librarians[1].relays = true;
  for (const gone of [...relays, librarians[0]]) await gone.close();
  await withPaused(6, () => reads(reader));
  await withPaused(7, async () => {
    await sleep(4000);
    await assert.rejects(reader.get("ruling"), { kind: "unavailable", message: /33 of 40/ });
  });
});

test("readers whom full relays turn away do not fall on the librarians", async () => {
  const { reader, relays, librarians } = await library.reader();
  for (const librarian of librarians) librarian.relays = true;
  for (const relay of relays) relay.conduct = { Retrieve: (it) => it.refuse("Busy") };
  await assert.rejects(reader.get("ruling"), { kind: "overload" });
  assert.deepEqual([librarians[0].seen, librarians[1].seen], [[], []]);
});
