// Holds this reader to docs/vectors/forks.json, as the Rust reader is held.

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { Commit, Contents, type Manifest, openChain, type Term, Terms } from "../src/catalog/manifest.ts";
import type { Front } from "../src/network/front.ts";
import { Source } from "../src/network/history.ts";
import { Mirror } from "../src/network/mirror.ts";
import { holds, NewestHead, sightingOf } from "../src/network/newest.ts";
import { MemoryStore } from "../src/network/store.ts";
import { FolderStore } from "../src/node/folder.ts";
import { type Bytes, concat, hex, sha256 } from "../src/protocol/bytes.ts";
import { GetBlob, GetOutline, isSame, type SnapshotId } from "../src/protocol/messages.ts";
import { encode, Input } from "../src/protocol/postcard.ts";
import { refused } from "../src/protocol/refusal.ts";
import { compress, loadZstd } from "../src/protocol/zstd.ts";

interface Step {
  process: number;
  part: "index" | "listing";
  pin: string;
  withheld?: boolean;
  head_lost?: boolean;
  outcome: string;
}

await loadZstd();
const FORMAT = Uint8Array.of(3);
const cases: { name: string; checkpoint: number; terms?: boolean; steps: Step[] }[] = JSON.parse(
  readFileSync("../../docs/vectors/forks.json", "utf8"),
);

/** The snapshots of both histories by their names in the cases, and a relay that serves them. */
async function historiesWith(checkpointAt: number, hasTerms = false) {
  const snapshots = new Map<string, SnapshotId>();
  const files = new Map<string, Bytes>();
  const keep = async (plain: Bytes) => {
    const digest = await sha256(plain);
    files.set(hex(digest), plain);
    return digest;
  };
  const checkpointOf = async ({ number, manifest }: SnapshotId) => {
    const section = await keep(concat([FORMAT, Uint8Array.of(number, 0, 0, 0, 0, 0, 0, 0), manifest]));
    const contents = { index: [section], listing: [section], summary: [], slots: [] };
    return { number, contents: await keep(encode(Contents, contents)) };
  };
  for (const names of ["1 2 3 4 5 6", "1 2 3 4b 5b 6b"]) {
    let id: SnapshotId = { number: 0, manifest: new Uint8Array(32) };
    let checkpoint = await checkpointOf(id);
    const terms: Term[] = [];
    for (const name of names.split(" ")) {
      if (id.number === checkpointAt) checkpoint = await checkpointOf(id);
      const commit = encode(Commit, {
        ...{ number: id.number + 1, parent: id.manifest, roster: 0, checkpoint, stripeCount: 0, blockStripeCount: 0 },
        ...{ names: [], details: [], vacated: [], stripes: [], writes: [], textIndex: undefined },
        archive: { ageMs: 0, page: undefined, purged: [], splices: [] },
        attempt: { author: Number(name.endsWith("b")), count: 0 },
        earlierCheckpoints: { first: 0, second: 0, third: 0 },
      });
      if (["1", "6", "4b"].includes(name)) terms.push({ first: id.number + 1, author: terms.length });
      const manifest = concat([FORMAT, commit, ...(hasTerms ? [encode(Terms, terms)] : [])]);
      id = { number: id.number + 1, manifest: await keep(manifest) };
      snapshots.set(name, id);
    }
  }

  const page = (digest: Bytes, count: number): Bytes[] => {
    const manifest = files.get(hex(digest))!;
    return count === 0 ? [] : [manifest, ...page(Commit.read(new Input(manifest.subarray(1))).parent, count - 1)];
  };
  const call = async (request: unknown, asked: any) => {
    if (request === GetBlob) return compress(files.get(hex(asked.digest))!, 1);
    if (request === GetOutline) return { manifest: files.get(hex(asked.manifest)) };
    return page(asked.newest.manifest, asked.newest.number - asked.above);
  };
  return { snapshots, relay: { call, wasQuietSince: () => false } as unknown as Front };
}

const withholding = { call: () => Promise.reject(refused("missing")) } as unknown as Front;

const headOf = (id: SnapshotId) => ({ id, roster: 0, signer: new Uint8Array(32), signature: new Uint8Array(64) });

