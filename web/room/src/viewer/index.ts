/** Shows a document's bytes. Nothing in this folder sends anything. */

import type { OnCitation } from "./links.ts";
import type { Inspection } from "./pdf.ts";
import { decode, showText, whole } from "./text.ts";

export interface Viewer {
  /** Resolves to `undefined` for a document that cannot be shown. */
  show(bytes: Uint8Array, place: Place, form: Form): Promise<Shown | undefined>;
  /** What a PDF says of itself, with the text of its first `pages`. */
  inspect(bytes: Uint8Array, pages: number): Promise<Inspection | undefined>;
}

/** A document is shown in its own pages and lines, or as a text that flows to fit the screen. */
export type Form = "original" | "reflowed";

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
  /** Called if a part of it is left out, such as a picture that is too large. */
  onGap(): void;
  /** Called when a person follows a citation, and never otherwise. */
  onCitation: OnCitation;
}

export interface Shown {
  /** It may differ from the one asked for: a scan has no text to reflow. */
  form: Form;
  /** The element of each page. */
  sheets: HTMLElement[];
  /** Resolves once every page has its height and its words, if they were not all there at first. */
  complete?(): Promise<void>;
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

/** `pack` has all that any document could need. Loading some of it later would tell the host what kind had been opened. */
export async function loadViewer(pack: ArrayBuffer): Promise<Viewer> {
  // It is part of this script, and is only run now.
  const { Pdfs } = await import("./pdf.ts");
  const pdfs = new Pdfs(unpack(pack));
  performance.mark("viewer loaded");
  return {
    async show(bytes, place, form) {
      if (isPdf(bytes)) return pdfs.show(bytes, place, form);
      const text = decode(bytes);
      return /[\0-\x06]/.test(text) || !text.trim() ? undefined : showText(whole(text), place, form);
    },
    inspect: async (bytes, pages) => (isPdf(bytes) ? pdfs.inspect(bytes, pages) : undefined),
  };
}

/** PDF.js's worker, fonts, character maps and image decoders, as build.js packs them. */
function unpack(pack: ArrayBuffer): Map<string, Uint8Array<ArrayBuffer>> {
  let at = 0;
  const take = (bytes: number) => new Uint8Array(pack, (at += bytes) - bytes, bytes);
  const tableBytes = new DataView(take(4).buffer).getUint32(0, true);
  const table: [string, number][] = JSON.parse(new TextDecoder().decode(take(tableBytes)));
  return new Map(table.map(([name, bytes]) => [name, take(bytes)]));
}
