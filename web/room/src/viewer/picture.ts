/** A page of a PDF as a picture, for the screen and for paper. */

import { make } from "../dom.ts";
import type { Ask } from "./engine.ts";
import type { Lettering, Row } from "./questions.ts";

export type Size = [width: number, height: number];

/** A letter page has so many at 300 dpi. */
export const MAX_PIXELS = 2 ** 23;
const LONGEST_SIDE = 8192;
const PRINT_SCALE = 200 / 72;

/** At `wanted` pixels to the point, or as many as `mostPixels` allows. */
export async function draw(
  ask: Ask,
  page: number,
  size: Size,
  wanted: number,
  mostPixels: number,
  undrawn: Lettering[],
) {
  const scale = Math.min(wanted, Math.sqrt(mostPixels / (size[0] * size[1])), LONGEST_SIDE / Math.max(...size));
  const drawn = await ask({ ask: "draw", page, scale });
  if (!drawn?.pixels.byteLength || drawn.pixels.byteLength > 4.01 * mostPixels) return;
  const image = new ImageData(new Uint8ClampedArray(drawn.pixels), drawn.width);
  const canvas = Object.assign(make("canvas"), { width: image.width, height: image.height });
  const pen = canvas.getContext("2d")!;
  pen.putImageData(image, 0, 0);
  pen.font = "100px sans-serif";
  // This is done on the page's own thread, so letters that would cover it several times over are left out.
  let room = 4 * size[0] * size[1];
  for (const { text, x, y, angle, size } of undrawn) {
    if ((room -= text.length * size ** 2) < 0) break;
    const [cos, sin] = [Math.cos(angle), Math.sin(angle)].map((part) => (part * scale * size) / 100);
    pen.setTransform(cos, sin, -sin, cos, x * scale, y * scale);
    pen.fillText(text, 0, 0);
  }
  return { canvas, hasGap: drawn.hasGap || room < 0 };
}

/** A browser frees a canvas's memory late, unless it has none. */
export function release(canvas: HTMLCanvasElement | undefined) {
  if (canvas) canvas.width = canvas.height = 0;
  canvas?.remove();
}

/** Its words lie under its picture, so that a printed file can be searched. A wide page is turned. */
export async function paperPage(ask: Ask, page: number, size: Size): Promise<HTMLElement> {
  const read = await ask({ ask: "read", page });
  const drawn = await draw(ask, page, size, PRINT_SCALE, MAX_PIXELS, read?.undrawn ?? []);
  if (!drawn) throw new Error("the page cannot be drawn");
  const isWide = size[0] > size[1];
  const canvas = isWide ? turned(drawn.canvas) : drawn.canvas;
  const picture = await new Promise<Blob | null>((made) => canvas.toBlob(made));
  [canvas, drawn.canvas].forEach(release);
  const image = make("img", { src: URL.createObjectURL(picture!), alt: `Page ${page + 1}` });
  await new Promise((loaded, failed) => Object.assign(image, { onload: loaded, onerror: failed }));
  return make("div", {}, underlay(read?.rows ?? [], size, isWide), image);
}

function turned(wide: HTMLCanvasElement): HTMLCanvasElement {
  const canvas = Object.assign(make("canvas"), { width: wide.height, height: wide.width });
  const pen = canvas.getContext("2d")!;
  pen.setTransform(0, -1, 1, 0, 0, wide.width);
  pen.drawImage(wide, 0, 0);
  return canvas;
}

function underlay(rows: Row[], [width, height]: Size, isTurned: boolean): SVGElement {
  const element = (tag: string, attributes: Record<string, string | number>) => {
    const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
    for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, `${value}`);
    return made;
  };
  const sheet = element("svg", { viewBox: isTurned ? `0 0 ${height} ${width}` : `0 0 ${width} ${height}` });
  const turn = isTurned ? `matrix(0 -1 1 0 0 ${width})` : "";
  for (const { words, x, y, size, angle } of rows.slice(0, 500)) {
    const line = element("text", {
      transform: `${turn} translate(${x} ${y}) rotate(${(180 * angle) / Math.PI})`,
      "font-size": size,
      textLength: Math.max(0, words.at(-1)![2]),
      lengthAdjust: "spacingAndGlyphs",
    });
    line.textContent = words.map(([text]) => text).join(" ");
    sheet.append(line);
  }
  return sheet;
}
