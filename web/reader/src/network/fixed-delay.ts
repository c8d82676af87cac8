/**
 * The network half's only way to the secret half. JavaScript promises no constant time, so nothing here reacts when
 * secret work ends. It looks at moments that were fixed before the work began, and goes on at the first that finds it done.
 */

import type { Answered, Handover, Need, Order, PreparedSet } from "../handover.ts";
import type { Bytes } from "../protocol/bytes.ts";
import { now, Queue, sleep } from "./waiting.ts";

/** The least time allowed for aiming one set of queries. */
const AIMING_MS = 8;
/** The same for a set that was sealed beforehand. All 16 must be aimed while a snapshot lasts. */
const STOCKED_AIMING_MS = 100;
/** The least time allowed for opening: so much, and so much more for each 256 KiB that was fetched. */
const OPENING_MS = 6;
const OPENING_A_SLOT_MS = 4;

/** What decides a retrieval's turn. All of it is public. */
interface Asker {
  retrieval: number;
  slots: number;
  isStocked?: boolean;
}

/**
 * The least sealing goes first, and then the oldest retrieval. Two that took turns could both run out of time.
 * But the oldest one of several slots gets at least every second step.
 */
const placeOf = ({ retrieval, slots, isStocked }: Asker) =>
  slots === 1 ? {} : { rank: isStocked ? 1 : slots + retrieval / 2 ** 32, senior: retrieval };

export class FixedDelay {
  readonly #secret: Handover;
  /** One step at a time, its pause included. Otherwise one retrieval could be timed by how long it holds up another. */
  readonly #steps = new Queue();

  /** The retrievals that have sealed their sets beforehand. Their devices are slow, though a set takes no time to fetch. */
  readonly #stocked = new Set<number>();
  #aimedMs = 0;
  #aimingSince?: number;
  /** The steps that a retrieval's queries are waiting for. */
  #awaited = 0;

  constructor(secret: Handover) {
    this.#secret = secret;
  }

  /** All the time so far that retrievals have waited for their queries. It shows no more than when they left. */
  get aimingMs(): number {
    return this.#aimedMs + (this.#aimingSince === undefined ? 0 : now() - this.#aimingSince);
  }

  /** It involves no secret, but it takes its turn so that it cannot make a step that does overrun. */
  prepareAhead(need: Need): Promise<PreparedSet> {
    return this.#steps.run(() => this.#secret.prepareAhead(need));
  }

  /** Likewise, every set of a retrieval that is waiting. */
  async stock(asker: Asker, need: Need, signal: AbortSignal): Promise<void> {
    this.#stocked.add(asker.retrieval);
    const seal = async () => (signal.throwIfAborted(), this.#secret.stock(asker.retrieval, need));
    await Promise.all(Array.from({ length: asker.slots }, () => this.#whileAiming(asker, seal)));
  }

  /** One set of queries and its aim. The order is made when its turn has come, and may throw if it is no longer wanted. */
  aim(makeOrder: () => Order, asker?: Asker): Promise<PreparedSet & { set: number; aim: Bytes }> {
    return this.#whileAiming(asker, async () => {
      const [order, began] = [makeOrder(), now()];
      const prepared = await this.#secret.prepare(order);
      const allowance = allow(this.#stocked.has(order.retrieval) ? STOCKED_AIMING_MS : AIMING_MS, now() - began);
      const aim = await atFixedMoment(allowance, () => this.#secret.aim(order.retrieval, prepared.set));
      return { ...prepared, aim };
    });
  }

  #whileAiming<T>(asker: Asker | undefined, step: () => Promise<T>): Promise<T> {
    if (this.#awaited++ === 0) this.#aimingSince = now();
    return this.#steps.run(step, asker && placeOf(asker)).finally(() => {
      if (--this.#awaited === 0) [this.#aimedMs, this.#aimingSince] = [this.aimingMs, undefined];
    });
  }

  /** Has the replies opened, if there are any, and then lets the caller have the outcome. */
  finish(retrieval: number, replies?: Answered[]): Promise<void> {
    return this.#steps.run(async () => {
      try {
        if (!replies) return;
        const bytes = replies.flatMap(({ folds }) => folds).reduce((sum, { masked }) => sum + masked.length, 0);
        const began = now();
        await this.#secret.unmask(retrieval, replies);
        const allowance = allow(OPENING_MS + (OPENING_A_SLOT_MS * bytes) / (256 << 10), now() - began);
        await atFixedMoment(allowance, () => this.#secret.open(retrieval));
      } finally {
        this.#stocked.delete(retrieval);
        await this.#secret.release(retrieval);
      }
    });
  }
}

/**
 * Each secret step follows one that involves no secret. The time that one took shows how slow this device is
 * just now, so that the allowance can fit the device without ever having been fitted to a document.
 */
const allow = (least: number, measured: number) => Math.ceil(Math.max(least, measured));

/** If the work overruns, the allowance is doubled until it is enough. So no more shows than the number of doublings. */
export async function atFixedMoment<T>(allowance: number, work: () => Promise<T>): Promise<T> {
  let isDone = false;
  const pause = sleep(allowance);
  const result = work().finally(() => (isDone = true));
  result.catch(() => {});
  for (await pause; !isDone; allowance *= 2) await sleep(allowance);
  return result;
}
