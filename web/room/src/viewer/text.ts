/** Shows a text page by page, either reflowed or in its own lines. */

import { make } from "../dom.ts";
import type { Form, Place, Shown } from "./index.ts";
import { linked } from "./links.ts";
import { type Block, reflow } from "./reflow.ts";

const MAX_PAGES = 2000;
/** Beyond these a text is shown as it is, since the elements could end the tab. The longest real opinions have a third. */
const MAX_REFLOWED = { lines: 30_000, characters: 1_500_000 };
const MAX_LINKS = 5000;
const MAX_MATCHES = 5000;
const WIDEST_LAYOUT = 132;
/** A page of a scan may have a clerk's stamp as text, but not as many characters as this. */
const FEWEST_CHARACTERS_A_PAGE = 200;

/** The text of each page. A PDF gives only its `first` pages at once, since reading them all may outlast the quiet. */
export interface Pages {
  count: number;
  first: string[];
  all?(): Promise<string[]>;
}

/** A form feed parts two pages. Blank pages within a text stay, so that its numbers are those of the PDF that it came from. */
export function whole(text: string): Pages {
  const split = text.split("\f");
  while (!split.at(-1)!.trim()) split.pop();
  const first = split.length > MAX_PAGES ? [text] : split;
  return { count: first.length, first };
}

/** Whether these pages of a PDF have so little text that what they say must be in pictures. */
export const isScan = (pages: string[]) =>
  pages.join("").replace(/\s+/g, "").length < FEWEST_CHARACTERS_A_PAGE * pages.length;

export function showText(
  pages: Pages,
  { desk, signal, onPage, onMatches, onCitation, onGap }: Place,
  form: Form,
): Shown {
  const sheets = Array.from({ length: pages.count }, (_, at) =>
    make("div", { class: "sheet text", role: "group", "aria-label": `Page ${at + 1}`, "data-page": `${at + 1}` }),
  );
  const all = make("div", { class: `texts ${form}` }, ...sheets);
  let filled = 0;
  const fillIn = (texts: string[]) => {
    let links = 0;
    const withLinks = (text: string) => {
      const parts = links < MAX_LINKS ? linked(text, onCitation) : [text];
      links += parts.length >> 1;
      return parts;
    };
    const contents =
      form === "reflowed" && isReflowable(texts.join(""))
        ? reflow(texts).map((blocks) => blocks.map((block) => elementOf(block, withLinks)))
        : asWritten(texts, all).map((pre) => [pre]);
    // The last page so far is made again, since a word that it broke can now be completed.
    for (let at = Math.max(0, filled - 1); at < texts.length; at++) {
      sheets[at].replaceChildren(...contents[at]);
      // The style sheet has its words, so that they are neither found nor quoted.
      if (pages.all && isScan([texts[at]])) sheets[at].append(make("p", { class: "little-text" }));
    }
    filled = texts.length;
  };
  fillIn(pages.first);
  desk.replaceChildren(all);
  desk.scrollTo(0, 0);
  performance.mark("drawn");

  let completing: Promise<void> | undefined;
  const complete = pages.all && (() => (completing ??= pages.all!().then(fillIn, onGap)));
  if (complete) desk.addEventListener("scroll", () => desk.scrollTop > 0 && complete(), { signal });

  let wentTo = -1;
  const notePage = () => {
    // The last pages may be too short to reach the top.
    if (desk.scrollTop === wentTo) return;
    onPage(
      Math.max(1, 1 + sheets.findLastIndex(({ offsetTop }) => offsetTop <= desk.scrollTop + desk.clientHeight / 3)),
    );
  };
  desk.addEventListener("scroll", notePage, { signal });
  if (form === "original") desk.addEventListener("copy", copyWholeWords, { signal });
  signal.addEventListener("abort", () => CSS.highlights?.clear());

  let matches: Range[] = [];
  let current = 0;
  return {
    form,
    sheets,
    complete,
    goTo(page) {
      desk.scrollTop = sheets[page - 1].offsetTop - 8;
      wentTo = desk.scrollTop;
    },
    zoom(factor) {
      const place = desk.scrollTop / desk.scrollHeight;
      all.style.setProperty("--zoom", `${factor}`);
      desk.scrollTo((desk.scrollWidth - desk.clientWidth) / 2, place * desk.scrollHeight);
    },
    find(query, step) {
      const top = desk.getBoundingClientRect().top;
      if (step === 0) {
        matches = query.trim() ? rangesOf(pattern(query), sheets) : [];
        current = Math.max(
          0,
          matches.findIndex((range) => range.getBoundingClientRect().top >= top),
        );
      } else current = (current + step + matches.length) % Math.max(1, matches.length);
      onMatches(current + 1, matches.length);
      CSS.highlights?.set("match", new Highlight(...matches));
      CSS.highlights?.set("chosen-match", new Highlight(...matches.slice(current, current + 1)));
      if (matches[current])
        desk.scrollTop += matches[current].getBoundingClientRect().top - top - desk.clientHeight / 4;
    },
    paperNow: () => sheets.map((sheet) => make("section", { class: form }, ...sheet.cloneNode(true).childNodes)),
  };
}

