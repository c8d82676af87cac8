/** The text of a PDF's page, for reflowing and for printing. */

import { type PDFPageProxy, Util } from "pdfjs-dist/legacy/build/pdf.mjs";

type Viewport = ReturnType<PDFPageProxy["getViewport"]>;

/** In points. A line is indented by one space for each of these that it starts right of the leftmost line. */
const SPACE_WIDTH = 5;
/** A drop of more than so many times the type's size is a blank line. */
const WIDEST_LEADING = 1.75;

/** Each piece of text, with its place from the top left corner. */
async function piecesOf(page: PDFPageProxy, viewport: Viewport) {
  const { items } = await page.getTextContent();
  return items
    .filter((item) => "str" in item)
    .map(({ str: text, transform, width }) => {
      const [a, b, c, d, x, y] = Util.transform(viewport.transform, transform) as number[];
      return { text, x, y, size: Math.hypot(c, d), angle: Math.atan2(b, a), width: width * viewport.scale };
    });
}

/** The piece in the place that it has once the page is turned so that it can be read. */
function upright(piece: Awaited<ReturnType<typeof piecesOf>>[number]) {
  const { x, y, angle } = piece;
  const turns = Math.round(angle / (Math.PI / 2)) & 3;
  return { ...piece, turns, x: [x, y, -x, -y][turns], y: [y, -x, -y, x][turns] };
}

/** The page as a text file would have it, with indents and blank lines. */
export async function laidOut(page: PDFPageProxy): Promise<string> {
  type Piece = ReturnType<typeof upright>;
  const rows: Piece[][] = [];
  for (const piece of (await piecesOf(page, page.getViewport({ scale: 1 }))).map(upright)) {
    const last = rows.at(-1)?.at(-1);
    const isBeside = last?.turns === piece.turns && Math.abs(piece.y - last.y) < 0.7 * Math.max(piece.size, last.size);
    if (isBeside) rows.at(-1)!.push(piece);
    else if (piece.text.trim()) rows.push([piece]);
  }
  const lines = rows.map((row) => {
    // A page's number is often drawn before the running head that stands left of it.
    const pieces = row.filter(({ text }) => text).sort((one, other) => one.x - other.x);
    const gap = (at: number) => at > 0 && pieces[at].x - pieces[at - 1].x - pieces[at - 1].width > pieces[at].size / 3;
    const text = pieces.map(({ text }, at) => (gap(at) ? ` ${text}` : text)).join("");
    const size = pieces.reduce((most, { size }) => Math.max(most, size), 0);
    return { text, x: pieces[0].x, y: row.at(-1)!.y, size, turns: row[0].turns };
  });
  const margins = Array<number>(4).fill(Infinity);
  for (const { x, turns } of lines) margins[turns] = Math.min(margins[turns], x);
  const written = lines.map(({ text, x, y, size, turns }, at) => {
    const left = margins[turns];
    const isApart = at > 0 && (turns !== lines[at - 1].turns || y - lines[at - 1].y > WIDEST_LEADING * size);
    return `${isApart ? "\n" : ""}${" ".repeat(Math.min(Math.round((x - left) / SPACE_WIDTH), 100))}${text}\n`;
  });
  return written.join("");
}

/** The page's words in their places. It is printed under the page's picture, so that a printed file can be searched. */
export async function underlay(page: PDFPageProxy, viewport: Viewport): Promise<SVGElement> {
  const element = (tag: string, attributes: Record<string, string | number>) => {
    const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
    for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, `${value}`);
    return made;
  };
  const sheet = element("svg", { viewBox: `0 0 ${viewport.width} ${viewport.height}` });
  for (const { text, x, y, size, angle, width } of await piecesOf(page, viewport)) {
    if (!text.trim()) continue;
    const transform = `translate(${x} ${y}) rotate(${(180 * angle) / Math.PI})`;
    const words = element("text", {
      transform,
      "font-size": size,
      textLength: width,
      lengthAdjust: "spacingAndGlyphs",
    });
    words.textContent = text;
    sheet.append(words);
  }
  return sheet;
}
