/**
 * Following a citation, and asking what cites the open document.
 *
 * A citation is looked up when it is clicked, on the device. Only a further click, on a button that says so, searches
 * the library's text. So nothing is sent, and no lookup is made, because of what a document contains.
 */

import { ReaderError } from "@lanternfold/reader";
import { type Child, button, byId, counted, fill, make, onClick, setText } from "./dom.ts";
import type { Found, Library } from "./library.ts";
import { describe } from "./names.ts";
import type { Openings } from "./opening.ts";
import { hasParties, isSameCase } from "./same-case.ts";
import { type Hit, gapsOf } from "./search/index.ts";
import type { Viewer } from "./viewer/index.ts";
import type { Citation } from "./viewer/questions.ts";

const MOST_CANDIDATES = 5;
/** So many are looked through for a second case of the same name and year. */
const MOST_COMPARED = 200;
const NOT_KNOWN =
  "The library does not know this citation. A case of the same name may be another case, so check its year.";
const NAMESAKE = "may cite another case of this name and year, or on this page of a table";

type OnChoice = (hit: Hit) => unknown;

export function startCiting(library: Library, openings: Openings, viewer: Promise<Viewer>) {
  const dialog = byId<HTMLDialogElement>("cases");
  /** Counts what the dialog has shown, so that a late answer does not replace something newer. */
  let turn = 0;
  onClick("cases-close", () => dialog.close());
  addEventListener("popstate", () => dialog.close());

  function show(title: string, detail: string, hits: Hit[] = [], action?: Child, onChoice?: OnChoice) {
    turn++;
    setText("cases-title", title);
    setText("cases-detail", detail);
    fill(byId("cases-list"), ...hits.map((hit) => row(hit, onChoice)));
    fill(byId("cases-action"), action);
    if (!dialog.open) dialog.showModal();
    (dialog.querySelector<HTMLElement>("li button") ?? byId("cases-close")).focus();
  }

  const openChoice: OnChoice = (hit) => openings.open(hit);

  function row(hit: Hit, onChoice: OnChoice = openChoice) {
    const { title, facts } = describe(hit.name, hit.details);
    if (onChoice !== openChoice && hit.near) facts.push(NAMESAKE);
    const choice = make("button", {}, make("span", { class: "title" }, title), make("span", {}, facts.join(" · ")));
    choice.onclick = () => (dialog.close(), onChoice(hit));
    return make("li", {}, choice);
  }

  /** One private search of the text. Resolves to `undefined` if it failed or the person has moved on. */
  async function search(title: string, ask: () => Promise<Found | ReaderError>) {
    // Not under its title, since some take longer to lay out, which could show in when the search leaves.
    const waiting = make("progress", { "aria-label": "Searching" });
    show("Searching privately", "The servers see a search, and not what it is for.", [], waiting);
    const mine = turn;
    const outcome = await ask();
    if (mine !== turn || !dialog.open) return;
    if (!(outcome instanceof ReaderError)) return outcome;
    show(title, `The search did not succeed: ${outcome.message}.`);
  }

  async function infer(title: string, reported: string) {
    const found = await search(title, () => library.inferCitation(reported));
    if (!found) return;
    const some = "Inferred: other documents in the library give this citation to a case of this name, year and court.";
    const detail = found.hits.length > 0 ? some : "Nothing in the library shows that it holds this case.";
    show(title, detail + gapsOf(found), found.hits);
  }

  async function find(title: string, reported?: string) {
    const found = await search(title, () => library.named(title));
    if (!found) return;
    const sure = found.hits.filter(({ near, unconfirmed }) => !near && !unconfirmed);
    if (sure.length > 0) return show(title, "The library lists this under that citation or name.", sure);
    const detail = found.hits.length > 0 ? NOT_KNOWN : "The library does not list a case under this citation or name.";
    const further = reported && button("Look in the library’s text", () => infer(title, reported));
    show(title, detail + gapsOf(found), found.hits, further);
  }

  openings.onCitation = async (citation) => {
    const from = openings.choice;
    const { sure, possible } = await resolve(library, await viewer, citation);
    if (from !== openings.choice) return;
    if (sure) return void openings.open(sure);
    const { parties, reported, year } = citation;
    const title = [parties, reported].filter(Boolean).join(", ") + (year ? ` (${year})` : "");
    if (library.isLarge) {
      const detail = "Finding this case takes a search. The servers see that you searched, and not for what.";
      return show(
        title,
        detail,
        [],
        button("Find it in the library", () => find(title, reported)),
      );
    }
    const detail =
      possible.length > 0
        ? NOT_KNOWN
        : "The library does not list a case under this citation or name. Nothing was sent to find that out.";
    show(title, detail, possible, reported && button("Look in the library’s text", () => infer(title, reported)));
  };

  onClick("cited-by", async () => {
    const { name, collection, snapshot, details = {} } = openings.choice!;
    const title = `What cites ${describe(name, details).title}`;
    // A document opens where it cites this one, and Back returns to the list.
    const cites = { name, details };
    const fetchAndList = async (ask: () => Promise<Found | ReaderError>) => {
      const found = await search(title, ask);
      if (!found) return;
      const some = `${counted(found.total, "document")} in the library. This does not say whether the case is still good law.`;
      const detail = found.hits.length > 0 ? some : "No document in the library was found to cite it.";
      const more = found.more && button("Show more", () => fetchAndList(found.more!));
      const onChoice = (hit: Hit) => (openings.onReturn(list), openings.open(hit, { cites }));
      const list = (): void => show(title, detail + gapsOf(found), found.hits, more, onChoice);
      list();
    };
    await fetchAndList(() => library.citedBy({ name, collection, details }, snapshot));
  });
}

/** A case is `sure` if it is listed under the citation, or is the only one of that name, year and court. */
async function resolve(library: Library, viewer: Viewer, citation: Citation) {
  const { reported, parties, year } = citation;
  const find = async (text: string) =>
    library.overview.catalog && !library.isLarge
      ? (await library.search({ text, limit: MOST_COMPARED })).documents
      : [];
  const listed = reported ? (await find(reported)).filter(({ near, unconfirmed }) => !near && !unconfirmed) : [];
  const meant = listed.filter((hit) => !citation.isInTable || hasParties(hit, parties));
  if (meant.length === 1) return { sure: meant[0], possible: [] };
  if (listed.length > 0 || !parties) return { possible: listed.slice(0, MOST_CANDIDATES) };

  const named = await find([parties, reported].filter(Boolean).join(", ") + (year ? ` (${year})` : ""));
  const possible = named.filter(({ near }) => !near || near === "words").map((hit) => ({ ...hit, unconfirmed: true }));
  const alike = possible.filter((hit) => !hit.near && isSameCase(citation, hit, []));
  const own = await viewer.citationsIn(alike.map(({ details }) => details.citations?.join("; ") ?? ""));
  const cases = alike.map(({ details }) => details);
  const areOfCourt = await viewer.areOfCourt(citation, cases);
  const same = own ? alike.filter((hit, at) => areOfCourt?.[at] && isSameCase(citation, hit, own[at])) : [];
  return { sure: same.length === 1 ? same[0] : undefined, possible: possible.slice(0, MOST_CANDIDATES) };
}
