/**
 * A page's words, unseen, over its picture. The rows are in the normal flow and each word is spaced out to its printed
 * width, so that a browser selects, marks and reads them aloud as it does any text.
 */

import { make } from "../dom.ts";
import { type Links, linked, nodeOf } from "./nodes.ts";
import { type Placed, spotOf } from "./pieces.ts";
import type { Row } from "./questions.ts";
import { gapAfter, leadOf } from "./source.ts";

/** It is laid out so large and then scaled down, since a browser may refuse to set small type. read.css has the same. */
const PIXELS_A_POINT = 4;
/** As parts of the type's size: a row's height, and where in it the baseline is. */
const [HEIGHT, BASELINE] = [1.2, 0.92];
/** Each may take two elements. A full page of an opinion has 500. */
export const MAX_WORDS = 6000;

interface Spaced extends Placed {
  /** What is added to each letter's width, in points. */
  spacing: number;
}

const pixels = (points: number) => `${points * PIXELS_A_POINT}px`;

export function textLayer(rows: Row[], page: number, links: Links): HTMLElement {
  const layer = make("div", { class: "textLayer" });
  let [at, bottom] = [spotOf(page), 0];
  for (const row of rows) {
    const { x, y, angle, size, words } = row;
    at += leadOf(row).length;
    const pieces = words.flatMap(([word, start, end], index) => {
      const [gap, next] = [gapAfter(row, index), words[index + 1]?.[1] ?? end];
      const piece = (text: string, width: number): Spaced => {
        const spacing = (width - size * widthOf(text)) / ([...text.replaceAll("\u00ad", "")].length || 1);
        return { text, at: (at += text.length) - text.length, spacing };
      };
      return gap ? [piece(word, end - start), piece(gap, next - end)] : [piece(word, end - start)];
    });
    at += "\n".length;
    const element = make("div", { dir: "auto" }, ...linked(pieces, links, spaced));
    const top = y - BASELINE * size;
    Object.assign(element.style, { fontSize: pixels(size), height: pixels(HEIGHT * size), marginLeft: pixels(x) });
    if (Math.abs(angle) < 0.02) [element.style.marginTop, bottom] = [pixels(top - bottom), top + HEIGHT * size];
    else Object.assign(element.style, { position: "absolute", top: pixels(top), rotate: `${angle}rad` });
    layer.append(element);
  }
  return layer;
}

function spaced(piece: Spaced): HTMLElement {
  const element = make("span", {}, nodeOf(piece));
  element.style.letterSpacing = pixels(piece.spacing);
  return element;
}

const ruler = Object.assign(make("canvas").getContext("2d")!, { font: "100px serif" });
const widths = new Map<string, number>();

/** In the layer's font, at a size of 1. */
function widthOf(text: string): number {
  let sum = 0;
  for (const letter of text) {
    if (!widths.has(letter)) widths.set(letter, ruler.measureText(letter).width / 100);
    sum += widths.get(letter)!;
  }
  return sum;
}
