/**
 * Which relay to try next, and when. No I/O happens here. The rules are those of the Rust reader, except that a page
 * cannot reach the servers: where that reader would ask them itself, this one waits for a distant relay, or refuses.
 *
 * - No one relay's word is final. When an attempt is refused or late, another begins by another relay.
 * - A late attempt keeps running. An honest relay may hold a retrieval for seconds in a burst.
 * - A relay that pinned too late once, and is needed after all, is given time for its next pin. It may only be far away.
 * - A relay that finds enough servers, where another did not, is tried at once. No number of accusers ends its attempt.
 * - Once two relays are full or at work on it, the trouble is the library's, and a third would only add to it.
 * - If the link to every relay has failed, each gets one more try. They may have been restarted in turn.
 */

import { ATTEMPT_LATE_MS, MOST_RELAYS, RELAY_SILENCE_MS, USUAL_CALL_MS } from "../limits.ts";
import { isOverload, type Reason } from "../protocol/refusal.ts";
import type { Front } from "./front.ts";
import { type Relays } from "./relays.ts";
import { now } from "./waiting.ts";

const MOST_BUSY_RELAYS = 2;

const isLinkFailure = ({ kind }: Reason) => kind === "broken" || kind === "unreachable";

/** An attempt is `overtaken` if another pinned first and carries on. Its relay may then be tried again. */
export type Phase = "pinning" | "downloading" | "working" | "overtaken" | "refused" | "done";

export type Next = { try: Front } | { giveUp: Reason } | "wait" | "check-roster";

/** How far one relay has come with the operation. */
export class Progress {
  readonly relay: Front;
  phase: Phase = "pinning";
  /** When it reached that phase. */
  since = now();
  refusal?: Reason;
  /** A relay that finds enough servers, where this one did not. */
  dissenter?: Front;

  constructor(relay: Front) {
    this.relay = relay;
  }

  /** Starting afresh within a phase does not restart its clock, or a relay could keep an attempt from being late. */
  reach(phase: Phase) {
    if (this.phase !== phase) [this.phase, this.since] = [phase, now()];
  }

  get elapsed(): number {
    return now() - this.since;
  }

  get hasPinned(): boolean {
    return this.phase === "downloading" || this.phase === "working";
  }

  get isRunning(): boolean {
    return this.phase === "pinning" || this.hasPinned;
  }

  /** Its relay turned it away as an overloaded one would. */
  get isFull(): boolean {
    return this.refusal !== undefined && isOverload(this.refusal);
  }

  get isHeard(): boolean {
    return this.relay.silence < RELAY_SILENCE_MS;
  }

  get isAtWork(): boolean {
    return this.phase === "working" && this.isHeard;
  }

  /** Whether it has gone on for as long as any phase may. */
  get isOverdue(): boolean {
    return this.phase !== "downloading" && this.elapsed >= ATTEMPT_LATE_MS;
  }

  isLate(forAPin: number): boolean {
    return this.phase === "pinning" ? this.elapsed >= forAPin : this.isOverdue || !this.isHeard;
  }
}

/** The attempts of one operation so far. */
export class Attempts {
  readonly attempts: Progress[] = [];
  /** A valid pin shows that our roster is current. So does asking the librarians. */
  knowsRoster = false;
  readonly #relays: Relays;
  readonly #turn: number;

  constructor(relays: Relays, turn: number) {
    this.#relays = relays;
    this.#turn = turn;
  }

  next(): Next {
    if (this.attempts.some(({ phase }) => phase === "done")) return "wait";
    const relays = this.#relays;
    const attempts = this.attempts.filter(({ phase, relay }) => phase !== "overtaken" && relays.isListed(relay));
    const running = attempts.filter(({ isRunning }) => isRunning);
    const pinning = running.filter(({ phase }) => phase === "pinning");
    const patience = Math.max(relays.patience, pinning.length > 1 ? 2 * USUAL_CALL_MS : 0);
    const isUntried = (relay: Front) => attempts.every((attempt) => attempt.relay !== relay);
    const dissenters = this.#dissenters();
    if (!dissenters.some(isUntried)) {
      const isInTime = (it: Progress) => !it.isLate(this.#wasOvertaken(it.relay) ? ATTEMPT_LATE_MS : patience);
      if (running.some(isInTime)) return "wait";
      const outage = this.#outage();
      if (outage) return running.some(({ relay }) => dissenters.includes(relay)) ? "wait" : { giveUp: outage };
    }

    const untried = [...dissenters, ...relays.inOrder(this.#turn)].find(isUntried);
    const busy = attempts.filter((it) => (it.isFull || it.isAtWork) && !relays.servesNothing(it.relay));
    if (untried && attempts.length < MOST_RELAYS && busy.length < MOST_BUSY_RELAYS) return { try: untried };
    // No relay will pin, and they may no longer be on the roster.
    if (!this.knowsRoster && running.every((attempt) => attempt.isLate(ATTEMPT_LATE_MS))) return "check-roster";
    if (running.length > 0) return "wait";
    const once = attempts.find((one) => attempts.every((other) => other === one || other.relay !== one.relay));
    return once && this.#haveAllLinksFailed() ? { try: once.relay } : { giveUp: this.reason() };
  }

  /** Whether an attempt that has just pinned by `relay` should leave the rest to another. */
  isOvertaken(relay: Front): boolean {
    if (this.#dissenters().includes(relay)) return false;
    return this.attempts.some((attempt) => attempt.hasPinned && !attempt.isLate(ATTEMPT_LATE_MS));
  }

  /** What to tell the caller, when every relay has refused or the deadline has come. */
  reason(): Reason {
    const [refusals, outage] = [this.#refusals(), this.#outage()];
    if (outage) return outage;
    const full = refusals.find(({ kind }) => kind === "busy" || kind === "throttled");
    if (full) return full;
    const isRetry = ({ relay, hasPinned }: Progress) =>
      !hasPinned && this.attempts.some((other) => other.relay === relay && other.refusal);
    if (this.attempts.some((attempt) => attempt.isRunning && !isRetry(attempt))) return { kind: "timed-out" };
    if (refusals.length === 0) return { kind: "unavailable", why: "the library has no relay that a page can reach" };
    // Relays that could not be reached say nothing. Of the others' words, the most common counts.
    const words = refusals.filter((refusal) => !isLinkFailure(refusal));
    // A sign-in has not run out if as many relays took it. The others' clocks are ahead.
    const votes = ({ kind }: Reason) =>
      words.filter((word) => word.kind === kind).length - (kind === "signed-out" ? 0.5 : 0);
    return words.toSorted((a, b) => votes(b) - votes(a))[0] ?? { kind: "unreachable" };
  }

  #haveAllLinksFailed(): boolean {
    return this.#refusals().length > 1 && this.#refusals().every(isLinkFailure);
  }

  #wasOvertaken(relay: Front): boolean {
    return this.attempts.some((attempt) => attempt.relay === relay && attempt.phase === "overtaken");
  }

  #dissenters(): Front[] {
    return this.attempts.flatMap(({ dissenter }) => dissenter ?? []).filter((relay) => this.#relays.isListed(relay));
  }

  /** The word of a second relay that too few servers are up. */
  #outage(): Reason | undefined {
    return this.#refusals().filter(({ kind }) => kind === "unavailable")[1];
  }

  #refusals(): Reason[] {
    return this.attempts.flatMap(({ refusal }) => refusal ?? []);
  }
}
