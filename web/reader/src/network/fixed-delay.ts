/**
 * The network half's only way to the secret half. An engine promises no constant time, so nothing here reacts when secret
 * work ends. It looks at moments that were fixed before the work began, and goes on at the first that finds it done.
 *
 * Each secret step follows one that involves no secret. The time that one took shows how slow this device is just now,
 * so that the allowance can fit the device without ever having been fitted to a document.
 */

import type { Bytes } from "../bytes.ts";
import type { Handover } from "../secret.ts";
import { now, sleep } from "./waiting.ts";

/** The least time allowed for aiming one set of queries. It takes up to four look-ups, and gets the time of six. */
const AIMING_MS = 8;
const LOOK_UPS_ALLOWED = 6;
/** The least time allowed for opening: so much, and so much more for each 256 KiB that was fetched. */
const OPENING_MS = 6;
const OPENING_A_SLOT_MS = 4;
/** No device takes longer to look a name up, or to unmask one set of replies. One that seems to was paused meanwhile. */
const LONGEST_LOOK_UP_MS = 150;
const LONGEST_UNMASKING_MS = 900;
/** A busy device waits long for each message between the halves, and other retrievals wait for each step. */
const RANGES_IN_A_STEP = 64;

export class FixedDelay {
  readonly #secret: Handover;
  /** The replies to each long retrieval's ranges. None is touched before the last has come. */
  readonly #spools = new Map<number, Uint8Array[]>();
  #lastStep: Promise<unknown> = Promise.resolve();

  constructor(secret: Handover) {
    this.#secret = secret;
  }

  /** The aim for one order. */
  aim(retrieval: number, order: Bytes): Promise<Uint8Array> {
    return this.#inTurn(async () => {
      const lookUp = Math.min(await this.#secret.takeOrder(retrieval, order), LONGEST_LOOK_UP_MS);
      return atFixedMoment(Math.max(AIMING_MS, LOOK_UPS_ALLOWED * lookUp), () => this.#secret.aim(retrieval));
    });
  }

  spool(retrieval: number, range: number, replies: Uint8Array) {
    if (!this.#spools.has(retrieval)) this.#spools.set(retrieval, []);
    this.#spools.get(retrieval)![range] = replies;
  }

  /** Has the replies opened, if there are any, and then lets the caller have the outcome. */
  async finish(retrieval: number, replies?: Uint8Array): Promise<void> {
    const ranges = this.#spools.get(retrieval) ?? [];
    this.#spools.delete(retrieval);
    const release = () => this.#secret.release(retrieval);
    if (!replies) return this.#inTurn(release);
    const bytes = ranges.reduce((sum, range) => sum + range.length, replies.length);
    const least = OPENING_MS + (OPENING_A_SLOT_MS * bytes) / (256 << 10);
    let took = 0;
    try {
      while (ranges.length > RANGES_IN_A_STEP) {
        took += await this.#inTurn(() => this.#unmask(retrieval, ranges.splice(0, RANGES_IN_A_STEP)));
      }
    } catch (error) {
      await this.#inTurn(release);
      throw error;
    }
    return this.#inTurn(async () => {
      try {
        took += await this.#unmask(retrieval, ranges.splice(0), replies);
        await atFixedMoment(Math.max(least, took), () => this.#secret.open(retrieval));
      } finally {
        await release();
      }
    });
  }

  /** Returns how long that took the device. */
  async #unmask(retrieval: number, ranges: Uint8Array[], others?: Uint8Array): Promise<number> {
    const began = now();
    const times = await this.#secret.unmask(retrieval, ranges, others);
    const unpaused = times.reduce((sum, time) => sum + Math.min(time, LONGEST_UNMASKING_MS), 0);
    return Math.min(now() - began, Math.max(unpaused, LONGEST_UNMASKING_MS));
  }

  /** One step at a time, its pause included. Otherwise one retrieval could be timed by how long it holds up another. */
  #inTurn<T>(step: () => Promise<T>): Promise<T> {
    const done = this.#lastStep.then(step);
    this.#lastStep = done.catch(() => {});
    return done;
  }
}

/** If the work overruns, the allowance is doubled until it is enough. So no more shows than the number of doublings. */
async function atFixedMoment<T>(least: number, work: () => Promise<T>): Promise<T> {
  let [isDone, allowance] = [false, Math.ceil(least)];
  const pause = sleep(allowance);
  const result = work().finally(() => (isDone = true));
  result.catch(() => {});
  for (await pause; !isDone; allowance *= 2) await sleep(allowance);
  return result;
}
