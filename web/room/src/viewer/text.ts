/** Shows plain text, with a page for each form feed. */

import { make } from "../dom.ts";
import type { Place, Shown } from "./index.ts";

const MAX_PAGES = 2000;
const MAX_MATCHES = 5000;
const WIDEST_LAYOUT = 132;

export function showText(bytes: Uint8Array, { desk, signal, onPage, onMatches }: Place): Shown | undefined {
  const text = decode(bytes);
  if (/[\0-\x06]/.test(text) || !text.trim()) return;
  // Blank pages within a text stay, so that its numbers are those of the PDF that it came from.
  const split = text.split("\f");
  while (!split.at(-1)!.trim()) split.pop();
  const pages = split.length > MAX_PAGES ? [text] : split;
  // Text that was laid out in lines keeps them, at a size that fits. Text with a paragraph to a line flows.
  const widths = text
    .split("\n")
    .map((line) => line.trimEnd().length)
    .filter(Boolean)
    .sort((a, b) => a - b);
  const columns = widths[Math.floor(widths.length * 0.98)];
  const pre = (page: string) => make("pre", { class: columns > WIDEST_LAYOUT ? "flowing" : "laid-out" }, page);
  const sheets = pages.map((page, at) =>
    make("div", { class: "sheet text", role: "group", "aria-label": `Page ${at + 1}` }, pre(page)),
  );
  const all = make("div", { class: "texts" }, ...sheets);
  all.style.setProperty("--columns", `${Math.max(columns + 2, 80)}`);
  desk.replaceChildren(all);
  desk.scrollTo(0, 0);
  performance.mark("drawn");

  let wentTo = -1;
  const notePage = () => {
    // The last pages may be too short to reach the top.
    if (desk.scrollTop === wentTo) return;
    onPage(
      Math.max(1, 1 + sheets.findLastIndex(({ offsetTop }) => offsetTop <= desk.scrollTop + desk.clientHeight / 3)),
    );
  };
  desk.addEventListener("scroll", notePage, { signal });
  desk.addEventListener("copy", copyWholeWords, { signal });
  signal.addEventListener("abort", () => CSS.highlights?.clear());

  let matches: Range[] = [];
  let current = 0;
  return {
    pages: pages.length,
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
    paperNow: () => pages.map(pre),
  };
}

function copyWholeWords(event: ClipboardEvent) {
  event.clipboardData!.setData("text/plain", `${getSelection()}`.replace(/\u00ad(?:[ \r]*\n\s*)?/g, ""));
  event.preventDefault();
}

function decode(bytes: Uint8Array): string {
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
  for (const node of sheets.map((sheet) => sheet.firstChild!.firstChild)) {
    for (const { index, 0: found } of node?.textContent!.matchAll(pattern) ?? []) {
      const range = new Range();
      range.setStart(node!, index);
      range.setEnd(node!, index + found.length);
      if (ranges.push(range) === MAX_MATCHES) return ranges;
    }
  }
  return ranges;
}
