/**
 * What an open reader does between retrievals, so that the next one takes a single round trip: it follows the library,
 * and leaves a set of prepared queries with the relay whose turn is next (docs/protocol.md, "An open reader").
 *
 * Calls leave at the ticks of a clock, and none follows from a reply before the next tick. Otherwise a relay could have
 * the page react whenever it liked, and time that. If any of it fails, the next retrieval takes longer and no more.
 */

import { type Manifest, openChain } from "../catalog/manifest.ts";
import type { Need, PreparedSet } from "../handover.ts";
import {
  ATTEMPT_LATE_MS,
  CLIENT_DEADLINE_MS,
  KEY_PERIOD_MS,
  LONGEST_BACK_OFF,
  NEWS_PAUSE_MS,
  PARKING_LIFETIME_MS,
  PIN_LIFETIME_MS,
} from "../limits.ts";
import { type Bytes, check, equal, Malformed } from "../protocol/bytes.ts";
import { SealingKeys } from "../protocol/keys.ts";
import { GetNews, type Head, Prepare } from "../protocol/messages.ts";
import { isOverload, Refused } from "../protocol/refusal.ts";
import { isValidHead, type Roster } from "../protocol/roster.ts";
import { sideOf, type Span } from "../scheme/settings.ts";
import type { Front } from "./front.ts";
import type { Membership } from "./membership.ts";
import type { Relays } from "./relays.ts";
import { now, roughly, scoped, sleep, unlessRefused } from "./waiting.ts";

/** A relay that refuses or loses every set must not be able to keep us uploading. */
const BETWEEN_PARKINGS_MS = PARKING_LIFETIME_MS / 4;
/** A key lasts for a period after it was offered. That must leave time for the parking and the query. */
const PREPARED_LIFETIME_MS = KEY_PERIOD_MS - 2 * PIN_LIFETIME_MS;
/** From then on a pin asks for all keys anew. */
const KEYS_DUE_MS = PREPARED_LIFETIME_MS - PIN_LIFETIME_MS;
const BACKGROUND = { isBackground: true };

/** What following needs of the rest of the network half. */
export interface Follower {
  /** The snapshot that the index is at and its size, once there is one. */
  index(): { number: number; stripes: number } | undefined;
  /** Moves the index on by `manifests`, newest first. Returns whether it is then at `head` or beyond. */
  advance(head: Head, manifests: Manifest[]): Promise<boolean>;
  /** Pins and catches up. */
  refresh(): Promise<unknown>;
  prepareAhead(need: Need): Promise<PreparedSet>;
}

/** A moment by both clocks. One stands still while a laptop sleeps, and the other can be set back. */
class Moment {
  readonly #steady = now();
  readonly #wall = Date.now();

  get age(): number {
    return Math.max(now() - this.#steady, Math.abs(Date.now() - this.#wall));
  }
}

/** A set of queries that has yet to be aimed. */
interface Ready extends PreparedSet {
  roster: Roster;
  side: number;
  keys: SealingKeys;
  keysSince: Moment;
  /** The last try at leaving it with a relay, and what that relay said last. */
  parking?: { relay: Front; triedAt: number; isKept: boolean };
}

export class Following {
  /** Retrievals that are under way. They need the line more than the next set does. */
  retrievals = 0;
  /** As the last pin left them. */
  keys = new SealingKeys();
  /** Their servers have offered all of them since then. So a relay gains nothing by hiding that one has been replaced. */
  #keysSince?: Moment;
  readonly #membership: Membership;
  readonly #relays: Relays;
  readonly #follower: Follower;
  #isOn = false;
  #ticksToSkip = 0;
  #backOff = 1;
  /** The last news did not have all that the index lacks. */
  #isLeftBehind = false;
  /** When a relay was last asked whose news the index has reached. */
  #heard?: Moment;
  #pinned?: { roster: Roster; at: Moment };
  /** When the first pin was begun since the last valid one. */
  #unanswered?: Moment;
  #triedToPin?: Moment;
  /** The version of the roster that a relay has spoken of. */
  #rumouredRoster = 0;
  #ready?: Ready;
  /** The relays that have been asked for a fold's worth of padding. */
  readonly #warm = new WeakSet<Front>();

