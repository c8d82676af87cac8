/** What the page gives the viewer to show a document in, and what each way of showing it gives back. */

import { type OnCitation } from "./nodes.ts";
import { lastUpTo } from "./pieces.ts";

/** A document is shown in its own pages and lines, or as a text that flows to fit the screen. */
export type Form = "original" | "reflowed";

export interface Listeners {
  onPage(page: number): void;
  onMatches(current: number, total: number, areSimilar: boolean): void;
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

export interface Layout {
  /** It may differ from the one asked for: a scan has no text to reflow. */
  form: Form;
  /** The element of each page. */
  sheets: HTMLElement[];
  /** Resolves once every page has its height and its words, if they were not all there at first. */
  complete?(): Promise<void>;
  /** At 1, a page fits the desk's width. */
  zoom(factor: number): void;
  /** Set by whoever needs to know when a page's words have come onto the screen. */
  onWords?(): void;
  /** Every page for printing, if they can be had at once. */
  paperNow?(): HTMLElement[];
}

/** A page counts as at the top of the desk with so much room above it. */
export const ABOVE_A_PAGE_PX = 16;

/** The page, from 0, that is so far down the desk's contents. */
export const pageAt = (sheets: HTMLElement[], top: number) =>
  Math.max(
    0,
    lastUpTo(sheets, ({ offsetTop }) => offsetTop, top),
  );

/**
 * For text that flows anew when the desk's width changes, as when a phone is turned. By the time that a script hears of it the
 * pages have moved, so the place is noted at each scroll.
 */
export function keepPlaceAtAnyWidth({ desk, signal }: Place, sheets: HTMLElement[]) {
  let [width, sheet, part] = [desk.clientWidth, sheets[0], 0];
  const note = () => {
    if (desk.clientWidth !== width) return;
    sheet = sheets[pageAt(sheets, desk.scrollTop + ABOVE_A_PAGE_PX)];
    part = Math.max(0, desk.scrollTop - sheet.offsetTop) / (sheet.offsetHeight || 1);
  };
  const resizes = new ResizeObserver(() => {
    // A desk has no width while another view is shown.
    if ([0, width].includes(desk.clientWidth)) return;
    width = desk.clientWidth;
    if (part > 0 || sheet !== sheets[0]) desk.scrollTop = sheet.offsetTop + part * sheet.offsetHeight;
  });
  desk.addEventListener("scroll", note, { signal });
  resizes.observe(desk);
  signal.addEventListener("abort", () => resizes.disconnect());
}

/** Keeps the same part of a page in the middle of the desk while its size changes. */
export function keepingPlace(desk: HTMLElement, sheets: HTMLElement[], change: () => void) {
  const sheet = sheets[pageAt(sheets, desk.scrollTop)];
  const part = desk.scrollTop && (desk.scrollTop - sheet.offsetTop) / (sheet.offsetHeight || 1);
  const across = (desk.scrollLeft + desk.clientWidth / 2) / (desk.scrollWidth || 1);
  change();
  desk.scrollTo(across * desk.scrollWidth - desk.clientWidth / 2, part && sheet.offsetTop + part * sheet.offsetHeight);
}
