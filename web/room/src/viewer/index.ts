/** Shows a document's bytes. Nothing in this folder sends anything once `loadViewer` has resolved. */

import { sleep } from "../dom.ts";
import type { Inspection } from "./pdf.ts";
import { showText } from "./text.ts";

const RETRY_MS = 3000;

export interface Viewer {
  /** Resolves to `undefined` for a document that cannot be shown. */
  show(bytes: Uint8Array, place: Place): Promise<Shown | undefined>;
  /** What a PDF says of itself, with the text of its first `pages`. */
  inspect(bytes: Uint8Array, pages: number): Promise<Inspection | undefined>;
}

export interface Listeners {
  onPage(page: number): void;
  onMatches(current: number, total: number): void;
}

export interface Place extends Listeners {
  /** The element that scrolls. */
  desk: HTMLElement;
  /** Ends the showing. */
  signal: AbortSignal;
  /** Called if the document proves too much to draw, which may be after it was first shown. */
  onTrouble(): void;
}

export interface Shown {
  pages: number;
  goTo(page: number): void;
  /** At 1, a page fits the desk's width. */
  zoom(factor: number): void;
  /** Starts a search with a step of 0, and goes to the next or the previous match with 1 or -1. */
  find(query: string, step: 0 | 1 | -1): void;
  /** Every page for printing, if they can be had at once, or else one page. */
  paperNow?(): HTMLElement[];
  paperPage?(page: number): Promise<HTMLElement>;
}

/** By its bytes, not its name. Everything else, web pages and drawings too, is shown as plain text or not at all. */
export const isPdf = (bytes: Uint8Array) =>
  String.fromCharCode(...bytes.subarray(0, 1024))
    .trimStart()
    .startsWith("%PDF-");

/** Loads all that any document could need. Loading some of it later would tell the host what kind had been opened. */
export async function loadViewer(): Promise<Viewer> {
  const [{ Pdfs }, files] = await Promise.all([import("./pdf.ts"), fetchFiles()]);
  const pdfs = new Pdfs(files);
  performance.mark("viewer loaded");
  return {
    show: async (bytes, place) => (isPdf(bytes) ? pdfs.show(bytes, place) : showText(bytes, place)),
    inspect: async (bytes, pages) => (isPdf(bytes) ? pdfs.inspect(bytes, pages) : undefined),
  };
}

/** PDF.js's worker, fonts, character maps and image decoders, as build.js packs them. */
async function fetchFiles(): Promise<Map<string, Uint8Array<ArrayBuffer>>> {
  for (; ; await sleep(RETRY_MS)) {
    const arriving = fetch("viewer.bin", { priority: "low" }).then((reply) => (reply.ok ? reply.arrayBuffer() : null));
    const pack = await arriving.catch(() => null);
    if (!pack) continue;
    let at = 0;
    const take = (bytes: number) => new Uint8Array(pack, (at += bytes) - bytes, bytes);
    const tableBytes = new DataView(take(4).buffer).getUint32(0, true);
    const table: [string, number][] = JSON.parse(new TextDecoder().decode(take(tableBytes)));
    return new Map(table.map(([name, bytes]) => [name, take(bytes)]));
  }
}
