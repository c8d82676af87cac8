/** The half of a reader that knows the name. It has no I/O: it makes queries on order, and opens what comes back. */

import type { Index } from "../catalog/index.ts";
import { nameKey } from "../catalog/names.ts";
import { unpack } from "../catalog/packing.ts";
import type { Answered, Handover, Need, Order, PreparedSet } from "../handover.ts";
import { type Bytes, concat, equal, randomBytes } from "../protocol/bytes.ts";
import { compress, decompress } from "../protocol/zstd.ts";
import { aimAt, columnsOf, noiseBytes, type Pads, prepare, unfold } from "../scheme/retrieval.ts";
import { narrowed, slotsOf } from "../scheme/settings.ts";
import type { Retrieved } from "../types.ts";
import { masksOf, seal, SEED_BYTES, unmask } from "./sealing.ts";
import { choose, emptyDigest, find, openSeat, type Location } from "./seat.ts";

/** A failure is a value here, so that nothing but the caller can learn of it. */
export type Opened = Retrieved | { outcome: "blocks"; blocks: Bytes[] } | { outcome: "failed"; why: string };

/** What only the reader knows of a set of queries. */
interface Secrets {
  /** For each slot that it fetches. */
  pads: Pads[];
  seeds: Bytes[];
}

/** One set of queries, for one slot of a document or for several blocks. */
interface QuerySet extends Secrets {
  order: Order & { index: Index };
  aim?: Bytes;
  locations?: Location[];
}

/** With `orText`, a name that is a long document at the pinned snapshot stands for its text, if it has one. */
interface WantedDocument {
  name: string;
  orText: boolean;
}

/** A search wants blocks, by their names in the catalog. */
type Wanted = WantedDocument | { blocks: string[] };

/** A set that has yet to be aimed. Whoever takes it out may aim it, so it is aimed once. */
type Waiting = { need: Need; prepared: PreparedSet; secrets: Secrets; queries: Bytes[] };

class Retrieval {
  stock: Waiting[] = [];
  sets: QuerySet[] = [];
  /** For each slot, the set that was answered, and each slice's shares and fold. */
  replies: { set: QuerySet; slices: { steps: number[][]; fold: Bytes }[] }[] = [];
  opened?: Opened;
  /** The caller and the network half have a channel each, so either may speak of a retrieval first. */
  setWanted!: (wanted: Wanted) => void;
  readonly wanted = new Promise<Wanted>((resolve) => (this.setWanted = resolve));
  release!: () => void;
  readonly released = new Promise<void>((resolve) => (this.release = resolve));
}

export class SecretHalf implements Handover {
  readonly #retrievals = new Map<number, Retrieval>();
  #index?: Index;
  #empty?: Bytes;
  /** It is nowhere else, not even in another tab. */
  #ahead?: Waiting;

  constructor() {
    // Code is compiled when it is first run. Otherwise the first compressed document would take longer than others.
    const sample = new Uint8Array(1 << 16).map((_, at) => ((at * at) >> 5) % 61);
    const compressed = compress(sample, 3);
    for (let round = 0; round < 8; round++) decompress(compressed, sample.length);
  }

  /** For the caller, who learns from the reply that this half has loaded. */
  ready() {}

  /** For the caller. It brings nothing if the network half gave up. */
  async want(number: number, wanted: Wanted): Promise<{ opened?: Opened; transfer: ArrayBuffer[] }> {
    const retrieval = this.#retrieval(number);
    retrieval.setWanted(wanted);
    await retrieval.released;
    this.#retrievals.delete(number);
    // The bytes are moved, since copying them would take longer for a longer document, and after the fixed moment.
    const { opened } = retrieval;
    if (opened?.outcome === "blocks") return { opened, transfer: opened.blocks.map(({ buffer }) => buffer) };
    return { opened, transfer: [opened?.outcome === "found" ? opened.bytes.buffer : new ArrayBuffer(0)] };
  }

  async prepareAhead(need: Need): Promise<PreparedSet> {
    this.#empty ??= await emptyDigest(need.scheme);
    this.#ahead = { need, ...(await makeSet(need)) };
    return this.#ahead.prepared;
  }

  async stock(number: number, need: Need): Promise<number> {
    return this.#retrieval(number).stock.push({ need, ...(await makeSet(need)) });
  }