function startProcess(store: FolderStore) {
  const newest = new NewestHead(store);
  const mirrorOf = (name: Step["part"]) => new Mirror({ name, begin() {}, apply() {} }, store, newest, () => {});
  return { newest, index: mirrorOf("index"), listing: mirrorOf("listing") };
}

test("a stored catalog in another version's format is downloaded anew, once", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "lanternfold-forks-"));
  t.after(() => rmSync(folder, { recursive: true }));
  const [store, { snapshots, relay }] = [new FolderStore(folder), await historiesWith(2)];
  const [{ copy }, section] = [startProcess(store).listing, new Uint8Array(41).fill(FORMAT[0] - 1, 0, 1)];
  copy.keepBlob(await sha256(section), compress(section, 1));
  copy.keepCheckpoint([await sha256(section)]);
  await copy.flush();

  for (const from of [relay, withholding]) {
    const { listing } = startProcess(store);
    await listing.load();
    await listing.advance(new Source([from], { received: 0 }, false, t.signal), snapshots.get("6")!, 60_000);
    assert.equal(listing.id!.number, 6);
    await listing.copy.flush();
  }
});

for (const { name, checkpoint, terms, steps } of cases) {
  test(name, async (t) => {
    const folder = mkdtempSync(join(tmpdir(), "lanternfold-forks-"));
    t.after(() => rmSync(folder, { recursive: true }));
    const store = new FolderStore(folder);
    const { snapshots, relay } = await historiesWith(checkpoint, terms);
    const processes: ReturnType<typeof startProcess>[] = [];
    const outcomes = [];
    for (const step of steps) {
      if (step.head_lost) for (const key of await store.keys("head.")) await store.delete(key);
      const { newest, [step.part]: mirror } = (processes[step.process] ??= startProcess(store));
      const pinned = headOf(snapshots.get(step.pin)!);
      const source = new Source([step.withheld ? withholding : relay], { received: 0 }, false, t.signal);
      try {
        await mirror.load();
        await mirror.advance(source, (await newest.raise(pinned)).id, 60_000);
        outcomes.push([...snapshots].find(([, id]) => isSame(id, mirror.id!))![0]);
      } catch (error: any) {
        outcomes.push(error.kind === "verification" || error.reason?.kind === "fork" ? "fork" : "refused");
      }
      await mirror.copy.flush();
    }
    assert.deepEqual(
      outcomes,
      steps.map(({ outcome }) => outcome),
    );
  });
}

test("news cannot lead one tab past a snapshot that another tab has seen, by another history", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "lanternfold-forks-"));
  t.after(() => rmSync(folder, { recursive: true }));
  const store = new FolderStore(folder);
  const { snapshots, relay } = await historiesWith(0);
  const source = new Source([relay], { received: 0 }, false, t.signal);
  const tabAt = async (name: string) => {
    const { newest, index } = startProcess(store);
    await index.load();
    await index.advance(source, (await newest.raise(headOf(snapshots.get(name)!))).id, 60_000);
    await index.copy.flush();
    return index;
  };
  const following = await tabAt("3");
  await tabAt("4");
  const news = await source.manifests(snapshots.get("5b")!, 3);
  await assert.rejects(following.follow(news), { reason: { kind: "fork", number: 4 } });
});

function emptyStore(t: TestContext) {
  const folder = mkdtempSync(join(tmpdir(), "lanternfold-forks-"));
  t.after(() => rmSync(folder, { recursive: true }));
  return new FolderStore(folder);
}

/** As much of a manifest as tells its terms: each one's first snapshot, its author, and how long that has been idle. */
const listing = (number: number, ...terms: [number, number, number?][]) =>
  ({ number, terms: terms.map(([first, author, idle = 0]) => ({ first, author, idle })) }) as Manifest;

test("no flipped bit in the note of a term makes a fork of an honest history, and the note is made anew", async (t) => {
  const [store, author] = [emptyStore(t), 0xdeadbeef];
  await new NewestHead(store).followTerms(listing(2, [1, author]));
  const sound = (await store.get("term"))!;
  for (let bit = 0; bit < 8 * sound.length; bit++) {
    await store.put(
      "term",
      sound.map((byte, at) => (at === bit >> 3 ? byte ^ (1 << (bit & 7)) : byte)),
    );
    await new NewestHead(store).followTerms(listing(4, [1, author], [3, 7]));
    await assert.rejects(new NewestHead(store).followTerms(listing(5, [4, 8])), {
      reason: { kind: "fork", number: 4 },
    });
  }
});

