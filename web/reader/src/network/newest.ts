/**
 * The newest head that a device has seen, which never goes down, and the earlier ones that every later history must
 * include. docs/vectors/forks.json has the cases.
 */

import { type Manifest, Term } from "../catalog/manifest.ts";
import { HEADS_REMEMBERED, REPLACED_KEPT } from "../limits.ts";
import { fromHex, hex } from "../protocol/bytes.ts";
import { Head, isSame, SnapshotId } from "../protocol/messages.ts";
import { type Codec, decode, encode, type Of, option, struct, uint } from "../protocol/postcard.ts";
import { errorOf, forked } from "../protocol/refusal.ts";
import { isValidHead, type Roster } from "../protocol/roster.ts";
import { raise } from "./membership.ts";
import { type Store, storeSince } from "./store.ts";

/**
 * The heads that later ones have replaced in the store, until the manifests after them have been checked. A writer
 * checks none. Each is a key of its own, with nothing under it, so that no tab can overwrite another's.
 */
const REPLACED = "replaced.";
const keyOf = ({ number, manifest }: SnapshotId) => `${REPLACED}${String(number).padStart(16, "0")}.${hex(manifest)}`;

function idIn(key: string): SnapshotId {
  const [, number, manifest] = key.split(".");
  return { number: Number(number), manifest: fromHex(manifest) };
}
/** A snapshot that the device had seen, and that a longer history left out. */
const CONTRADICTED = "contradicted";
/** The version of the roster for whose endorsement the head was last carried over. */
const HEAD_SINCE = "head-since";
/** The newest snapshot whose manifest the device has taken, and its term. */
const TERM = "term";
/** What that was when a manifest's terms last left it out. It counts only while the two are the same. */
const TERM_CONTRADICTED = "term-contradicted";
/** Its `author` is whoever committed it, if its terms tell. */
const Sighting = struct({ number: uint, term: Term, author: option(uint) });
export type Sighting = Of<typeof Sighting>;
/** A sighting is stored twice over, since a damaged one would make a fork of an honest history. */
const Note = struct({ seen: Sighting, copy: Sighting });
const WithoutAuthor = struct({ number: uint, term: Term });
/** As devices stored it before it had its author. */
const EarlierNote = struct({ seen: WithoutAuthor, copy: WithoutAuthor });

/** What other programs on the device have seen, as `lanternfold open` tells it. */
export const Seen = struct({ head: Head, since: uint, term: option(Sighting), contradicted: option(SnapshotId) });
export type Seen = Of<typeof Seen>;

const isSameTerm = (one: Term, other: Term) => one.first === other.first && one.author === other.author;
const agree = (one: Sighting, other?: Sighting) =>
  one.number === other?.number && isSameTerm(one.term, other.term) && one.author === other.author;

/** All that descend from a snapshot say the same of it, or nothing. */
const termOf = ({ terms }: Manifest, snapshot: number) => terms.findLast(({ first }) => first <= snapshot);
/** If a thief has listed an author twice, the last counts, since that leaves the list last. */
const idleOf = ({ terms }: Manifest, author?: number) => terms.findLast((term) => term.author === author)?.idle;

export function sightingOf(manifest: Manifest): Sighting | undefined {
  const [{ number, terms }, term] = [manifest, termOf(manifest, manifest.number)];
  return term && { number, term, author: terms.findLast(({ author }) => idleOf(manifest, author) === 0)?.author };
}

/** Whether it lists another term for that number, or shows that the snapshot's author had made its last commit before. */
function contradicts(manifest: Manifest, { number, term, author }: Sighting) {
  const listed = termOf(manifest, number);
  return (idleOf(manifest, author) ?? 0) > manifest.number - number || (!!listed && !isSameTerm(listed, term));
}

/** Whether `manifest` is that snapshot's, or shows that it comes after it. */
export const holds = (manifest: Manifest, seen: Sighting) =>
  manifest.number >= seen.number && !!termOf(manifest, seen.number) && !contradicts(manifest, seen);

