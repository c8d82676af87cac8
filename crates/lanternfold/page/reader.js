// The open document. Opening is one retrieval; showing and saving use the bytes it brought.
// Nothing here asks the library anything else, least of all after a failure: only a person may try again.

import * as api from "./api.js";
import { announce, button, byId, icon, make, number, setText, showView, size } from "./dom.js";
import { describe } from "./names.js";
import { pdfSheets } from "./pdf.js";
import { noteOpening } from "./status.js";

const ZOOMS = [0.6, 0.8, 1, 1.25, 1.5, 2];
/** The same for every long document, or the number would tell of its length. */
const LONG_SLOTS = 16;
const MAX_TEXT_PAGES = 2000;
const WIDEST_LAYOUT = 132;
const sheets = byId("sheets");
/** `{ name, ended, bytes }`, where `ended` aborts when another document takes its place. */
let current = null;
let zoom = 1;

export const openName = () => current?.name;

/** For a document that the list knows to be long, this sends nothing: the person chooses first. */
export function openListed({ name, slots, text }) {
  if (slots === 1) return open(name);
  begin(name);
  notify(longChoice(name, text));
}

async function open(name, long) {
  const opening = begin(name);
  const waiting = "Every server is working through its share. None of them knows what for.";
  notify({ symbol: "split", title: "Retrieving privately", detail: waiting, extra: make("progress", { "aria-label": "Retrieving" }) });
  const { bytes, snapshot, problem } = await api.retrieve(name, long).catch((problem) => ({ problem }));
  noteOpening(problem?.kind === "refused");
  if (opening !== current) return;
  if (problem) return notify(failure(problem, name, long));

  opening.bytes = bytes;
  showFrame();
  setText("details", `${name} · ${size(bytes.length)}`);
  setText("verified", `Verified at snapshot ${number(snapshot)}.`);
  sheets.replaceChildren();
  const pages = await (isPdf(bytes) ? pdfSheets(bytes, sheets, opening.ended.signal).catch(() => null) : textSheets(bytes));
  if (opening !== current) return;
  if (!pages) return notify(cannotShow(bytes));
  sheets.replaceChildren(...pages);
  announce(`${describe(name).title} is open, verified at snapshot ${snapshot}.`);
}

function begin(name) {
  current?.ended.abort();
  current = name === null ? null : { name, ended: new AbortController() };
  setText("title", current ? describe(name).title : "");
  setText("details", name ?? "");
  sheets.replaceChildren();
  showFrame();
  return current;
}

function showFrame() {
  byId("welcome").hidden = Boolean(current);
  byId("heading").hidden = sheets.hidden = !current;
  for (const id of ["seal", "save", "smaller", "larger"]) byId(id).hidden = !current?.bytes;
}

function notify({ tone, symbol = "alert", title, detail, cause, extra }) {
  // Focus on a button that is about to go would be lost to the top of the page.
  if (document.activeElement === document.body || sheets.contains(document.activeElement)) {
    sheets.focus({ focusVisible: false });
  }
  const parts = [icon(symbol), make("h3", {}, title), make("p", {}, detail), cause && make("small", {}, cause), extra];
  sheets.replaceChildren(make("div", { class: "notice", "data-tone": tone }, ...parts));
  announce(`${title}. ${detail}`);
}

function longChoice(name, text) {
  const whole = button("Retrieve the whole document", () => open(name, LONG_SLOTS), text ? undefined : "primary");
  const choices = [text && button("Read its text", () => open(text), "primary"), whole].filter(Boolean);
  const ofText = text ? "Reading its text looks to the servers like opening any other document. " : "";
  const detail = `${ofText}If you retrieve the whole of it, they can tell that you asked for a long document, though not which.`;
  return { symbol: "split", title: "This is a long document", detail, extra: make("div", { class: "actions" }, ...choices) };
}

function failure({ kind, message }, name, long) {
  const status = button("See the library’s status", () => showView("status"));
  const retry = () => make("div", { class: "actions" }, button("Try again", () => open(name, long), "primary"), status);
  switch (kind) {
    case "not_found": {
      const detail = "It has been deleted since the list was made. To the servers this looked like any other retrieval.";
      return { symbol: "search", title: "This document is not in the library", detail };
    }
    case "long":
      return longChoice(name);
    case "refused": {
      const detail = "Too few servers answered, or they are too busy. The attempt revealed nothing about what you wanted.";
      return { tone: "warn", title: "The library cannot answer right now", detail, cause: message, extra: retry() };
    }
    case "verification": {
      // No button: whoever spoiled the answer could learn from a prompt second try that it mattered.
      const detail = "What came back does not match what the library signed, so none of it is shown. Tell whoever runs your library.";
      return { tone: "bad", title: "The answer failed verification", detail, cause: message };
    }
    case "closed":
      return { tone: "bad", title: "The reading room has stopped", detail: "Start Lanternfold again to go on reading." };
    default:
      return { tone: "bad", title: "This document could not be opened", detail: message, extra: retry() };
  }
}

// By its bytes, not its name. Everything else, web pages and drawings too, is shown as plain text or not at all.
const isPdf = (bytes) => String.fromCharCode(...bytes.subarray(0, 1024)).trimStart().startsWith("%PDF-");

function textSheets(bytes) {
  const wide = { "255,254": "utf-16le", "254,255": "utf-16be" }[bytes.subarray(0, 2).join()];
  let text;
  try {
    text = new TextDecoder(wide ?? "utf-8", { fatal: true }).decode(bytes);
  } catch {
    text = new TextDecoder("windows-1252").decode(bytes);
  }
  if (/[\0-\x06]/.test(text)) return null;
  const pages = text.split("\f").filter((page) => page.trim());
  if (pages.length === 0) return null;
  // Text that was laid out in lines keeps them, at a size that fits. Text with a paragraph to a line flows.
  const widths = text.split("\n").map((line) => line.trimEnd().length).filter(Boolean).sort((a, b) => a - b);
  const columns = widths[Math.floor(widths.length * 0.98)];
  sheets.style.setProperty("--columns", Math.max(columns + 2, 80));
  const style = columns > WIDEST_LAYOUT ? "flowing" : "laid-out";
  const sheet = (page) => make("div", { class: "sheet text" }, make("pre", { class: style }, page));
  return (pages.length > MAX_TEXT_PAGES ? [text] : pages).map(sheet);
}

function cannotShow(bytes) {
  if (bytes.length === 0) return { symbol: "search", title: "This document is empty", detail: "It arrived intact, and holds nothing." };
  const why = isPdf(bytes) ? "This PDF is damaged, locked or too complex to draw." : "The reading room shows PDFs and plain text.";
  return { symbol: "save", title: "This document cannot be shown here", detail: `${why} It arrived intact, and you can save it.` };
}

byId("save").addEventListener("click", () => {
  const href = URL.createObjectURL(new Blob([current.bytes], { type: "application/octet-stream" }));
  make("a", { href, download: current.name.split("/").pop() }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
});

byId("close").addEventListener("click", () => {
  begin(null);
  byId("reader").dispatchEvent(new Event("closed"));
  byId("query").focus();
});

for (const [id, step] of [["smaller", -1], ["larger", 1]]) {
  byId(id).addEventListener("click", () => {
    const place = sheets.scrollTop / sheets.scrollHeight;
    zoom = ZOOMS[ZOOMS.indexOf(zoom) + step] ?? zoom;
    sheets.style.setProperty("--zoom", zoom);
    sheets.scrollTo((sheets.scrollWidth - sheets.clientWidth) / 2, place * sheets.scrollHeight);
    announce(`Zoom ${Math.round(zoom * 100)}%`);
  });
}
