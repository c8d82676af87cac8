/**
 * All that passes between the two halves of a reader. Nothing here depends on the name, except under encryption.
 *
 *     caller ── a number, and the name ──────────────────────────▶ secret half ──▶ caller: the document
 *     caller ── the number, and how many slots ──▶ network half ── Handover ──▶ secret half
 */

import type { Index } from "./catalog/index.ts";
import type { Bytes } from "./protocol/bytes.ts";
import type { Fold, SnapshotId } from "./protocol/messages.ts";
import type { Scheme, Span } from "./scheme/settings.ts";

/** What a set of queries is made for. */
export interface Need {
  library: Bytes;
  /** The version of the roster under which the sealing keys are valid. */
  roster: number;
  scheme: Scheme;
  sealingKeys: Bytes[];
  span: Span;
  side: number;
}

/** A set of queries from fresh randomness, one sealed to each share. A relay that keeps it knows it by `id`. */
export interface PreparedSet {
  id: Bytes;
  sealed: Bytes[];
}

/** What the secret half needs to aim one set of queries. */
export interface Order extends Need {
  retrieval: number;
  /** Which of the retrieval's sets it is. */
  part: number;
  snapshot: SnapshotId;
  /** Whether the set that is waiting is sealed to keys that the servers may no longer have. */
  isWaitingSetStale?: boolean;
  /** The index of the span at that snapshot. It is left out if the order before was for the same. */
  index?: Index;
}

/** The reply to one set of queries. Its shape has been checked, and nothing else. */
export interface Answered {
  set: number;
  /** One for each slice. */
  folds: Fold[];
}

/** The secret half, as the network half calls it. Only `aim` and `open` touch the name or a decoded byte. */
export interface Handover {
  /** Makes a set for some later order. It takes the place of any that is still waiting. */
  prepareAhead(need: Need): Promise<PreparedSet>;
  /** Makes one more set for a later order of this retrieval. Returns how many are waiting for it. */
  stock(retrieval: number, need: Need): Promise<number>;
  /** Gives the order a set that is waiting if one fits, or else a new one. `set` is its number in the retrieval. */
  prepare(order: Order): Promise<PreparedSet & { set: number }>;
  /** Points the set at the wanted slot. */
  aim(retrieval: number, set: number): Promise<Bytes>;
  /** Takes the masks off the replies, which are in the order of the slots. */
  unmask(retrieval: number, replies: Answered[]): Promise<void>;
  /** Decodes, verifies and expands. It succeeds whatever it finds. */
  open(retrieval: number): Promise<void>;
  /** Gives the caller what was opened, if anything was, and forgets the retrieval. */
  release(retrieval: number): Promise<void>;
}