const isReflowable = (text: string) =>
  text.length <= MAX_REFLOWED.characters && text.split(/\r?\n|\r/, MAX_REFLOWED.lines).length < MAX_REFLOWED.lines;

function elementOf({ kind, text }: Block, withLinks: (text: string) => (Node | string)[]): HTMLElement {
  // The line break keeps the last word of one block apart from the first of the next, for finding.
  const contents = kind === "running" ? [text] : withLinks(text);
  return make("p", { class: `block-${kind}` }, ...contents, "\n");
}

/** Text that was laid out in lines keeps them, at a size that fits. Text with a paragraph to a line flows. */
function asWritten(pages: string[], holder: HTMLElement): HTMLElement[] {
  const widths = pages
    .flatMap((page) => page.split("\n"))
    .map((line) => line.trimEnd().length)
    .filter(Boolean)
    .sort((a, b) => a - b);
  const columns = widths[Math.floor(widths.length * 0.98)];
  holder.style.setProperty("--columns", `${Math.max(columns + 2, 80)}`);
  return pages.map((page) => make("pre", { class: columns > WIDEST_LAYOUT ? "flowing" : "laid-out" }, page));
}

function copyWholeWords(event: ClipboardEvent) {
  event.clipboardData!.setData("text/plain", `${getSelection()}`.replace(/\u00ad(?:[ \r]*\n\s*)?/g, ""));
  event.preventDefault();
}

export function decode(bytes: Uint8Array): string {
  const wide = { "255,254": "utf-16le", "254,255": "utf-16be" }[bytes.subarray(0, 2).join()];
  try {
    return new TextDecoder(wide ?? "utf-8", { fatal: true }).decode(bytes);
  } catch {
    return new TextDecoder("windows-1252").decode(bytes);
  }
}

/** Matches across the ends of lines, through a word that one of them breaks, and whichever way quotes are curled. */
function pattern(query: string): RegExp {
  const ALIKE = ["'‘’", '"“”', "-‐–—\u00ad"];
  const one = (character: string) => {
    const alike = ALIKE.find((set) => set.includes(character));
    return alike ? `[${alike}](?:[ \\r]*\\n\\s*)?` : `\\u{${character.codePointAt(0)!.toString(16)}}`;
  };
  const word = (letters: string) => [...letters].map(one).join("(?:[-\u00ad][ \\r]*\\n\\s*|\u00ad)?");
  return new RegExp(query.trim().split(/\s+/).map(word).join("\\s+"), "giu");
}

function rangesOf(pattern: RegExp, sheets: HTMLElement[]): Range[] {
  const ranges = [];
  for (const sheet of sheets) {
    // Matches come in order, so one walk over the page's pieces of text finds them all.
    const walker = document.createTreeWalker(sheet, NodeFilter.SHOW_TEXT);
    let [node, start] = [walker.nextNode() as Text, 0];
    const locate = (at: number): [Text, number] => {
      while (start + node.length < at) [start, node] = [start + node.length, walker.nextNode() as Text];
      return [node, at - start];
    };
    for (const { index, 0: found } of sheet.textContent.matchAll(pattern)) {
      const range = new Range();
      range.setStart(...locate(index));
      range.setEnd(...locate(index + found.length));
      if (ranges.push(range) === MAX_MATCHES) return ranges;
    }
  }
  return ranges;
}
