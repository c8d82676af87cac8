/**
 * All that passes between the two halves of a reader. Nothing here depends on the name, except under encryption.
 *
 *     caller ── a number, and the name ──────────────────────────▶ secret half ──▶ caller: the document
 *     caller ── the number, and how many slots ──▶ network half ── Handover ──▶ secret half
 */

import type { Index } from "./catalog/index.ts";
import type { Bytes } from "./protocol/bytes.ts";
import type { Fold, SnapshotId } from "./protocol/messages.ts";
import type { Scheme } from "./scheme/settings.ts";

/** What the secret half needs to make one set of queries. */
export interface Order {
  retrieval: number;
  /** Which of the retrieval's slots the queries are for. */
  part: number;
  snapshot: SnapshotId;
  /** The index at that snapshot. It is left out if the order before was for the same. */
  index?: Index;
  library: Bytes;
  scheme: Scheme;
  sealingKeys: Bytes[];
}

/** The reply to one set of queries. Its shape has been checked, and nothing else. */
export interface Answered {
  set: number;
  /** One for each slice. */
  folds: Fold[];
}

/** The secret half, as the network half calls it. Only `aim` and `open` touch the name or a decoded byte. */
export interface Handover {
  /** A set of queries from fresh randomness, one sealed to each share, and its number. */
  prepare(order: Order): Promise<{ set: number; sealed: Bytes[] }>;
  /** Points the set at the wanted slot. */
  aim(retrieval: number, set: number): Promise<Bytes>;
  /** Takes the masks off the replies, which are in the order of the slots. */
  unmask(retrieval: number, replies: Answered[]): Promise<void>;
  /** Decodes, verifies and expands. It succeeds whatever it finds. */
  open(retrieval: number): Promise<void>;
  /** Gives the caller what was opened, if anything was, and forgets the retrieval. */
  release(retrieval: number): Promise<void>;
}
