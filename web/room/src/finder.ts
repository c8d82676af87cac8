/**
 * The finder: search as you type, a search of the text when asked, and choosing a result by mouse or keyboard.
 * Typing sends nothing, so a large library, whose names are not on the device, is searched on Enter.
 */

import { ReaderError, type TextDelivery } from "@lanternfold/reader";
import { byId, counted, input, make, number, onClick, setText, size } from "./dom.ts";
import type { Library } from "./library.ts";
import { parseLink } from "./links.ts";
import { describe } from "./names.ts";
import type { Openings } from "./opening.ts";
import { type Hit, type Page, gapsOf } from "./search/index.ts";
import type { TextPage } from "./search/text.ts";
import { parseYears } from "./search/years.ts";

const PAGE_SIZE = 30;
const NEAR_MISSES = {
  beginning: undefined,
  spelling: "Near miss: spelled differently",
  details: "Near miss: the citation, number or year is not borne out",
  words: "Near miss: lacks some of your words",
};
const NO_RESULTS: Page = { total: 0, found: 0, documents: [] };
const PRESS_ENTER =
  "To find a document, type its case, citation or docket number, and press Enter. Servers see that you searched, not for what.";
const APART = "Near miss: has your words, but perhaps not in a row";
const UNCONFIRMED = "Citation not confirmed: this may be another case of that name";
const INFERRED = "Inferred: other documents cite this case in that way";

/** A search of the text. It stands until other words are typed. */
interface TextSearch {
  /** Tells one from the next. */
  serial: number;
  outcome?: TextDelivery | ReaderError;
}

/** A search of a large library, for one page. It stands until anything else is typed. */
interface SentSearch {
  isInText: boolean;
  /** Where its next page starts. */
  next?: string;
  isUnderWay: boolean;
}

export function summary(isSearch: boolean, { total, found, documents }: Page): string {
  if (!isSearch) return total === 0 ? "The library is empty." : `${counted(total, "document")} in the library`;
  if (total === 0) return "Nothing matches by name, citation or docket number. Try searching the text.";
  const near = `${number(total - found)} near ${total - found === 1 ? "miss" : "misses"}`;
  if (found > 0 && documents[0].unconfirmed)
    return `No document is known by that citation. ${counted(total, "document")} may match`;
  if (found > 0) return `${counted(found, "document")} found${total > found ? `, and ${near}` : ""}`;
  // While a word is half typed, nothing can match it yet.
  return documents[0].near === "beginning" ? `${counted(total, "document")} may match` : `No exact match. ${near}`;
}

