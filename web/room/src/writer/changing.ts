/** Finding a document of the chosen collection to correct, replace, move or delete. */

import { titleOf, whereIs } from "../collections.ts";
import { button, byId, fill, input, make, number, onClick, setText } from "../dom.ts";
import { summary } from "../finder.ts";
import type { Library } from "../library.ts";
import { type Hit, type Page, type Version, gapsOf, keyOf } from "../search/index.ts";
import type { Batch } from "./batch.ts";
import { areSame } from "./details.ts";
import type { Destination } from "./destination.ts";
import type { Questions } from "./questions.ts";
import type { Change } from "./sending.ts";

const SHOWN_AT_FIRST = 5;
const SHOWN_MORE = 20;
const NO_MATCH = "Nothing matches by name, citation or docket number";

/** Of everybody's documents, which are not among them, `others` match too. */
type Results = Page & { others: number };
const NO_RESULTS: Results = { total: 0, found: 0, documents: [], others: 0 };

export function startChanging(library: Library, batch: Batch, questions: Questions, destinationNow: () => Destination) {
  const [query, list] = [input("change-query"), byId("changeable")];
  let wanted = SHOWN_AT_FIRST;
  let shown = NO_RESULTS;
  /**
   * Each row's document as the person's search first showed it. Only their own change or their next search moves that on,
   * since a colleague's replacement may look the same in a row.
   */
  const seen = new Map<string, Hit>();
  /** These count the searches and the pressed buttons, so that a late answer gives way to a newer one. */
  let [searches, presses] = [0, 0];

  /** Everybody's documents are listed until a collection is chosen, and a file that replaces one is published. */
  async function isMeant({ collection, name }: Hit) {
    const { decide } = destinationNow();
    const meant = decide ? await decide() : collection;
    if (meant instanceof Error) batch.remark(name, `Not replaced: ${meant.message}`);
    else if (meant !== undefined && meant !== collection)
      batch.remark(name, `Not replaced: that one is in ${titleOf(collection)}. The list now shows ${titleOf(meant)}.`);
    return meant === collection;
  }

  function row(hit: Hit) {
    const first = () => seen.get(keyOf(hit)) ?? hit;
    const submit = (change?: Change) => change && batch.submit([change]);
    async function act(version: Version, ask: (held: Version) => Promise<Change | undefined>) {
      const press = ++presses;
      const held = await batch.afterOwnChanges(version);
      if (press === presses && !document.querySelector("dialog[open]")) submit(await ask(held));
    }
    const withBytesSeen = (shown: Version, held: Version) => (batch.mayHideBytes(shown) ? shown : held);
    function correct() {
      // The form shows all details, so a colleague's change to those is seen there. One to the bytes is not.
      const newest = shown.documents.find((one) => keyOf(one) === keyOf(hit))!;
      const isOverUnseen = batch.madeAt(hit) <= first().snapshot && !areSame(newest.details, first().details);
      void act(isOverUnseen ? newest : first(), async (held) => {
        const change = await questions.correction(held);
        return change && { ...change, isOverUnseen };
      });
    }
    function remove() {
      presses++;
      const held = { ...first(), snapshot: Math.max(first().snapshot, batch.madeAt(hit)) };
      void questions.deletion(withBytesSeen(first(), held)).then(submit);
    }
    function replace() {
      const [picker, version] = [input("replacement"), first()];
      picker.onchange = () => {
        const [file] = picker.files!;
        picker.value = "";
        void act(version, async (held) =>
          (await isMeant(hit)) ? questions.replacement(withBytesSeen(version, held), file) : undefined,
        );
      };
      picker.click();
    }
    const move = () => void act(first(), (held) => questions.move(held));
    const actions = { Correct: correct, Replace: replace, Move: move, Delete: remove };
    const buttons = Object.entries(actions).map(([verb, action]) =>
      Object.assign(button(`${verb}…`, action), { ariaLabel: `${verb} ${hit.name}${whereIs(hit, library)}` }),
    );
    return make("li", {}, make("span", { class: "name" }), ...buttons);
  }

  /** A row that is there stays, or a refresh would take the button from under a finger. */
  function show(results: Results, words = wordsFor(results)) {
    results.documents.forEach((hit, at) => {
      if (!seen.has(keyOf(hit))) seen.set(keyOf(hit), hit);
      if (at >= list.children.length) list.append(row(hit));
      else if (keyOf(shown.documents[at]) !== keyOf(hit)) list.children[at].replaceWith(row(hit));
      const label = hit.details.title ? `${hit.details.title} (${hit.name})` : hit.name;
      fill(list.children[at].firstElementChild!, label, make("span", { class: "origin" }, whereIs(hit, library)));
    });
    while (list.children.length > results.documents.length) list.lastChild!.remove();
    shown = results;
    const left = results.total - results.documents.length;
    setText("change-count", words);
    setText("change-more", left > 0 ? `Show more (${number(left)} left)` : "Show more");
    byId("change-more").hidden = !results.next;
  }

  function wordsFor(results: Results) {
    const { total, others, next } = results;
    const where = whereIs(library, library) + (library.isLarge && next ? " so far" : "");
    const hint = others > 0 ? ` Some in ${titleOf(null)} match: choose that collection to change them.` : "";
    return `${total > 0 ? summary(true, results) : NO_MATCH}${where}.${hint}`;
  }

  /** Typing sends nothing, so a large library is searched on Enter, and each further page on request. */
  async function findInLarge(earlier = NO_RESULTS) {
    const [search, { collection }] = [++searches, library];
    const page = await library.searchLarge(
      { names: query.value, collection },
      { after: earlier.next, limit: Infinity },
    );
    if (search !== searches) return;
    if (page instanceof Error) return setText("change-count", `The library was not searched: ${page.message}.`);
    if (earlier === NO_RESULTS) seen.clear();
    const own = page.documents.filter((hit) => hit.collection === collection);
    const [documents, others] = [[...earlier.documents, ...own], earlier.others + page.documents.length - own.length];
    const found = documents.filter(({ near }) => !near).length;
    const results = { documents, total: documents.length, found, others, next: page.next };
    show(results, wordsFor(results) + gapsOf({ unsearched: page.unsearched }));
  }

  async function find() {
    const search = ++searches;
    if (!library.isMember(library.collection)) return show(NO_RESULTS, "Choose another collection.");
    if (library.isLarge) return show(NO_RESULTS, "Press Enter to search. Nothing is opened.");
    if (!query.value.trim() || !library.overview.catalog)
      return show(NO_RESULTS, "Nothing is opened, and no search leaves this device.");
    const results = await library.searchOwn({ text: query.value, limit: wanted });
    if (search === searches) show(results);
  }
  query.addEventListener("input", () => (seen.clear(), (wanted = SHOWN_AT_FIRST), find()));
  query.addEventListener(
    "keydown",
    ({ key, repeat }) => key === "Enter" && !repeat && library.isLarge && findInLarge(),
  );
  onClick("change-more", () => (library.isLarge ? findInLarge(shown) : ((wanted += SHOWN_MORE), find())));

  let listed: string | undefined;
  library.watch(() => {
    // A large library's results stand, since only the person may send a search.
    const { catalog, collection = null } = library.overview;
    const now = JSON.stringify([library.isLarge || catalog?.snapshot, collection, library.isMember(collection)]);
    if (now !== listed) find();
    listed = now;
  });
}