/** One that was `contradicted` before stays left out when the terms no longer reach back to it, or to its author. */
function leavesOut(manifest: Manifest, seen: Sighting, contradicted?: Sighting) {
  if (seen.number > manifest.number) return false;
  if (!agree(seen, contradicted)) return contradicts(manifest, seen);
  return !holds(manifest, seen) || (seen.author !== undefined && idleOf(manifest, seen.author) === undefined);
}

export class NewestHead {
  readonly #store: Store;
  /** It outlasts a store that is evicted while we run. */
  #head?: Head;
  /** The last heads that were found in the store. Another tab may have stored one that our catalog has not reached. */
  #found: SnapshotId[] = [];
  /** Of the newest manifest that this tab has taken. Another may have stored a later one. */
  #seen?: Sighting;
  /** What that was when a manifest's terms last left it out. */
  #contradicted?: Sighting;
  #carrying?: Promise<void>;
  #told?: Seen;

  constructor(store: Store) {
    this.#store = store;
  }

  /**
   * Takes over the head from before the roster's endorsement, unless that has made it void. `device` is the whole store,
   * and `last` the version whose part of it this tab has used so far.
   */
  carryOver(device: Store, roster: Roster, last = 0) {
    const since = roster.endorsement?.since ?? 0;
    const carry = async () => {
      const noted = await device.get(HEAD_SINCE);
      const from = Math.max(last, noted ? Number(new TextDecoder().decode(noted)) || 0 : 0);
      if (from >= since) return;
      const stored = await storeSince(device, from).held("head");
      const head = stored && decode(Head, stored);
      if (head && (await isValidHead(roster, head))) await this.#raise(head);
      await device.put(HEAD_SINCE, new TextEncoder().encode(String(since)), true);
    };
    // A store that fails does so again at the first pin, which reports it.
    if (since > 0) this.#carrying = carry().catch(() => {});
  }

