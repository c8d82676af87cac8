/** Shows a text page by page, either reflowed or in its own lines. */

import { make } from "../dom.ts";
import { type Form, type Layout, type Place, keepPlaceAtAnyWidth, keepingPlace } from "./layout.ts";
import { type Links, linked, nodeOf } from "./nodes.ts";
import type { PageText } from "./lines.ts";
import { spotOf } from "./pieces.ts";
import { type Block, reflow } from "./reflow.ts";
import { MAX_LINKS, type Reading, type Source, isScan } from "./source.ts";

/** Beyond these a text is shown as it is, since the elements could end the tab. The longest real opinions have a third. */
const MAX_REFLOWED = { lines: 30_000, characters: 1_500_000 };
const WIDEST_LAYOUT = 132;

/** `first` are the pages to be shown at once. The rest follow when the person moves on. */
export async function showText(source: Source, first: Reading, place: Place, form: Form, isOfPdf = false) {
  const { desk, signal, onCitation } = place;
  const sheets = source.texts.map((_, at) =>
    make("div", { class: "sheet text", role: "group", "aria-label": `Page ${at + 1}`, "data-page": `${at + 1}` }),
  );
  const all = make("div", { class: `texts ${form}` }, ...sheets);
  let filled = 0;
  const fillIn = async (reading: Reading) => {
    const { pages, lineCount } = reading;
    const characters = pages.reduce((sum, { text }) => sum + text.length, 0);
    const isShort = lineCount < MAX_REFLOWED.lines && characters <= MAX_REFLOWED.characters;
    const links = { citations: isShort ? await source.citations(reading, MAX_LINKS) : [], onCitation };
    const contents =
      isShort && form === "reflowed"
        ? reflow(reading.parts, reading.joiner).map((blocks) => blocks.map((block) => elementOf(block, links)))
        : asWritten(pages, all, links).map((pre) => [pre]);
    // The last page so far is made again, since a word that it broke can now be completed.
    for (let at = Math.max(0, filled - 1); at < pages.length; at++) {
      sheets[at].replaceChildren(...contents[at]);
      // The style sheet has its words, so that they are neither found nor quoted.
      if (isOfPdf && isScan([pages[at]])) sheets[at].append(make("p", { class: "little-text" }));
    }
    filled = pages.length;
  };
  await fillIn(first);
  if (signal.aborted) return;
  desk.replaceChildren(all);
  desk.scrollTo(0, 0);
  keepPlaceAtAnyWidth(place, sheets);
  performance.mark("drawn");

  let completing: Promise<void> | undefined;
  const complete = filled < sheets.length ? () => (completing ??= source.whole().then(fillIn)) : undefined;
  if (complete) desk.addEventListener("scroll", () => desk.scrollTop > 0 && complete(), { signal });
  return {
    form,
    sheets,
    complete,
    zoom: (factor) => keepingPlace(desk, sheets, () => all.style.setProperty("--zoom", `${factor}`)),
    paperNow: () => sheets.map((sheet) => make("section", { class: form }, ...sheet.cloneNode(true).childNodes)),
  } satisfies Layout;
}

function elementOf({ kind, pieces }: Block, links: Links): HTMLElement {
  const element = make("p", { class: `block-${kind}`, dir: "auto" });
  for (const node of kind === "running" ? pieces.map(nodeOf) : linked(pieces, links)) element.append(node);
  return element;
}

/** Text that was laid out in lines keeps them, at a size that fits. Text with a paragraph to a line flows. */
function asWritten(pages: PageText[], holder: HTMLElement, links: Links): HTMLElement[] {
  const widths = pages
    .flatMap(({ text }) => text.split("\n"))
    .map((line) => line.trimEnd().length)
    .filter(Boolean)
    .sort((a, b) => a - b);
  const columns = widths[Math.floor(widths.length * 0.98)];
  holder.style.setProperty("--columns", `${Math.max(columns + 2, 80)}`);
  const kind = columns > WIDEST_LAYOUT ? "flowing" : "laid-out";
  return pages.map(({ text }, page) => make("pre", { class: kind }, ...linked([{ text, at: spotOf(page) }], links)));
}