  async prepare(order: Order): Promise<PreparedSet & { set: number }> {
    // Only queries for documents are made ahead, and a search leaves them waiting.
    const isForDocuments = order.span === "documents";
    const [index, ahead] = isForDocuments ? [order.index ?? this.#index!, this.#ahead] : [order.index!, undefined];
    if (isForDocuments) [this.#index, this.#ahead] = [index, undefined];
    const fits = ahead?.need.roster === order.roster && ahead.need.side === order.side && !order.isWaitingSetStale;
    const stocked = this.#retrieval(order.retrieval).stock.pop();
    const isStocked = stocked?.need.roster === order.roster && stocked.need.side === order.side;
    const waiting = isStocked ? await sealedTo(order.sealingKeys, stocked) : fits && ahead;
    const { prepared, secrets } = waiting || (await makeSet(order));
    this.#empty ??= await emptyDigest(order.scheme);
    const set = this.#retrieval(order.retrieval).sets.push({ order: { ...order, index }, ...secrets }) - 1;
    return { set, ...prepared };
  }

  async aim(number: number, at: number): Promise<Bytes> {
    const retrieval = this.#retrieval(number);
    const set = retrieval.sets[at];
    const [{ scheme, index, part }, wanted, { length }] = [set.order, await retrieval.wanted, set.pads];
    const keys =
      "blocks" in wanted
        ? wanted.blocks.slice(part * length, (part + 1) * length).map((name) => nameKey(name))
        : [keyOf(wanted, part, index)];
    set.locations = keys.map((key) => find(scheme, index, key, this.#empty!));
    return (set.aim = concat(set.locations.map(({ slot }, at) => aimAt(scheme, set.pads[at], slot))));
  }

  async unmask(number: number, replies: Answered[]): Promise<void> {
    const retrieval = this.#retrieval(number);
    for (const { set: at, folds } of replies) {
      const set = retrieval.sets[at];
      const masks = masksOf(set.seeds, set.order.snapshot, set.order.span, set.aim!);
      const slices = folds.map(async (fold, slice) => ({
        steps: fold.steps.map((step) => step.map(({ share }) => share)),
        fold: await unmask(set.order.scheme, masks, slice, fold),
      }));
      retrieval.replies.push({ set, slices: await Promise.all(slices) });
    }
  }

  async open(number: number): Promise<void> {
    const retrieval = this.#retrieval(number);
    retrieval.opened = await open(retrieval.replies, await retrieval.wanted);
  }

  async release(number: number): Promise<void> {
    this.#retrieval(number).release();
  }

  #retrieval(number: number): Retrieval {
    if (!this.#retrievals.has(number)) this.#retrievals.set(number, new Retrieval());
    return this.#retrievals.get(number)!;
  }
}

/**
 * Seals a stocked set's query again for each share whose key has changed since. No part of such a set has left this half,
 * so every query still goes out once, under one key.
 */
async function sealedTo(keys: Bytes[], { need, prepared, secrets, queries }: Waiting) {
  const sealed = keys.map((key, share) =>
    equal(key, need.sealingKeys[share])
      ? prepared.sealed[share]
      : seal(need.library, share, key, secrets.seeds[share], queries[share]),
  );
  return { prepared: { ...prepared, sealed: await Promise.all(sealed) }, secrets };
}

async function makeSet({ library, scheme, sealingKeys, span, side }: Need) {
  const bundle = Array.from({ length: slotsOf(span) }, () =>
    prepare(scheme, side, randomBytes(noiseBytes(scheme, side))),
  );
  const queries = sealingKeys.map((_, share) => concat(bundle.map(({ queries }) => queries[share])));
  const pads = bundle.map(({ pads }) => pads);
  const seeds = queries.map(() => randomBytes(SEED_BYTES));
  const sealed = queries.map((query, share) => seal(library, share, sealingKeys[share], seeds[share], query));
  return { prepared: { id: randomBytes(16), sealed: await Promise.all(sealed) }, secrets: { pads, seeds }, queries };
}

/** The same work whether or not the text is wanted. */
function keyOf({ name, orText }: WantedDocument, part: number, index: Index): Bytes {
  const text = nameKey(orText ? `${name}.txt` : name, part);
  return choose(index, text, nameKey(name, 1), nameKey(name, part));
}

async function open(replies: Retrieval["replies"], wanted: Wanted): Promise<Opened> {
  const { scheme, span, snapshot } = replies[0].set.order;
  const narrow = narrowed(scheme, span);
  // The empty slots past the document's end count too, or damage aimed at one would find out where that is.
  const seats = await Promise.allSettled(
    replies.flatMap(({ set, slices }) =>
      set.locations!.map(async (location, position) => {
        const seat = location.slot % scheme.seats;
        const lanes = slices.map(({ steps, fold }) =>
          unfold(narrow, steps, columnsOf(scheme, narrow, position, fold), seat),
        );
        return openSeat(scheme, location, lanes, narrow);
      }),
    ),
  );
  const slots = seats.flatMap((seat) => (seat.status === "fulfilled" ? [seat.value] : []));
  if (slots.length < seats.length) {
    return { outcome: "failed", why: "the answers do not add up to the document; a server or relay is at fault" };
  }
  if ("blocks" in wanted) return { outcome: "blocks", blocks: slots.map((slot) => slot ?? new Uint8Array()) };
  if (!slots[0]) return { outcome: "missing", snapshot: snapshot.number };
  const isText = !equal(replies[0].set.locations![0].name, nameKey(wanted.name));
  try {
    const unpacked = unpack(
      scheme.slotBytes,
      slots.map((slot) => slot ?? new Uint8Array()),
    );
    return "parts" in unpacked
      ? { outcome: "long", snapshot: snapshot.number, parts: unpacked.parts }
      : { outcome: "found", snapshot: snapshot.number, bytes: unpacked, isText };
  } catch {
    return { outcome: "failed", why: "the document does not expand to its declared length; its uploader is at fault" };
  }
}