for (const means of ["terms", "hashes"]) {
  test(`a fork that was found by ${means} is still reported once its terms have left the list`, async (t) => {
    const { snapshots } = await historiesWith(0);
    const rival = { ...listing(5, [1, 1], [4, 2]), id: snapshots.get("5b")!, parentId: snapshots.get("4b")! };
    const [store, tab] = [emptyStore(t), new NewestHead(new MemoryStore())];
    for (const open of [() => new NewestHead(store), () => tab]) {
      await open().raise(headOf(snapshots.get("4")!));
      await open().followTerms(listing(4, [1, 1]));
      await open().raise(headOf(rival.id));
      const fork = { reason: { kind: "fork", number: 4 } };
      await assert.rejects(means === "terms" ? open().followTerms(rival) : open().checkHistory([rival], "index"), fork);
      await assert.rejects(open().followTerms(listing(90, [50, 3])), fork);

      // The disks with what was lost come back.
      await open().followTerms(listing(6, [1, 1], [6, 4]));
      await open().followTerms(listing(90, [50, 5]));
    }
  });
}

test("a fork is found that a librarian begins without having been started again, and a lost write is not held", async (t) => {
  const [store, fork] = [emptyStore(t), { reason: { kind: "fork", number: 3 } }];
  const [backup, lost] = [listing(2, [1, 1, 1], [2, 2, 0]), listing(3, [1, 1, 0], [2, 2, 1])];
  const [rival, later] = [listing(6, [1, 1, 5], [2, 2, 0]), listing(6, [1, 1, 3], [2, 2, 0])];
  const held = [rival, later].flatMap((newest) => [backup, lost].map((it) => holds(newest, sightingOf(it)!)));
  assert.deepEqual(held, [true, false, true, true]);
  await new NewestHead(store).followTerms(lost);
  await assert.rejects(new NewestHead(store).followTerms(rival), fork);
  // Its author has left the list.
  await assert.rejects(new NewestHead(store).followTerms(listing(90, [2, 2, 0])), fork);
  await new NewestHead(store).followTerms(later);
});

test("how long each author has been idle follows the terms, and has one encoding", async () => {
  const { snapshots, relay } = await historiesWith(0);
  const bare = (await relay.call(GetOutline, snapshots.get("2")!, AbortSignal.timeout(60_000))).manifest;
  const idlesOf = async (...counts: number[]) => {
    const bytes = concat([bare, Uint8Array.of(2, 1, 7, 2, 8, ...counts)]);
    const [{ terms }] = await openChain({ number: 2, manifest: await sha256(bytes) }, [bytes]);
    return terms.map(({ idle }) => idle);
  };
  assert.deepEqual([...(await idlesOf()), ...(await idlesOf(2, 0xac, 2, 0))], [0, 0, 300, 0]);
  for (const counts of [[0], [1, 1], [2, 0, 0], [3, 1, 1, 1], [2, 1, 1, 1]]) await assert.rejects(idlesOf(...counts));
});

test("a note from before they had authors still counts", async (t) => {
  const store = emptyStore(t);
  await store.put("term", Uint8Array.of(2, 1, 1, 2, 1, 1));
  const fork = { reason: { kind: "fork", number: 2 } };
  await assert.rejects(new NewestHead(store).followTerms(listing(3, [1, 1, 2], [2, 2])), fork);
  await new NewestHead(store).followTerms(listing(3, [1, 1, 1], [3, 2]));
});

test("the note of a term outlasts a power cut", async (t) => {
  const [store, afterTheCut] = [emptyStore(t), emptyStore(t)];
  store.put = async (key, bytes, isDurable) => (isDurable ? afterTheCut.put(key, bytes) : undefined);
  await new NewestHead(store).followTerms(listing(2, [1, 1]));
  const fork = { reason: { kind: "fork", number: 2 } };
  await assert.rejects(new NewestHead(afterTheCut).followTerms(listing(3, [1, 1, 2], [2, 2])), fork);
});
