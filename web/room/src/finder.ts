/** The finder: search as you type, and choosing a result by mouse or keyboard. */

import { byId, counted, input, make, number, onClick, setText, size } from "./dom.ts";
import type { Library } from "./library.ts";
import { parseLink } from "./links.ts";
import { describe } from "./names.ts";
import type { Openings } from "./opening.ts";
import type { Hit, Page } from "./search/index.ts";
import { parseYears } from "./search/years.ts";

const PAGE_SIZE = 30;
const NEAR_MISSES = {
  beginning: undefined,
  spelling: "Near miss: spelled differently",
  details: "Near miss: the citation, number or year is not borne out",
  words: "Near miss: lacks some of your words",
};
const UNCONFIRMED = "Citation not confirmed: this may be another case of that name";

export function summary(isSearch: boolean, { total, found, documents }: Page): string {
  if (!isSearch) return total === 0 ? "The library is empty." : `${counted(total, "document")} in the library`;
  if (total === 0) return "Nothing matches. Try fewer words, or the docket number.";
  const near = `${number(total - found)} near ${total - found === 1 ? "miss" : "misses"}`;
  if (found > 0 && documents[0].unconfirmed)
    return `No document is known by that citation. ${counted(total, "document")} may match`;
  if (found > 0) return `${counted(found, "document")} found${total > found ? `, and ${near}` : ""}`;
  // While a word is half typed, nothing can match it yet.
  return documents[0].near === "beginning" ? `${counted(total, "document")} may match` : `No exact match. ${near}`;
}