  /** From now on every history must include what other programs on the device have `seen`. */
  tell(seen: Seen) {
    this.#remember(seen.head.id);
    if (seen.head.id.number >= (this.#told?.head.id.number ?? 0)) this.#told = seen;
  }

  /** Their newest head, if that has yet to be raised. */
  get owed(): Head | undefined {
    const [told, own] = [this.#told?.head, this.#head?.id];
    return told && (!own || (told.id.number >= own.number && !isSame(told.id, own))) ? told : undefined;
  }

  /** The later of `pinned` and the newest head seen before, which is stored before anything is done with it. */
  async raise(pinned: Head): Promise<Head> {
    if (this.#carrying) await this.#carrying;
    return this.#raise(pinned);
  }

  async #raise(pinned: Head): Promise<Head> {
    const later = (head: Head) => (this.#head && this.#head.id.number >= head.id.number ? this.#head : head);
    const offered = later(pinned);
    const held = await raise(this.#store, "head", { version: offered.id.number, bytes: encode(Head, offered) });
    const stored = decode(Head, held.bytes);
    if (held.replaced) {
      const { id } = decode(Head, held.replaced);
      this.#remember(id);
      await this.#store.put(keyOf(id), new Uint8Array()).catch(() => {});
      await this.#forget((await this.#replaced()).slice(1, -REPLACED_KEPT));
    }
    this.#remember(stored.id);

    const head = later(stored);
    if ([head, stored].some(({ id }) => id.number === pinned.id.number && !isSame(id, pinned.id))) {
      throw errorOf({ kind: "fork", number: pinned.id.number });
    }
    return (this.#head = head);
  }

  /**
   * Throws if `manifests`, oldest first, or the snapshot that they follow, stand in the place of a head that the device
   * has seen. Tabs that are opened later then throw too.
   */
  async checkHistory(manifests: Manifest[], part: "index" | "listing") {
    // News comes without a pin, so we may not have looked at what other tabs have stored for a long time.
    if (this.#head) await this.raise(this.#head);
    const history = [manifests[0].parentId, ...manifests.map(({ id }) => id)];
    const isLeftOut = (seen: SnapshotId) => history.some((id) => id.number === seen.number && !isSame(id, seen));
    const [contradicted, replaced] = await Promise.all([this.#read(CONTRADICTED, SnapshotId), this.#replaced()]);
    const known = [contradicted, this.#told?.contradicted, ...replaced, ...this.#found];
    const leftOut = known.find((seen) => seen && isLeftOut(seen));
    if (leftOut) {
      await this.#write(CONTRADICTED, SnapshotId, leftOut);
      await this.#checkTerms(manifests.at(-1)!).catch(() => {});
      throw forked(leftOut.number);
    }
    await this.followTerms(manifests.at(-1)!);
    // A listing that begins after some of them leaves those for the index, which may have further to come.
    const first = part === "index" ? 0 : history[0].number;
    await this.#forget(replaced.filter(({ number }) => number >= first && number < history.at(-1)!.number));
  }

  /**
   * Throws if the history of `manifest` leaves out the newest snapshot that the device has seen, which then stays the
   * newest. This needs none of the manifests between the two.
   */
  async followTerms(manifest: Manifest) {
    const [seen, stored] = [sightingOf(manifest), await this.#checkTerms(manifest)];
    if (seen && seen.number > (this.#seen?.number ?? 0)) this.#seen = seen;
    if (seen && seen.number > (stored?.number ?? 0)) await this.#note(TERM, seen);
  }

  /** The stored sighting. Throws if `manifest` leaves out that or our own. Later ones must then show that they hold it. */
  async #checkTerms(manifest: Manifest): Promise<Sighting | undefined> {
    const [stored, contradicted] = await Promise.all([this.#noted(TERM), this.#noted(TERM_CONTRADICTED)]);
    const own = this.#seen && leavesOut(manifest, this.#seen, this.#contradicted) ? this.#seen : undefined;
    if (own) this.#contradicted = own;
    if (stored && leavesOut(manifest, stored, contradicted)) {
      if (!agree(stored, contradicted)) await this.#note(TERM_CONTRADICTED, stored);
      throw forked(stored.number);
    }
    if (own) throw forked(own.number);
    if (this.#told?.term && leavesOut(manifest, this.#told.term)) throw forked(this.#told.term.number);
    return stored;
  }

  async #noted(key: string): Promise<Sighting | undefined> {
    const note = await this.#read(key, Note);
    if (note && agree(note.seen, note.copy)) return note.seen;
    const earlier = await this.#read(key, EarlierNote);
    const [seen, copy] = [earlier?.seen, earlier?.copy].map((half) => half && { ...half, author: undefined });
    return seen && agree(seen, copy) ? seen : undefined;
  }

  #note(key: string, seen: Sighting): Promise<void> {
    return this.#store.put(key, encode(Note, { seen, copy: seen }), true).catch(() => {});
  }

  /** Oldest first. */
  async #replaced(): Promise<SnapshotId[]> {
    const keys = await this.#store.keys(REPLACED).catch(() => []);
    return keys.filter((key) => /^\w+\.\d+\.[\da-f]{64}$/.test(key)).map(idIn);
  }

  async #forget(replaced: SnapshotId[]) {
    await Promise.all(replaced.map((id) => this.#store.delete(keyOf(id)).catch(() => {})));
  }

  #remember(id: SnapshotId) {
    if (!this.#found.some((found) => isSame(found, id))) this.#found = [...this.#found, id].slice(-HEADS_REMEMBERED);
  }

  async #read<T>(key: string, codec: Codec<T>): Promise<T | undefined> {
    try {
      const bytes = await this.#store.get(key);
      return bytes && decode(codec, bytes);
    } catch {
      return undefined;
    }
  }

  #write<T>(key: string, codec: Codec<T>, value: T): Promise<void> {
    return this.#store.put(key, encode(codec, value)).catch(() => {});
  }
}
