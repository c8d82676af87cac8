/** Runs the attempts that plan.ts calls for, side by side, until one succeeds or the deadline passes. */

import {
  ATTEMPT_LATE_MS,
  CONNECT_LIMIT_MS,
  LONGEST_DOWNLOAD_MS,
  LONGEST_OVERRUN_MS,
  OUTAGE_CHECK_LIMIT_MS,
  ROSTER_LIMIT_MS,
} from "../limits.ts";
import { GetStatus } from "../protocol/messages.ts";
import { errorOf, type Reason, reasonOf } from "../protocol/refusal.ts";
import type { Front } from "./front.ts";
import { Line } from "./line.ts";
import { type Lookout, untilOutage } from "./outage.ts";
import { Attempts, type Phase, Progress } from "./plan.ts";
import type { Relays } from "./relays.ts";
import { now, scoped, sleep, unlessRefused, within } from "./waiting.ts";

/** A slower download counts as stalled. */
const SLOWEST_BYTES_PER_MS = 16;
/** How often the plan is consulted while a pin is out, and otherwise. */
const [PIN_TICK_MS, TICK_MS] = [10, 50];
const USUAL_AIMING_MS = 500;
/** A relay is told the time that is left in multiples of this. */
const TIME_LEFT_STEP_MS = 200;

/** Thrown by an attempt's steps to start again by the same relay, with a new pin and new randomness. */
export class Afresh extends Error {}
class Overtaken extends Error {}

/** What the operations of one reader have in common. */
export interface Context extends Lookout {
  deadlineMs: number;
  /** Asks for a newer roster from nodes other than the relays. */
  checkRoster(): Promise<void>;
  /** A clock that runs while the device makes queries. */
  aimingMs(): number;
}

/** One relay's try at the operation, and its way to tell the plan how far it has come. */
export class Attempt extends Progress {
  /** Aborted when the operation is over. */
  readonly signal: AbortSignal;
  /** When a slot of a long retrieval last came. */
  progressedAt = -Infinity;
  /** Since when its next fold has been awaited. Unlike `since`, it is not moved on while the line is full. */
  awaitedSince = now();
  /** The bytes of the folds that it has asked for. */
  dueBytes = 0;
  /** Whether nothing has been tried before, by this relay or another. */
  isFirst: boolean;
  /**
   * How much longer the reader would wait when the attempt began, roughly. A later reading of the clock would tell the
   * relay how long the device took over a reply, even if that was during a quiet.
   */
  readonly timeLeftMs: number;
  readonly #plan: Attempts;

  constructor(relay: Front, plan: Attempts, deadline: number, signal: AbortSignal) {
    super(relay);
    this.isFirst = plan.attempts.length === 0;
    this.#plan = plan;
    const left = Math.max(0, Math.min(deadline - now(), 0xffff));
    this.timeLeftMs = Math.floor(left / TIME_LEFT_STEP_MS) * TIME_LEFT_STEP_MS;
    this.signal = signal;
  }

  override reach(phase: Phase) {
    if (this.phase !== phase) this.awaitedSince = now();
    super.reach(phase);
  }

  /** Whether a relay has found enough servers during this operation. It need not say so again for each accuser. */
  get isDisputed(): boolean {
    return this.#plan.attempts.some(({ dissenter }) => dissenter);
  }

  /** Whether no other attempt has pinned and is still running. */
  get isAlone(): boolean {
    return this.#plan.attempts.every((attempt) => attempt === this || !attempt.hasPinned);
  }

