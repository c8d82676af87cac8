/** Words are handled as pieces of a document's own text, so that any layout can say where in it a selection or a match is. */

/** A place in a document: its page, from 0, and an offset into that page's text. Spots compare as numbers. */
export type Spot = number;
export type Span = [from: Spot, to: Spot];

const PAGE = 2 ** 32;
export const spotOf = (page: number, offset = 0): Spot => page * PAGE + offset;
export const pageOf = (spot: Spot) => Math.floor(spot / PAGE);
export const offsetOf = (spot: Spot) => spot % PAGE;

export interface Piece {
  text: string;
  /** Where the document has just this text. What was put between two pieces has none. */
  at?: Spot;
  /** What a quotation has in place of a text that is only the likelier of two. */
  doubt?: string;
}

export type Placed = Piece & { at: Spot };

export const endOf = ({ at, text }: Placed) => at + text.length;

/** The part of a piece that lies between two spots. */
export function within<Whole extends Placed>(piece: Whole, [from, to]: Span): Whole {
  const start = Math.max(0, from - piece.at);
  return { ...piece, at: piece.at + start, text: piece.text.slice(start, Math.max(0, to - piece.at)) };
}

/** Those of some spans, which are in order, that a piece has a part of. */
export const touching = (piece: Placed, spans: Span[]) =>
  spans.slice(lastUpTo(spans, ([, to]) => to, piece.at) + 1, lastUpTo(spans, ([from]) => from, endOf(piece) - 1) + 1);

/** `spans` are in order. */
export function without(piece: Placed, spans: Span[]): Placed[] {
  const edges = [-Infinity, ...touching(piece, spans).flat(), Infinity];
  const parts = edges.flatMap((edge, at) => (at % 2 ? [] : [within(piece, [edge, edges[at + 1]])]));
  return parts.filter(({ text }) => text);
}

/** As one run of words. */
export const textOf = (pieces: Piece[]) =>
  pieces
    .map(({ text }) => text)
    .join("")
    .replaceAll("\u00ad", "")
    .replace(/\s+/g, " ")
    .trim();

/** The last of some things, which are in order, that begins at or before a place. It is -1 if none does. */
export function lastUpTo<Thing>(things: Thing[], startOf: (thing: Thing) => number, place: number): number {
  let [low, high] = [0, things.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (startOf(things[middle]) <= place) low = middle + 1;
    else high = middle;
  }
  return low - 1;
}