  constructor(membership: Membership, relays: Relays, follower: Follower) {
    this.#membership = membership;
    this.#relays = relays;
    this.#follower = follower;
  }

  /** It sends nothing until the reader has an index and has pinned once, and nothing where writes do not settle. */
  async run() {
    if (this.#isOn) return;
    this.#isOn = true;
    for (;;) {
      await sleep(roughly(NEWS_PAUSE_MS));
      if (this.#ticksToSkip-- > 0 || this.#membership.quiet.until > now()) continue;
      const [relay] = this.#relays.inOrder(this.#relays.turn);
      if (relay && this.#pinned && this.#canFollow) void this.#tick(relay);
    }
  }

  /** Whether a pin is likely to admit the snapshot that the index is at, and the keys are not in doubt. */
  get isCurrent(): boolean {
    const { settlingMs } = this.#membership.roster;
    // A relay may be withholding pins because they would tell of new keys.
    const areKeysInDoubt =
      this.#keysAge >= PREPARED_LIFETIME_MS ||
      this.#rosterAge >= PIN_LIFETIME_MS ||
      (this.#unanswered?.age ?? 0) >= ATTEMPT_LATE_MS;
    return (this.#heard?.age ?? Infinity) < settlingMs && !areKeysInDoubt;
  }

  beginPin(): Moment {
    const began = new Moment();
    this.#unanswered ??= began;
    return began;
  }

  /** What a pin that was begun `at` adds its offers to: nothing, if the keys are due to be offered anew. */
  keysToAddTo(at: Moment): [SealingKeys, since: Moment] {
    return this.#keysAge < KEYS_DUE_MS ? [this.keys, this.#keysSince!] : [new SealingKeys(), at];
  }

  noteKeys(keys: SealingKeys, since: Moment) {
    [this.keys, this.#keysSince] = [keys, since];
  }

  /** A pin that was begun `at` has shown `roster` to be the newest. */
  notePinned(roster: Roster, at: Moment) {
    [this.#pinned, this.#unanswered] = [{ roster, at }, undefined];
  }

  /** Whether the set at hand is too old, or more than `tolerated` shares have lost the keys that it is sealed to. */
  isSetStale(keys: SealingKeys, tolerated: number): boolean {
    const ready = this.#ready;
    if (!ready) return false;
    return (
      ready.keysSince.age >= PREPARED_LIFETIME_MS || keys.lostSince(this.#membership.roster, ready.keys) > tolerated
    );
  }

  /** The secret half has aimed the set with this id, and has no other waiting. Returns whether `relay` has it. */
  noteAimed(id: Bytes, relay: Front): boolean {
    const ready = this.#ready;
    this.#ready = undefined;
    return ready?.parking?.relay === relay && ready.parking.isKept && equal(ready.id, id);
  }

  /** For a retrieval that has to pin first. News that comes beside the pin saves the round trip for the manifests. */
  async hearBesidePin(relay: Front, signal: AbortSignal) {
    if (this.#canFollow) await this.#hear(relay, signal).catch(() => {});
  }

  get #canFollow(): boolean {
    return this.#isOn && this.#membership.roster.settlingMs > 0 && this.#follower.index() !== undefined;
  }

  get #rosterAge(): number {
    return this.#pinned?.roster === this.#membership.roster ? this.#pinned.at.age : Infinity;
  }

  get #keysAge(): number {
    return this.#keysSince?.age ?? Infinity;
  }

  async #tick(relay: Front) {
    this.#ticksToSkip = Infinity;
    const isKeepingUp = await this.#keepUpWith(relay).catch((error) => {
      // So the next retrieval does not have to find that out.
      if (error instanceof Malformed || (error instanceof Refused && !isOverload(error.reason))) {
        this.#relays.noteFault(relay);
      }
      return false;
    });
    this.#backOff = isKeepingUp ? 1 : Math.min(2 * this.#backOff, LONGEST_BACK_OFF);
    this.#ticksToSkip = this.#backOff - 1;
  }

  async #keepUpWith(relay: Front): Promise<boolean> {
    const isLongAgo = (age = Infinity) => age > 0.8 * PIN_LIFETIME_MS;
    // A refresh does react to replies, so a relay must not be able to cause one after another.
    const isPinDue = this.#isLeftBehind || isLongAgo(this.#rosterAge) || this.#keysAge >= KEYS_DUE_MS;
    if (isPinDue && isLongAgo(this.#triedToPin?.age)) {
      [this.#triedToPin, this.#isLeftBehind] = [new Moment(), false];
      await this.#follower.refresh();
      return true;
    }
    await scoped(undefined, CLIENT_DEADLINE_MS, (signal) => {
      const isRosterDue = this.#rumouredRoster > this.#membership.roster.version;
      return Promise.all([
        this.#hear(relay, signal),
        this.#park(relay, signal),
        isRosterDue && this.#membership.learnFrom(relay, CLIENT_DEADLINE_MS, signal, BACKGROUND),
      ]);
    });
    await this.#prepare();
    return !this.#isLeftBehind;
  }

  async #hear(relay: Front, signal: AbortSignal) {
    const [ready, asked, after] = [this.#ready, new Moment(), this.#follower.index()!.number];
    const parking = ready?.parking?.relay === relay && ready.parking.isKept ? ready.parking : undefined;
    const news = await relay.call(GetNews, { after, parked: parking && ready!.id }, signal, BACKGROUND);
    if (parking) parking.isKept = news.isParked;
    this.#rumouredRoster = news.roster;
    if (news.roster > this.#membership.roster.version) return;

    check(await isValidHead(this.#membership.roster, news.head));
    check(news.manifests.length <= Math.max(0, news.head.id.number - after));
    this.#isLeftBehind = !(await this.#follower.advance(news.head, await openChain(news.head.id, news.manifests)));
    if (!this.#isLeftBehind) this.#heard = asked;
  }

  async #park(relay: Front, signal: AbortSignal) {
    const [ready, last] = [this.#ready, this.#ready?.parking];
    const isDone = last?.relay === relay && (last.isKept || now() - last.triedAt < BETWEEN_PARKINGS_MS);
    if (!ready || isDone || this.retrievals > 0) return;
    const parking = (ready.parking = { relay, triedAt: now(), isKept: false as boolean });
    const request = { id: ready.id, sealed: ready.sealed, warmUp: !this.#warm.has(relay) };
    this.#warm.add(relay);
    parking.isKept = (await unlessRefused(relay.call(Prepare, request, signal, BACKGROUND))) !== undefined;
  }

  /** Has the secret half make a set, unless the one at hand still fits the library. */
  async #prepare() {
    const [{ roster, quiet }, index] = [this.#membership, this.#follower.index()];
    if (!index || this.retrievals > 0 || quiet.until > now() || this.#keysAge >= PREPARED_LIFETIME_MS) return;
    const side = sideOf(roster.scheme, index.stripes);
    if (this.#ready?.roster === roster && this.#ready.side === side && !this.isSetStale(this.keys, 0)) return;
    const [keys, keysSince] = [this.keys, this.#keysSince!];
    this.#ready = {
      ...(await this.#follower.prepareAhead(needOf(roster, keys, index.stripes))),
      roster,
      side,
      keys,
      keysSince,
    };
  }
}

export function needOf(roster: Roster, keys: SealingKeys, stripes: number, span: Span = "documents"): Need {
  const [{ library, version, scheme }, sealingKeys] = [roster, keys.byShare(roster)];
  return { library, roster: version, scheme, sealingKeys, span, side: sideOf(scheme, stripes) };
}