export function startFinder(library: Library, openings: Openings) {
  const [query, court, years, list] = [input("query"), input("court"), input("years"), byId("results")];
  let shown: { asked?: string; snapshot?: number; page?: Page } = {};
  let documents: Hit[] = [];
  let chosen = 0;
  let wanted = PAGE_SIZE;
  let searching: Promise<void> | undefined;
  const asked = () => JSON.stringify([query.value, court.value, years.value]);

  /** Brings the results up to what is typed. One search runs at a time, and keys pressed meanwhile share the next. */
  function search() {
    searching ??= (async () => {
      for (let step; (step = nextStep());) await step();
    })().finally(() => (searching = undefined));
  }

  function nextStep() {
    const now = { asked: asked(), snapshot: library.overview.catalog?.snapshot };
    if (now.snapshot === undefined) return;
    if (now.asked !== shown.asked) wanted = PAGE_SIZE;
    const isSame = now.asked === shown.asked && now.snapshot === shown.snapshot;
    const after = isSame ? shown.page?.next : undefined;
    if (isSame && !(after && documents.length < wanted)) return;
    return async () => {
      const span = parseYears(years.value);
      const limit = after ? wanted - documents.length : wanted;
      const page = await library.search({
        text: query.value,
        court: court.value,
        years: span ?? undefined,
        after,
        limit,
      });
      // When only the catalog has changed, the choice stays on its document.
      const kept = now.asked === shown.asked ? documents[chosen]?.name : undefined;
      if (now.asked !== shown.asked) byId("listed").scrollTop = 0;
      if (!after) (list.replaceChildren(), (documents = []));
      list.append(...page.documents.map((hit) => row(hit, documents.push(hit) - 1)));
      if (!shown.page) performance.mark("listed");
      shown = { ...now, page };
      choose(
        Math.max(
          0,
          documents.findIndex(({ name }) => name === kept),
        ),
      );
      report({ ...page, documents }, span === null);
    };
  }

  function report(page: Page, hasBadYears: boolean) {
    query.ariaExpanded = `${documents.length > 0}`;
    years.ariaInvalid = `${hasBadYears}`;
    list.hidden = documents.length === 0;
    if (!page.next && document.activeElement === byId("more")) byId("listed").focus();
    byId("more").hidden = !page.next;
    setText("more", `Show more (${number(page.total - documents.length)} left)`);
    const isSearch = [query, court, years].some(({ value }) => value.trim());
    if (parseLink(query.value.trim())) setText("count", "This is a link to a document. Press Enter to open it.");
    else setText("count", hasBadYears ? "Write a year as 2012, or years as 2010-2014." : summary(isSearch, page));
  }

  function row(hit: Hit, position: number) {
    const { title, facts, kind } = describe(hit.name, hit.details);
    const near = hit.near && NEAR_MISSES[hit.near];
    const isUnconfirmed = hit.unconfirmed && hit.near !== "details";
    const element = make(
      "li",
      { id: `result-${position}`, role: "option", title: hit.name },
      make("span", { class: "title" }, title),
      kind && make("span", { class: "kind" }, kind),
      make("span", { class: "details" }, [...facts, size(hit.bytes), ...(hit.parts > 1 ? ["long"] : [])].join(" · ")),
      near && make("span", { class: "near" }, near),
      isUnconfirmed && make("span", { class: "near" }, UNCONFIRMED),
    );
    // A double click is one opening.
    element.addEventListener("click", (event) => event.detail <= 1 && open(position));
    return element;
  }

  function choose(position: number) {
    chosen = position;
    documents.forEach(({ name }, at) => {
      list.children[at].ariaSelected = `${at === chosen}`;
      list.children[at].ariaCurrent = `${name === openings.name}`;
    });
    query.setAttribute("aria-activedescendant", list.children[chosen]?.id ?? "");
  }

  function open(position: number) {
    if (!documents[position]) return;
    chosen = position;
    openings.open(documents[position]);
  }

  function showMore() {
    wanted = documents.length + PAGE_SIZE;
    search();
  }

  for (const field of [query, court, years]) field.addEventListener("input", search);
  query.addEventListener("keydown", async (event) => {
    const step = { ArrowDown: 1, ArrowUp: -1, PageDown: 10, PageUp: -10 }[event.key];
    if (event.isComposing) return;
    if (step) {
      event.preventDefault();
      // Or results that are still on their way would undo the choice.
      await searching;
      choose(Math.max(0, Math.min(chosen + step, documents.length - 1)));
      list.children[chosen]?.scrollIntoView({ block: "nearest" });
      if (chosen === documents.length - 1) showMore();
    } else if (event.key === "Enter" && !event.repeat) {
      const link = parseLink(query.value.trim());
      await searching;
      if (!link) return open(chosen);
      query.value = "";
      search();
      openings.follow(link, false);
    } else if (event.key === "Escape") {
      if (!query.value) court.value = years.value = "";
      query.value = "";
      search();
    }
  });
  onClick("more", showMore);
  openings.onChange = () => choose(chosen);

  library.watch(() => {
    const { catalog } = library.overview;
    showArrival(library);
    if (!catalog || catalog.snapshot === shown.snapshot) return;
    byId("courts").replaceChildren(...catalog.courts.slice(0, 2000).map((value) => make("option", { value })));
    search();
  });
}

function showArrival({ overview: { catalog, download, refreshProblem } }: Library) {
  byId("arrival").hidden = Boolean(catalog);
  if (catalog) return;
  const progress = byId<HTMLProgressElement>("arrival-progress");
  progress.hidden = Boolean(refreshProblem && !download);
  if (refreshProblem && !download) {
    const isShutOut = ["not-authorised", "sign-in-expired"].includes(refreshProblem.kind);
    setText("count", "The catalog has not arrived.");
    setText("arrival-title", isShutOut ? "The library does not let you in" : "Waiting for the library");
    setText("arrival-detail", `The reading room keeps trying. Last time: ${refreshProblem.message}`);
    return;
  }
  if (download) Object.assign(progress, { max: download.total, value: download.done });
  setText("count", "Search starts when the catalog is here.");
  setText("arrival-title", "Fetching the catalog");
  setText(
    "arrival-detail",
    "Every reader fetches the whole list of names, once, so that no search ever leaves this device.",
  );
}
