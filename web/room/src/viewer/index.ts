/** Shows a document's bytes. Nothing in this folder sends anything. */

import { type Ask, Engine, TooSlow } from "./engine.ts";
import { Finding } from "./finding.ts";
import { type Form, type Layout, type Place, pageAt } from "./layout.ts";
import { selected } from "./nodes.ts";
import { type Passage, passage } from "./passage.ts";
import { PdfPages } from "./pdf.ts";
import { type Size, paperPage } from "./picture.ts";
import type { Citation, Inspection, Questions } from "./questions.ts";
import { MAX_LINKS, Source, isScan, pagesOf } from "./source.ts";
import type { Dictionary } from "./spelling.ts";
import { showText } from "./text.ts";

const MAX_PAGES = 10_000;
/** So many pages of a PDF are reflowed at once. */
const FIRST_PAGES = 4;

export interface Viewer {
  /** Resolves to `undefined` for a document that cannot be shown. */
  show(bytes: Uint8Array, place: Place, form: Form): Promise<Shown | undefined>;
  /**
   * What a PDF or an office's file says of itself, with the text of its first `pages`. `undefined` if it is damaged, locked or too large.
   * Running out of time says nothing of the PDF, so that throws.
   */
  inspect(bytes: Uint8Array, pages: number): Promise<Inspection | undefined>;
  /** The citations in each of some texts of a line or so. `undefined` if that cannot be told. */
  citationsIn(texts: string[]): Promise<Citation[][] | undefined>;
  /** Whether each case is surely of the court that a citation has. */
  areOfCourt(citation: Citation, cases: Questions["courts"]["given"]["cases"]): Promise<boolean[] | undefined>;
}

export interface Shown {
  layout: Layout;
  finding: Finding;
  /** Pages count from 1. */
  goTo(page: number): void;
  /** What is selected, if anything is. */
  passage(): Promise<Passage | undefined>;
  citations(): Promise<Citation[]>;
  /** Of a PDF, in either form. */
  paperPage?(page: number): Promise<HTMLElement>;
}

/** By its bytes, not its name. Everything else, web pages and drawings too, is shown as plain text or not at all. */
export const isPdf = (bytes: Uint8Array) =>
  String.fromCharCode(...bytes.subarray(0, 1024))
    .trimStart()
    .startsWith("%PDF-");

/** `pack` has all that any document could need. Loading some of it later would tell the host what kind had been opened. */
export async function loadViewer(pack: ArrayBuffer): Promise<Viewer> {
  const files = unpack(pack);
  const engine = new Engine(files.get("worker.js")!, await WebAssembly.compile(files.get("viewer.wasm")!));
  const dictionary = new Set(new TextDecoder().decode(files.get("words.txt")).split("\n"));
  await engine.ready;
  performance.mark("viewer loaded");
  return {
    show: (bytes, place, form) => show(engine, dictionary, bytes, place, form),
    citationsIn: (texts) =>
      engine
        .about(new Uint8Array())({ ask: "citations", texts, most: 1000 })
        .catch(() => undefined),
    areOfCourt: ({ forum }, cases) =>
      engine
        .about(new Uint8Array())({ ask: "courts", forum, cases })
        .catch(() => undefined),
    async inspect(bytes, pages) {
      try {
        const ask = engine.about(bytes);
        const found = await (isPdf(bytes) ? inspectPdf(ask, Math.min(pages, MAX_PAGES)) : ask({ ask: "extract" }));
        return found && { ...found, title: found.title ?? undefined };
      } catch (problem) {
        if (!(problem instanceof TooSlow)) throw problem;
        throw new Error("the browser took too long to read this file. Try again, or use the command.");
      }
    },
  };
}

async function inspectPdf(ask: Ask, pages: number, from?: unknown): Promise<Inspection | undefined> {
  const answer = await ask({ ask: "inspect", pages, from });
  if (!answer) return;
  const { rest, ...part } = answer;
  if (!rest) return part;
  const later = await inspectPdf(ask, pages, rest);
  return later && { ...part, pages: [...part.pages, ...later.pages], areScans: [...part.areScans, ...later.areScans] };
}