  /** The first attempt to pin carries the operation, and the others stand back unless it is late or they have dissented. */
  notePinned() {
    this.#plan.knowsRoster = true;
    if (this.phase === "pinning" && this.#plan.isOvertaken(this.relay)) throw new Overtaken();
    this.reach("working");
  }
}

type Steps<T> = (attempt: Attempt) => Promise<T>;

/** Throws a `ReaderError` if no relay brings the operation to an end. */
export async function withFailover<T>(context: Context, turn: number, steps: Steps<T>): Promise<T> {
  await context.membership.askGivenRelays();
  try {
    return await untilOneSucceeds(context, turn, steps);
  } catch (error) {
    context.membership.noteFailure();
    throw error;
  }
}

function untilOneSucceeds<T>(context: Context, turn: number, steps: Steps<T>): Promise<T> {
  const { relays, membership, deadlineMs } = context;
  const [plan, receivedBefore] = [new Attempts(relays, turn), membership.traffic.received];
  const started = now();
  let began = started;
  const attempts = plan.attempts as Attempt[];
  const running = new Map<Attempt, Promise<{ value: T } | undefined>>();
  const isAny = (phase: string) => attempts.some((attempt) => attempt.phase === phase);
  let downloading = 0;
  const line = new Line(membership.traffic);

  /** So much of the time that has passed counts against neither the deadline nor a relay. */
  const excuse = (ms: number) => {
    began += ms;
    for (const attempt of attempts) {
      attempt.since = Math.min(attempt.since + ms, now());
      attempt.awaitedSince = Math.min(attempt.awaitedSince + ms, now());
    }
  };
  // A slow device takes seconds to seal the queries of a long retrieval. A quick one's few milliseconds are not counted.
  let [aimedBefore, excusedAiming] = [context.aimingMs() + USUAL_AIMING_MS, 0];
  const excuseAiming = () => {
    const due = Math.max(0, Math.min(context.aimingMs() - aimedBefore, LONGEST_OVERRUN_MS));
    excuse(due - excusedAiming);
    excusedAiming = due;
  };

  const deadline = () => {
    // A download puts the deadline off by no more than the slowest link would have needed for the bytes that came.
    // No other relay is asked while they come at that pace, so half of the deadline is kept for one.
    const earned = (membership.traffic.received - receivedBefore) / SLOWEST_BYTES_PER_MS - deadlineMs / 2;
    const due = began + deadlineMs + Math.max(0, Math.min(downloading, earned, LONGEST_DOWNLOAD_MS));
    const progressed = Math.max(...attempts.map(({ progressedAt }) => progressedAt));
    return Math.min(Math.max(due + line.delayMs, progressed + ATTEMPT_LATE_MS), due + LONGEST_OVERRUN_MS);
  };

  // An attempt that only the line keeps from being late may be sending filler. One that another has contradicted may be about to.
  const mayHideAnOutage = () => {
    const isContradicted = attempts.some(({ refusal }) => refusal?.kind === "unavailable");
    const isExcused = ({ awaitedSince }: Attempt) => line.hasBeenFilled && now() - awaitedSince >= ATTEMPT_LATE_MS;
    return attempts.some((attempt) => attempt.phase === "working" && (isContradicted || isExcused(attempt)));
  };
  const inUse = () => attempts.filter(({ isRunning }) => isRunning).map(({ relay }) => relay);

  return scoped(undefined, Infinity, async (signal) => {
    let checking: Promise<undefined> | undefined;
    let [watching, outage]: [Promise<unknown>?, Reason?] = [];
    try {
      for (; now() < deadline(); excuseAiming()) {
        if (membership.quiet.until > now()) {
          // Nothing can be sent meanwhile.
          const from = now();
          const outcome = await within(membership.quiet.until - from, Promise.race(running.values()));
          if (outcome) return outcome.value;
          excuse(now() - from);
          continue;
        }
        if (outage && now() - started >= deadlineMs) throw errorOf(outage);
        if (now() - started >= ATTEMPT_LATE_MS && mayHideAnOutage()) {
          watching ??= untilOutage(context, inUse, signal).then((found) => (outage = found));
        }
        const next = plan.next();
        if (typeof next === "object" && "giveUp" in next) throw errorOf(next.giveUp);
        if (typeof next === "object") {
          const attempt = new Attempt(next.try, plan, deadline(), signal);
          const outcome = persist(context, attempt, steps);
          attempts.push(attempt);
          running.set(attempt, outcome);
          outcome.then((settled) => settled || running.delete(attempt)).catch(() => {});
          continue;
        }
        if (next === "check-roster") checking ??= context.checkRoster().then(() => void (plan.knowsRoster = true));
        const awaited = [...running.values(), ...(checking && !plan.knowsRoster ? [checking] : [])];
        const [from, tick] = [now(), isAny("pinning") ? PIN_TICK_MS : TICK_MS];
        const outcome = await within(Math.min(tick, deadline() - from), Promise.race(awaited));
        if (outcome) return outcome.value;
        if (isAny("downloading")) downloading += now() - from;
        // A second try would only share a line that is full, so that time counts against no relay.
        const filled = line.look(Math.max(0, ...attempts.map((it) => (it.phase === "working" ? it.dueBytes : 0))));
        for (const attempt of attempts) attempt.since = Math.min(attempt.since + filled, now());
      }
      throw errorOf(plan.reason());
    } finally {
      for (const loser of attempts.filter(({ isRunning }) => isRunning)) {
        if (!loser.isHeard) relays.noteFault(loser.relay);
        else if (loser.isOverdue) (relays.noteWait(loser.relay, loser.elapsed), relays.noteUnserved(loser.relay));
      }
    }
  });
}

/** Takes the steps, and again while that is worth it. It brings nothing if another relay might do better. */
async function persist<T>(context: Context, attempt: Attempt, steps: Steps<T>): Promise<{ value: T } | undefined> {
  const [{ relays, membership }, { relay, signal }, began] = [context, attempt, now()];
  const learnsSuccessors = async ({ version }: { version: number }) => {
    if (membership.roster.version === version) await membership.learnFrom(relay, ROSTER_LIMIT_MS, signal);
    return membership.roster.version > version;
  };
  let refusal: Reason | undefined;
  for (let tries = 0; !refusal; tries++) {
    const [started, { roster }] = [now(), membership];
    try {
      const value = await steps(attempt);
      attempt.reach("done");
      return { value };
    } catch (error) {
      attempt.isFirst = false;
      if (signal.aborted) return undefined;
      if (error instanceof Overtaken) return void attempt.reach("overtaken");
      const reason = error instanceof Afresh ? undefined : reasonOf(error);
      // History has no such refusals. They would start the attempt afresh, which during a download is never late.
      const isOutdated = reason?.kind === "expired" || reason?.kind === "unknown-key";
      if (!reason || (isOutdated && attempt.phase !== "downloading")) {
        // While servers restart, honest relays say this too. With no other to leave it to, it is tried while there is time.
        const hasTimeForAnother = now() - started < began + attempt.timeLeftMs - now();
        const goesOn = reason?.kind === "unknown-key" && attempt.isAlone && hasTimeForAnother;
        if (tries > 0 && attempt.elapsed > ATTEMPT_LATE_MS && !goesOn) refusal = reason ?? { kind: "broken" };
        else await sleep(10 * tries);
      } else if (reason.kind === "throttled" && tries < 4) {
        await sleep(150);
      } else if (reason.kind === "missing" && tries === 0) {
        // The servers may have removed a checkpoint while it was being fetched.
      } else if (reason.kind === "broken" && tries === 0 && now() - started < 100 && attempt.phase === "pinning") {
        // A connection that was kept open may have been closed at the other end just as it was used.
      } else if (reason.kind !== "retired" || !(await learnsSuccessors(roster))) {
        refusal = reason;
      }
      if (!relays.isListed(relay)) refusal ??= { kind: "retired" };
      // A download is never late, so the next pin must not pass for one.
      if (attempt.phase === "downloading") attempt.reach("pinning");
    }
  }
  if (refusal.kind === "unavailable") {
    const failedAt = now();
    // At the deadline the caller would be told only that no answer came.
    const patience = Math.min(ATTEMPT_LATE_MS, began + attempt.timeLeftMs - TIME_LEFT_STEP_MS - failedAt);
    const opinion = await secondOpinion(relays, attempt, patience);
    // A status that is older than the retrieval may speak of an outage that has ended.
    if (opinion === "outage" && failedAt - began >= CONNECT_LIMIT_MS && !attempt.isDisputed) throw errorOf(refusal);
    if (typeof opinion === "object") attempt.dissenter = opinion;
  }
  attempt.reach("refused");
  attempt.refusal = refusal;
  if (attempt.isFull) relays.noteUnserved(relay);
  else relays.noteFault(relay);
  return undefined;
}

/**
 * A relay that finds enough servers, or else whether any finds too few. That is quicker than a second attempt.
 * Before it speaks of an outage, it waits up to `patience` for the rest. One that is far away seems silent.
 */
function secondOpinion(relays: Relays, { relay, signal }: Attempt, patience: number) {
  return scoped(signal, Math.max(OUTAGE_CHECK_LIMIT_MS, patience), async (signal) => {
    let agreement: "outage" | undefined;
    const awaited = new Set(relays.inOrder(0).filter((other) => other !== relay));
    const dissents = async (other: Front) => {
      const status = await unlessRefused(other.call(GetStatus, {}, signal));
      // A relay that is cut off finds too few servers whatever the truth is.
      if (status?.reachesServers && status.state !== "blocked") return other;
      if (status?.reachesServers) agreement = "outage";
      return Promise.reject();
    };
    // One that dissents stays awaited, so that its word is not lost if it comes just as a wait ends.
    const ask = (other: Front) => dissents(other).catch(() => (awaited.delete(other), Promise.reject()));
    const dissent = Promise.any([...awaited].map(ask)).catch(() => undefined);
    const mayYetDissent = () => !signal.aborted && awaited.size > 0;
    let dissenter = await within(OUTAGE_CHECK_LIMIT_MS, dissent);
    while (!dissenter && agreement && mayYetDissent()) dissenter = await within(TICK_MS, dissent);
    return dissenter ?? agreement;
  });
}