function textSummary(query: string, { hasIndex, total, found }: TextPage): string {
  if (!hasIndex) return "This library’s text has not been indexed yet.";
  // A document needs only one of the words that are not in quotation marks.
  const where = /\S\s+\S/.test(query.replace(/(?:["“][^"”]*["”]?\s*)+/g, "phrase "))
    ? `Some or all of this is in the text of ${counted(found, "document")}, best first.`
    : `Found in the text of ${counted(found, "document")}.`;
  const sure = found === 0 ? "No document’s text matches." : where;
  const near = total > found && `The words stand apart in ${counted(total - found, "document")}, or in other forms.`;
  return [sure, near].filter(Boolean).join(" ");
}

/** All that a search has not looked at. Every answer ends with it. */
function warningsOf(page: Page | TextPage): string {
  const { leftOut = [], withoutText = 0 } = "hasIndex" in page && page.hasIndex ? page : {};
  const ignored = leftOut.length > 0 && `One search has no room for so many words. Left out: ${leftOut.join(", ")}.`;
  const scans =
    withoutText > 0 && `Not searched in full: ${counted(withoutText, "document")}, such as scans (search for is:scan).`;
  return [ignored, scans].map((warning) => (warning ? ` ${warning}` : "")).join("") + gapsOf(page);
}

/** A search that was asked for before it was known how large the library is, and so how it is searched. */
interface EarlySearch {
  typed: string;
  isInText: boolean;
}

const FIELDS = ["query", "court", "years"];
const typed = () => JSON.stringify(FIELDS.map((id) => input(id).value));

/** The fields are there long before the finder starts. The result stops listening, and gives what was asked meanwhile. */
export function noteEarlyEnter(): () => EarlySearch | undefined {
  let early: EarlySearch | undefined;
  const listening = new AbortController();
  const note = ({ key, shiftKey, isComposing }: KeyboardEvent) => {
    if (key === "Enter" && !isComposing) early = { typed: typed(), isInText: shiftKey };
  };
  for (const id of FIELDS) input(id).addEventListener("keydown", note, { signal: listening.signal });
  return () => (listening.abort(), early);
}

export function startFinder(library: Library, openings: Openings, early?: EarlySearch) {
  const [query, court, years, list] = [input("query"), input("court"), input("years"), byId("results")];
  let shown: { asked?: string; snapshot?: number; page?: Page } = {};
  let documents: Hit[] = [];
  let chosen = 0;
  let wanted = PAGE_SIZE;
  let searching: Promise<void> | undefined;
  let inText: TextSearch | undefined;
  let textSearches = 0;
  let sent: SentSearch | undefined;
  const isInText = () => Boolean(inText ?? sent?.isInText);
  const asked = () =>
    JSON.stringify([
      library.overview.collection,
      query.value,
      court.value,
      years.value,
      inText?.serial,
      Boolean(inText?.outcome),
    ]);

  /** Only Enter and the buttons lead here. */
  async function searchLarge(isInText: boolean, after?: string) {
    const span = parseYears(years.value);
    if (sent?.isUnderWay || ![query, court, years].some(({ value }) => value.trim())) return;
    if (span === null) return report(NO_RESULTS, true);
    const own: SentSearch = (sent = { isInText, next: after, isUnderWay: true });
    const subject = isInText ? { text: query.value } : { names: query.value };
    const fetching = library.searchLarge(subject, { court: court.value, years: span, after, limit: PAGE_SIZE });
    setText("count", "Searching privately…");
    const page = await fetching;
    own.isUnderWay = false;
    if (sent !== own) return;
    if (page instanceof ReaderError) return setText("count", `The library was not searched: ${page.message}.`);
    own.next = page.next;
    if (!after) (list.replaceChildren(), (documents = []), (byId("listed").scrollTop = 0));
    list.append(...page.documents.map((hit) => row(hit, documents.push(hit) - 1)));
    choose(after ? chosen : 0);
    const { hasIndex: _, ...byName } = page;
    report({ ...(isInText ? page : byName), documents }, false);
  }

  function searchIfLarge() {
    if (library.isLarge) void searchLarge(false);
    else if (!library.overview.hasRefreshed) early = { typed: typed(), isInText: false };
  }

  /** Once it is known how, unless something else has been typed since. */
  function searchAsAskedEarly() {
    if (!early || !(library.isLarge || (early.isInText && library.overview.catalog))) return;
    const [{ isInText }, isStillMeant] = [early, early.typed === typed() && !parseLink(query.value.trim())];
    early = undefined;
    if (!isStillMeant) return;
    void (isInText ? searchText() : searchLarge(false));
    query.focus();
  }

  function awaitEnter() {
    if (sent) return;
    (list.replaceChildren(), (documents = []), choose(0));
    const hasBadYears = parseYears(years.value) === null;
    report(NO_RESULTS, hasBadYears);
    byId("in-text").classList.remove("primary");
    if (!hasBadYears && !parseLink(query.value.trim())) setText("count", PRESS_ENTER);
  }

  /** In a small library, the one thing here that sends anything. Filters and further pages come from the same blocks. */
  async function searchText() {
    if (library.isLarge) return searchLarge(true);
    const { catalog, refreshProblem } = library.overview;
    if (!catalog && !refreshProblem) return void (early = { typed: typed(), isInText: true });
    if (!query.value.trim() || (inText && !inText.outcome)) return;
    const own: TextSearch = (inText = { serial: ++textSearches });
    const fetching = library.searchText({ text: query.value });
    // Laying anything out could be timed against the search's leaving, so this does not show the words.
    setText("count", "Searching the text privately…");
    own.outcome = await fetching;
    search();
  }

  /** Brings the results up to what is typed. One search runs at a time, and keys pressed meanwhile share the next. */
  function search() {
    if (library.isLarge) return awaitEnter();
    searching ??= (async () => {
      for (let step; (step = nextStep());) await step();
    })().finally(() => (searching = undefined));
  }

  function nextStep() {
    const now = { asked: asked(), snapshot: library.overview.catalog?.snapshot };
    if (now.snapshot === undefined || (inText && !inText.outcome)) return;
    if (now.asked !== shown.asked) wanted = PAGE_SIZE;
    const isSame = now.asked === shown.asked && now.snapshot === shown.snapshot;
    const after = isSame ? shown.page?.next : undefined;
    if (isSame && !(after && documents.length < wanted)) return;
    return async () => {
      const span = parseYears(years.value);
      const limit = after ? wanted - documents.length : wanted;
      const rest = { court: court.value, years: span ?? undefined, after, limit };
      const delivery = inText?.outcome instanceof ReaderError ? undefined : inText?.outcome;
      const find = () => (delivery ? library.rank(delivery, rest) : library.search({ text: query.value, ...rest }));
      const page = span === null ? NO_RESULTS : await find();
      // When only the catalog has changed, the choice stays on its document.
      const kept = now.asked === shown.asked ? documents[chosen] : undefined;
      if (now.asked !== shown.asked) byId("listed").scrollTop = 0;
      if (!after) documents = [];
      page.documents.forEach(add);
      while (list.children.length > documents.length) list.lastChild!.remove();
      if (!shown.page) performance.mark("listed");
      shown = { ...now, page };
      choose(
        Math.max(
          0,
          documents.findIndex(({ name, inCollection }) => name === kept?.name && inCollection === kept.inCollection),
        ),
      );
      report({ ...page, documents }, span === null);
    };
  }

  function report(page: Page | TextPage, hasBadYears: boolean) {
    query.ariaExpanded = `${documents.length > 0}`;
    years.ariaInvalid = `${hasBadYears}`;
    list.hidden = documents.length === 0;
    if (!page.next && document.activeElement === byId("more")) byId("listed").focus();
    byId("more").hidden = !page.next;
    const left = page.total - documents.length;
    setText("more", left > 0 ? `Show more (${number(left)} left)` : "Show more");
    const isSearch = [query, court, years].some(({ value }) => value.trim());
    const filters = Object.entries({ Court: court, Year: years }).flatMap(([label, { value }]) =>
      value.trim() ? [`${label} set to ${value.trim()}`] : [],
    );
    const isLink = Boolean(parseLink(query.value.trim()));
    const offer = byId<HTMLButtonElement>("in-text");
    offer.disabled = isLink || !query.value.trim();
    offer.classList.toggle("primary", !offer.disabled && page.found === 0 && !("hasIndex" in page));
    if (isLink) setText("count", "This is a link to a document. Press Enter to open it.");
    else if (hasBadYears) setText("count", "Write a year as 2012, or years as 2010-2014.");
    else if (inText?.outcome instanceof ReaderError)
      setText("count", `The text was not searched: ${inText.outcome.message}.`);
    else if (page.total === 0 && filters.length > 0 && !("hasIndex" in page && !page.hasIndex))
      setText(
        "count",
        `Nothing matches with ${filters.join(" and ")}. Clear ${filters.length > 1 ? "those" : "that"} to look further.${warningsOf(page)}`,
      );
    else
      setText(
        "count",
        ("hasIndex" in page ? textSummary(query.value, page) : summary(isSearch, page)) + warningsOf(page),
      );
  }

  /** A row that looks the same stays, or a colleague's write would take it from under a finger. */
  function add(hit: Hit) {
    const at = documents.push(hit) - 1;
    const [made, old] = [row(hit, at), list.children[at] as HTMLElement | undefined];
    if (!old) list.append(made);
    else if (old.title !== made.title || old.textContent !== made.textContent) old.replaceWith(made);
  }

  function row(hit: Hit, position: number) {
    const { title, facts, kind } = describe(hit.name, hit.details);
    const near = hit.near && (isInText() ? APART : NEAR_MISSES[hit.near]);
    const isUnconfirmed = hit.unconfirmed && hit.near !== "details";
    const element = make(
      "li",
      { id: `result-${position}`, role: "option", title: hit.name },
      make("span", { class: "title" }, title),
      kind && make("span", { class: "kind" }, kind),
      make(
        "span",
        { class: "details" },
        [
          ...(hit.inCollection ? [`In ${hit.collection}`] : []),
          ...facts,
          size(hit.bytes),
          ...(hit.parts > 1 ? ["long"] : []),
        ].join(" · "),
      ),
      near && make("span", { class: "near" }, near),
      isUnconfirmed && make("span", { class: "near" }, UNCONFIRMED),
      hit.inferred && make("span", { class: "near" }, INFERRED),
    );
    // A double click is one opening.
    element.addEventListener("click", (event) => event.detail <= 1 && open(position));
    return element;
  }

  function choose(position: number) {
    chosen = position;
    documents.forEach((hit, at) => {
      list.children[at].ariaSelected = `${at === chosen}`;
      list.children[at].ariaCurrent = `${openings.isOpen(hit)}`;
    });
    query.setAttribute("aria-activedescendant", list.children[chosen]?.id ?? "");
  }

  function open(position: number) {
    if (!documents[position]) return;
    chosen = position;
    const hit = documents[position];
    // An inferred case does not have its own citation.
    const hasWords = isInText() && !hit.inferred && /(?:^|\s)(?!-|is:)\S/.test(query.value);
    openings.open(hit, { find: hasWords ? { query: query.value, isOfSearch: true } : undefined });
  }

  function showMore() {
    if (sent) return void searchLarge(sent.isInText, sent.next);
    wanted = documents.length + PAGE_SIZE;
    search();
  }

  query.addEventListener("input", () => (inText = undefined));
  for (const field of [query, court, years]) field.addEventListener("input", () => ((sent = undefined), search()));
  for (const filter of [court, years]) {
    filter.addEventListener("keydown", ({ key, repeat }) => key === "Enter" && !repeat && searchIfLarge());
  }
  query.addEventListener("keydown", async (event) => {
    const step = { ArrowDown: 1, ArrowUp: -1, PageDown: 10, PageUp: -10 }[event.key];
    if (event.isComposing) return;
    if (step) {
      event.preventDefault();
      // Or results that are still on their way would undo the choice.
      await searching;
      choose(Math.max(0, Math.min(chosen + step, documents.length - 1)));
      list.children[chosen]?.scrollIntoView({ block: "nearest" });
      if (chosen === documents.length - 1 && !library.isLarge) showMore();
    } else if (event.key === "Enter" && event.shiftKey) {
      if (!event.repeat) searchText();
    } else if (event.key === "Enter" && !event.repeat) {
      // Or this very key would go on to press the button that is focused below.
      event.preventDefault();
      // The list is about to be replaced.
      if (inText && !inText.outcome) return;
      const link = parseLink(query.value.trim());
      await searching;
      if (!link && documents.length === 0) {
        searchIfLarge();
        // A second Enter then searches. The first must not, or what is sent would depend on what was typed.
        return library.isLarge || byId("in-text").focus();
      }
      if (!link) return open(chosen);
      query.value = "";
      search();
      openings.follow(link, false);
    } else if (event.key === "Escape") {
      if (!query.value) court.value = years.value = "";
      query.value = "";
      inText = sent = undefined;
      search();
    }
  });
  onClick("in-text", () => {
    searchText();
    // A keyboard can go on to the results. On a phone, focus would bring one up over them.
    if (matchMedia("(pointer: fine)").matches) query.focus();
  });
  onClick("more", showMore);
  openings.onChange = () => choose(chosen);

  library.watch(() => {
    const { catalog } = library.overview;
    showArrival(library);
    searchAsAskedEarly();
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
