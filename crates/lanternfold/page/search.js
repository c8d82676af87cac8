// The finder: search as you type, and choosing a result by mouse or keyboard.

import * as api from "./api.js";
import { byId, counted, make, number, setText, size } from "./dom.js";
import { describe } from "./names.js";
import { openListed, openName } from "./reader.js";

const SHOWN = 50;
const [query, list] = [byId("query"), byId("results")];
let documents = [];
let chosen = 0;
let shown = {};
let searching = null;

/** Brings the results up to what is typed. One search runs at a time, and keys pressed meanwhile share the next. */
function search() {
  searching ??= (async () => {
    let typed;
    do {
      typed = query.value;
      // The banner or the catalog's progress already says why a search can fail.
      const results = await api.search(typed, SHOWN).catch(() => null);
      if (results) show(typed, results);
    } while (typed !== query.value);
    searching = null;
  })();
}

function show(typed, results) {
  // When only the catalog has changed, the choice stays on its document.
  const kept = typed === shown.typed ? results.documents.findIndex(({ name }) => name === documents[chosen]?.name) : 0;
  if (typed !== shown.typed) list.scrollTop = 0;
  shown = { typed, snapshot: results.snapshot };
  documents = results.documents;
  list.replaceChildren(...documents.map(row));
  query.ariaExpanded = documents.length > 0;
  setText("count", summary(typed.trim(), results));
  choose(Math.max(kept, 0));
}

export function summary(typed, { total, documents }) {
  if (total === 0) return typed ? "No name matches. Try fewer words, or the docket number." : "The library is empty.";
  const cut = documents.length < total ? `, ${typed ? "best" : "first"} ${documents.length} shown` : "";
  if (documents[0]?.near === "words") return `No name has every word. ${number(total)} with most of them${cut}`;
  return `${counted(total, "document")}${typed ? " found" : " in the library"}${cut}`;
}

function row({ name, bytes, slots }, position) {
  const { title, details, kind } = describe(name);
  const element = make(
    "li",
    { id: `result-${position}`, role: "option", title: name },
    make("span", { class: "title" }, title),
    kind && make("span", { class: "kind" }, kind),
    make("span", { class: "details" }, [...details, size(bytes), ...(slots > 1 ? ["long"] : [])].join(" · ")),
  );
  element.addEventListener("click", (event) => {
    // A double click is one opening.
    if (event.detail <= 1) openResult(position);
  });
  return element;
}

function choose(position) {
  chosen = position;
  documents.forEach(({ name }, index) => {
    list.children[index].ariaSelected = index === chosen;
    list.children[index].ariaCurrent = name === openName();
  });
  query.setAttribute("aria-activedescendant", list.children[chosen]?.id ?? "");
}

function openResult(position) {
  if (!documents[position]) return;
  openListed(documents[position]);
  choose(position);
}

query.addEventListener("input", search);
query.addEventListener("keydown", async (event) => {
  const step = { ArrowDown: 1, ArrowUp: -1, PageDown: 10, PageUp: -10 }[event.key];
  if (event.isComposing) return;
  if (step) {
    event.preventDefault();
    choose(Math.max(0, Math.min(chosen + step, documents.length - 1)));
    list.children[chosen]?.scrollIntoView({ block: "nearest" });
  } else if (event.key === "Enter" && !event.repeat) {
    await searching;
    openResult(chosen);
  } else if (event.key === "Escape") {
    query.value = "";
    search();
  }
});
byId("reader").addEventListener("closed", () => choose(chosen));

export function update({ catalog, download, refresh_problem }) {
  byId("arrival").hidden = Boolean(catalog);
  if (catalog) {
    if (catalog.snapshot !== shown.snapshot) search();
    return;
  }
  const progress = byId("arrival-progress");
  progress.hidden = Boolean(refresh_problem && !download);
  if (progress.hidden) {
    setText("count", "The catalog has not arrived.");
    setText("arrival-title", refresh_problem.error === "not_authorised" ? "This profile is not accepted" : "Waiting for the library");
    setText("arrival-detail", `The reading room keeps trying. Last time: ${refresh_problem.message}`);
    return;
  }
  if (download) Object.assign(progress, { max: download.parts, value: download.parts_done });
  setText("count", "Search starts when the catalog is here.");
  setText("arrival-title", "Fetching the catalog");
  setText("arrival-detail", "Every reader fetches the whole list of names, once, so that no search ever leaves this computer.");
}
