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
  /** Takes the masks off the replies to the next range, or after all of those off the others. */
  unmask(retrieval: number, replies: Uint8Array, isRange: boolean): Promise<void>;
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

  async unmask(number: number, replies: Uint8Array, isRange: boolean): Promise<void> {
    const { steps } = this.#retrieval(number);
    const { keys, length }: { keys: Bytes; length: number } = steps.takeReplies(replies, isRange);
    const zeros = new Uint8Array(length);
    const keystream = async (_: unknown, at: number) => {
      const key = await crypto.subtle.importKey("raw", keys.slice(16 * at, 16 * at + 16), "AES-CTR", false, [
        "encrypt",
      ]);
      return new Uint8Array(await crypto.subtle.encrypt({ name: "AES-CTR", counter: COUNTER, length: 32 }, key, zeros));
    };
    steps.unmask(await Promise.all(Array.from({ length: keys.length / 16 }, keystream)));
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
