/** Puts pieces of a document on the screen, with its citations as links, and knows which spot each node shows. */

import { make } from "../dom.ts";
import { type Piece, type Span, type Spot, endOf, lastUpTo, spotOf, within } from "./pieces.ts";
import type { Citation } from "./questions.ts";

export type OnCitation = (citation: Citation) => void;

/** The citations are in order, with spots for their starts and ends. */
export interface Links {
  citations: Citation[];
  onCitation: OnCitation;
}

const spots = new WeakMap<Node, Spot>();

export function nodeOf({ text, at }: Piece): Text {
  const node = new Text(text);
  if (at !== undefined) spots.set(node, at);
  return node;
}

/** `dress` makes the node of a piece, or of the part of one that is inside or outside a link. */
export function linked<Shown extends Piece>(pieces: Shown[], links: Links, dress: (piece: Shown) => Node = nodeOf) {
  const { citations, onCitation } = links;
  const nodes: Node[] = [];
  let open: { citation: Citation; element: HTMLElement } | undefined;
  for (const piece of pieces) {
    if (piece.at === undefined) open ? open.element.append(dress(piece)) : nodes.push(dress(piece));
    const placed = piece as Shown & { at: Spot };
    for (let from = placed.at; from < endOf(placed);) {
      const last = lastUpTo(citations, ({ start }) => start, from);
      const citation = citations[last]?.end > from ? citations[last] : undefined;
      const to = Math.min(endOf(placed), citation?.end ?? citations[last + 1]?.start ?? Infinity);
      if (citation !== open?.citation) {
        open = citation && { citation, element: link(citation, onCitation, from === citation.start) };
        if (open) nodes.push(open.element);
      }
      const node = dress(within(placed, [from, to]));
      open ? open.element.append(node) : nodes.push(node);
      if (to === citation?.end) open = undefined;
      from = to;
    }
  }
  return nodes;
}

/** It has no address, so a browser can neither prefetch nor remember it. The keyboard stops only at its start. */
function link(citation: Citation, onCitation: OnCitation, isStart: boolean): HTMLElement {
  const label = [citation.parties, citation.reported].filter(Boolean).join(", ");
  const element = make("span", {
    class: "citation",
    ...(isStart && { role: "link", tabindex: "0", "aria-label": label }),
  });
  // Chromium drops a selection that starts at the edge of what the same press gives the focus to.
  if (isStart)
    element.onmousedown = () => (element.removeAttribute("tabindex"), setTimeout(() => (element.tabIndex = 0)));
  // A drag that selects some of it, and the second half of a double click, are no wish to go there.
  element.onclick = ({ detail }) => void (detail <= 1 && getSelection()!.isCollapsed && onCitation(citation));
  element.onkeydown = ({ key, repeat }) => void (key === "Enter" && !repeat && onCitation(citation));
  return element;
}

function placedIn(holder: Node): { node: Text; at: Spot }[] {
  const placed = [];
  for (const walker = document.createTreeWalker(holder, NodeFilter.SHOW_TEXT); walker.nextNode();) {
    const [node, at] = [walker.currentNode as Text, spots.get(walker.currentNode)];
    if (at !== undefined) placed.push({ node, at });
  }
  return placed;
}

/** What is selected on these pages. One that lies wholly within the selection counts although it may not be drawn. */
export function selected(sheets: HTMLElement[]): Span | undefined {
  const selection = getSelection()!;
  if (selection.isCollapsed) return;
  const range = selection.getRangeAt(0);
  const spans = sheets.flatMap((sheet, page): Span[] => {
    if (!range.intersectsNode(sheet)) return [];
    if (!sheet.contains(range.startContainer) && !sheet.contains(range.endContainer))
      return [[spotOf(page), spotOf(page + 1) - 1]];
    return placedIn(sheet)
      .filter(({ node }) => range.intersectsNode(node))
      .map(({ node, at }): Span => {
        const end = node === range.endContainer ? range.endOffset : node.length;
        return [at + (node === range.startContainer ? range.startOffset : 0), at + end];
      })
      .filter(([from, to]) => from < to);
  });
  if (spans.length > 0) return spans.reduce((all, [from, to]) => [Math.min(all[0], from), Math.max(all[1], to)]);
}

/** Returns the means to turn a span into ranges, as far as it is on the screen now. */
export function rangesIn(holder: Node): (span: Span) => Range[] {
  const placed = placedIn(holder).sort((one, other) => one.at - other.at);
  return ([from, to]) => {
    const [first, last] = [from, to - 1].map((spot) => lastUpTo(placed, ({ at }) => at, spot));
    return placed.slice(Math.max(0, first), last + 1).flatMap(({ node, at }) => {
      const [start, end] = [Math.max(0, from - at), Math.min(node.length, to - at)];
      if (start >= end) return [];
      const range = new Range();
      range.setStart(node, start);
      range.setEnd(node, end);
      return [range];
    });
  };
}