async function show(engine: Engine, dictionary: Dictionary, bytes: Uint8Array, given: Place, form: Form) {
  const trouble = new AbortController();
  const signal = AbortSignal.any([given.signal, trouble.signal]);
  const place = { ...given, signal, onTrouble: () => void (signal.aborted || (trouble.abort(), given.onTrouble())) };
  const asking = engine.about(bytes, signal);
  const ask: Ask = (question) => asking(question).catch(() => void place.onTrouble());
  const onGap = () => signal.aborted || place.onGap();

  if (!isPdf(bytes)) {
    const { text, isPartial } = (await ask({ ask: "decode" })) ?? {};
    if (!text?.trim()) return;
    if (isPartial) onGap();
    const source = new Source(pagesOf(text), ask, dictionary, onGap);
    const layout = await showText(source, await source.whole(), place, form);
    return layout && shown(source, layout, place);
  }
  const sizes = await ask({ ask: "sizes" });
  const isSane = (size: Size) => size.every((side) => side >= 1 && side < 1e6);
  if (!sizes?.length || sizes.length > MAX_PAGES || !sizes.every(isSane)) return;
  const source = new Source(Array(sizes.length).fill(undefined), ask, dictionary, onGap);
  const first = form === "reflowed" && (await source.first(FIRST_PAGES));
  if (signal.aborted) return;
  const isReflowed = first && !isScan(first.pages);
  const layout = isReflowed ? await showText(source, first, place, form, true) : new PdfPages(source, sizes, place);
  const onPaper = (page: number) => paperPage(ask, page - 1, sizes[page - 1]);
  return layout && { ...shown(source, layout, place), paperPage: onPaper };
}

/** What is the same in every layout. */
function shown(source: Source, layout: Layout, place: Place): Shown {
  const [{ desk, signal }, { sheets }] = [place, layout];
  let wentTo = -1;
  // The last pages may be too short to reach the top.
  const notePage = () =>
    desk.scrollTop === wentTo || place.onPage(1 + pageAt(sheets, desk.scrollTop + desk.clientHeight / 3));
  desk.addEventListener("scroll", notePage, { signal });
  // Copying cannot wait for the text, and some browsers do not let Quote wait for long.
  const readAhead = () => getSelection()!.isCollapsed || (getSelection()!.containsNode(desk, true) && source.whole());
  document.addEventListener("selectionchange", readAhead, { signal });
  const copy = (event: ClipboardEvent) => {
    const span = !(document.activeElement instanceof HTMLInputElement) && selected(sheets);
    if (!span) return;
    const lines = source.between(span);
    event.clipboardData!.setData("text/plain", layout instanceof PdfPages ? lines.replace(/^ +/gm, "") : lines);
    event.preventDefault();
  };
  if (layout.form === "original") document.addEventListener("copy", copy, { signal });
  return {
    layout,
    finding: new Finding(source, layout, place),
    goTo(page) {
      desk.scrollTop = sheets[page - 1].offsetTop - 8;
      wentTo = desk.scrollTop;
    },
    citations: async () => source.citations(await source.whole(), MAX_LINKS),
    async passage() {
      const span = selected(sheets);
      if (!span) return;
      const { parts, joiner } = await source.whole();
      return passage(parts, joiner, span);
    },
  };
}

/** The files that build.js has packed. */
function unpack(pack: ArrayBuffer): Map<string, Uint8Array<ArrayBuffer>> {
  let at = 0;
  const take = (bytes: number) => new Uint8Array(pack, (at += bytes) - bytes, bytes);
  const tableBytes = new DataView(take(4).buffer).getUint32(0, true);
  const table: [string, number][] = JSON.parse(new TextDecoder().decode(take(tableBytes)));
  return new Map(table.map(([name, bytes]) => [name, take(bytes)]));
}
