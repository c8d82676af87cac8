/**
 * The half of a reader that knows the name. It has no I/O: it aims queries on order, and opens what comes back.
 *
 *     caller ── a number, and the name ──────────────────────────▶ secret half ──▶ caller: the document
 *     caller ── the number, and how many slots ──▶ network half ── Handover ──▶ secret half
 */

import type { Bytes } from "./bytes.ts";
import type { ErrorKind } from "./error.ts";
import { wasm } from "./module.ts";
import { now } from "./network/waiting.ts";
import type { Hint, Retrieved, Round, Slots, TextIndex } from "./types.ts";

/** The secret half, as the network half calls it. Only `aim` and `open` touch the name or a decoded byte. */
export interface Handover {
  /** Takes the next order, and returns how many milliseconds it takes this device to look any name up. */
  takeOrder(retrieval: number, order: Bytes): Promise<number>;
  /** Points the order's queries at the wanted slot. */
  aim(retrieval: number): Promise<Uint8Array>;
  /** Takes the masks off the replies to the next ranges, and after the last of those off the `others`. Returns the time of each. */
  unmask(retrieval: number, ranges: Uint8Array[], others?: Uint8Array): Promise<number[]>;
  /** Decodes, verifies and expands. It succeeds whatever it finds. */
  open(retrieval: number): Promise<void>;
  /** Gives the caller what was opened, if anything was, and forgets the retrieval. */
  release(retrieval: number): Promise<void>;
}

/** A failure is a value here, so that nothing but the caller can learn of it. */
export type Opened =
  | Retrieved
  | { outcome: "blocks"; blocks: Bytes[] }
  | { outcome: "hints"; hints: Pick<Hint, "exists" | "parts">[] }
  | { outcome: "failed"; kind: ErrorKind; why: string };

export type Wanted =
  | { name: string; slots: Slots; orText: boolean; hint?: Hint["parts"]; collection?: string | null }
  | { names: string[]; collections: (string | null)[] }
  | (Pick<TextIndex, "generations"> & { round: Round; numbers: [number, number][] });

/** Encrypts with AES-128-CTR. */
export type Cipher = (key: Bytes, counter: Bytes, plain: Bytes) => Uint8Array | Promise<Uint8Array>;

const webCipher: Cipher = async (raw, counter, plain) => {
  const key = await crypto.subtle.importKey("raw", raw, "AES-CTR", false, ["encrypt"]);
  return new Uint8Array(await crypto.subtle.encrypt({ name: "AES-CTR", counter, length: 32 }, key, plain));
};

/** Where a keystream's counter starts. */
const COUNTER = Uint8Array.from({ length: 16 }, (_, at) => (at === 15 ? 2 : 0));

class Retrieval {
  readonly steps = new wasm.Retrieval();
  opened?: Opened;
  /** The caller and the network half have a channel each, so either may speak of a retrieval first. */
  setWish!: (wish: wasm.Wish) => void;
  readonly wish = new Promise<wasm.Wish>((resolve) => (this.setWish = resolve));
  release!: () => void;
  readonly released = new Promise<void>((resolve) => (this.release = resolve));
}

export class SecretHalf implements Handover {
  readonly #half = new wasm.SecretHalf();
  readonly #retrievals = new Map<number, Retrieval>();
  readonly #cipherOfRanges: Cipher;

  /** The pause for opening is as long as the unmasking. That of ranges has room for a quicker cipher, and one slot's has not. */
  constructor(cipherOfRanges = webCipher) {
    this.#cipherOfRanges = cipherOfRanges;
  }

  /** For the caller, who learns from the reply that this half has loaded. */
  ready() {}

  /** For the caller, who has checked what is `wanted`. It brings nothing if the network half gave up. */
  async want(number: number, wanted: Wanted): Promise<{ opened?: Opened; transfer: ArrayBuffer[] }> {
    const retrieval = this.#retrieval(number);
    const wish = wishFor(wanted);
    retrieval.setWish(wish);
    await retrieval.released;
    this.#retrievals.delete(number);
    for (const used of [wish, retrieval.steps]) used.free();
    // The bytes are moved, since copying them would take longer for a longer document, and after the fixed moment.
    const { opened } = retrieval;
    if (opened?.outcome === "blocks") return { opened, transfer: opened.blocks.map(({ buffer }) => buffer) };
    return { opened, transfer: [opened?.outcome === "found" ? opened.bytes.buffer : new ArrayBuffer(0)] };
  }

  async takeOrder(number: number, order: Bytes): Promise<number> {
    const { steps } = this.#retrieval(number);
    this.#half.takeOrder(steps, order);
    const began = now();
    steps.rehearse();
    return now() - began;
  }

  async aim(number: number): Promise<Uint8Array> {
    const { steps, wish } = this.#retrieval(number);
    return steps.aim(await wish);
  }

  async unmask(number: number, ranges: Uint8Array[], others?: Uint8Array): Promise<number[]> {
    const { steps } = this.#retrieval(number);
    const unmaskOne = async (replies: Uint8Array, isRange: boolean) => {
      const began = now();
      const { keys, length }: { keys: Bytes; length: number } = steps.takeReplies(replies, isRange);
      const [zeros, cipher] = [new Uint8Array(length), isRange ? this.#cipherOfRanges : webCipher];
      const keystream = async (_: unknown, at: number) => cipher(keys.slice(16 * at, 16 * at + 16), COUNTER, zeros);
      steps.unmask(await Promise.all(Array.from({ length: keys.length / 16 }, keystream)));
      return now() - began;
    };
    const times = [];
    for (const range of ranges) times.push(await unmaskOne(range, true));
    if (others) times.push(await unmaskOne(others, false));
    return times;
  }

  async open(number: number): Promise<void> {
    const retrieval = this.#retrieval(number);
    retrieval.opened = retrieval.steps.open(await retrieval.wish);
  }

  async release(number: number): Promise<void> {
    this.#retrieval(number).release();
  }

  #retrieval(number: number): Retrieval {
    if (!this.#retrievals.has(number)) this.#retrievals.set(number, new Retrieval());
    return this.#retrievals.get(number)!;
  }
}

function wishFor(wanted: Wanted): wasm.Wish {
  if ("names" in wanted) return wasm.Wish.results(wanted.names).within(wanted.collections);
  if (!("name" in wanted)) return wasm.Wish.blocks(wanted);
  const { name, slots, orText, hint, collection = null } = wanted;
  const wish = hint ? wasm.Wish.hinted(name, ...hint, orText) : wasm.Wish.document(name, slots, orText);
  return wish.within([collection]);
}
