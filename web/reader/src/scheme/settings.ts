/** A library's parameters, and the quorums and sizes that follow from them. */

import { BLOCKS_IN_AN_ANSWER, HEADER_BYTES } from "../limits.ts";

export interface Scheme {
  /** Servers in a cell, one for each share (n). */
  servers: number;
  /** Documents in a stripe (k). */
  seats: number;
  /** Servers that may pool their views and learn nothing (T). */
  colluders: number;
  /** Servers that may be down while retrievals complete (R). */
  silent: number;
  /** Parts of a document that one query fetches side by side (L). */
  lanes: number;
  /** Factors that a query vector is sent as (A). */
  axes: number;
  /** Cells that split every piece between them. */
  slices: number;
  slotBytes: number;
}

/** The dimension of the polynomial that hides the wanted pieces in the answers. */
export const interference = (s: Scheme) => s.seats + s.axes * s.colluders - 1;

/** Replies of one cell among which some honest server knows the newest head that anyone has acted on. */
export const pinQuorum = (s: Scheme) => Math.max(s.servers - interference(s) + s.colluders, (s.servers >> 1) + 1);

/** Whether more honest servers than can lie are sure to be in both a pin and a write's quorum. */
export const canSettle = (s: Scheme) => pinQuorum(s) > s.silent + 2 * s.colluders;

/** The bytes of the path that leads from a seat to the root of its stripe's hash tree. */
export const pathBytes = (s: Scheme) => 32 * (32 - Math.clz32(s.seats - 1));

/** What a seat spends on binding its document to a snapshot: the path, the name's hash and a length. */
export const bindingBytes = (s: Scheme) => pathBytes(s) + 32 + 4;

/** The length of every sum that a server answers with. */
export function answerBytes(s: Scheme): number {
  return 64 * Math.ceil((bindingBytes(s) + HEADER_BYTES + s.slotBytes) / (s.lanes * s.slices * 64));
}

/** What a retrieval decodes and verifies: a seat, and the filler that rounds its parts up. */
export const paddedBytes = (s: Scheme) => answerBytes(s) * s.lanes * s.slices;

/** The same code with slots the size of those blocks, unless they would be empty. No document's stripe is as wide. */
export function forBlocks(s: Scheme): Scheme | undefined {
  const widest = 64 * Math.floor(answerBytes(s) / BLOCKS_IN_AN_ANSWER / 64);
  const width = widest % 256 === 0 ? widest - 64 : widest;
  const slotBytes = width * s.lanes * s.slices - bindingBytes(s) - HEADER_BYTES;
  return slotBytes > 0 ? { ...s, slotBytes } : undefined;
}

/** The stripes that a set of queries covers: all, or only those that hold blocks. Every peer sees it. */
export type Span = "documents" | "blocks";

/** The slots that one set of queries fetches. */
export const slotsOf = (span: Span) => (span === "blocks" ? BLOCKS_IN_AN_ANSWER : 1);

/** The scheme with answers as wide as one of those slots. */
export const narrowed = (s: Scheme, span: Span) => (span === "blocks" ? forBlocks(s)! : s);

/**
 * The length of each factor of a query over a snapshot with so many stripes. It spans one more, which is empty, so that
 * a name that does not exist still has a slot to fetch and verify.
 */
export const sideOf = (s: Scheme, stripes: number) => (s.axes === 1 ? stripes + 1 : Math.ceil(Math.sqrt(stripes + 1)));

/** The point at which a share evaluates every polynomial. */
export const alpha = (s: Scheme, share: number) => s.seats + share;

/** The point at which a seat's part lies in a lane. */
export const beta = (s: Scheme, seat: number, lane: number) => (seat + lane) % s.seats;

/** Whether a fold of these shares' sums, step by step, settles every lane exactly once. */
export function areSteps(s: Scheme, steps: number[][]): boolean {
  const isStep = (shares: number[]) =>
    shares.length > interference(s) && shares.every((share, at) => share < (shares[at + 1] ?? s.servers));
  return steps.every(isStep) && steps.reduce((sum, shares) => sum + shares.length - interference(s), 0) === s.lanes;
}
