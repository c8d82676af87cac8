/** Finding a document, and asking what is to become of it: correcting, replacing or deleting. */

import type { Details } from "@lanternfold/reader";
import { button, byId, confirm, input, make, number, onClick, setText } from "../dom.ts";
import { summary } from "../finder.ts";
import type { Library } from "../library.ts";
import type { Hit } from "../search/index.ts";
import type { Batch } from "./batch.ts";
import { askForDetails } from "./correcting.ts";
import { type Change, listedAt } from "./sending.ts";
import { stemAndEnding } from "./verdicts.ts";

const SHOWN_AT_FIRST = 5;
const SHOWN_MORE = 20;
const NO_MATCH = "Nothing matches by name, citation or docket number.";

export function startChanging(library: Library, batch: Batch) {
  let wanted = SHOWN_AT_FIRST;
  let shown = { hits: [] as Hit[], seen: 0 };

  async function correction(name: string, typed?: Details): Promise<Change | undefined> {
    await (typed ? library.refresh() : batch.catchUp(name));
    const [listed, hit] = [listedAt(library), await library.lookUp(name)];
    const seen = library.isLarge ? (hit?.snapshot ?? listed) : listed;
    const details = await askForDetails(name, hit?.details ?? {}, typed);
    return details && { name, details, seen };
  }
  batch.onRefusedCorrection = ({ name, details }) => correction(name, details);

  function row(name: string) {
    const action = (verb: string, ask: (hit: Hit, seen: number) => Promise<Change | undefined>) => {
      const act = async () => {
        const hit = shown.hits.find((hit) => hit.name === name)!;
        const change = await ask(hit, shown.seen);
        if (change) batch.submit([change], hit.collection);
      };
      return Object.assign(button(`${verb}…`, act), { ariaLabel: `${verb} ${name}` });
    };
    const actions = [
      action("Correct", () => correction(name)),
      action("Replace", replacement),
      action("Delete", deletion),
    ];
    return make("li", {}, make("span", { class: "name" }), ...actions);
  }

  /** A row that is there stays, or a refresh would take the button from under a finger. */
  function show(found: Hit[], seen: number) {
    const hits = found.filter(library.isChangeable);
    const list = byId("changeable");
    hits.forEach(({ name, details }, at) => {
      if (at >= list.children.length) list.append(row(name));
      else if (shown.hits[at].name !== name) list.children[at].replaceWith(row(name));
      list.children[at].firstChild!.textContent = details.title ? `${details.title} (${name})` : name;
    });
    while (list.children.length > hits.length) list.lastChild!.remove();
    shown = { hits, seen };
  }

  /** Typing sends nothing, so a large library is searched on Enter. */
  async function findInLarge() {
    const names = input("change-query").value;
    const page = await library.searchLarge({ names }, { limit: Infinity });
    if (names !== input("change-query").value) return;
    if (page instanceof Error) return setText("change-count", `The library was not searched: ${page.message}.`);
    setText("change-count", page.total > 0 ? summary(true, page) : NO_MATCH);
    show(page.documents, page.documents[0]?.snapshot ?? 0);
  }

  async function find() {
    if (library.isLarge) return (show([], 0), setText("change-count", "Press Enter to search. Nothing is opened."));
    // The search is of this snapshot, or of a later one.
    const [text, limit, seen] = [input("change-query").value, wanted, listedAt(library)];
    const page = text.trim() && library.overview.catalog ? await library.search({ text, limit }) : null;
    if (text !== input("change-query").value || limit !== wanted) return;
    const found = page && (page.total > 0 ? summary(true, page) : NO_MATCH);
    setText("change-count", found ?? "Nothing is opened, and no search leaves this device.");
    show(page?.documents ?? [], seen);
    const left = page ? page.total - page.documents.length : 0;
    byId("change-more").hidden = left === 0;
    setText("change-more", `Show more (${number(left)} left)`);
  }
  byId("change-query").addEventListener("input", () => ((wanted = SHOWN_AT_FIRST), find()));
  byId("change-query").addEventListener(
    "keydown",
    ({ key, repeat }) => key === "Enter" && !repeat && library.isLarge && findInLarge(),
  );
  onClick("change-more", () => ((wanted += SHOWN_MORE), find()));

  let snapshot: number | undefined = -1;
  library.watch(() => {
    if (library.overview.catalog?.snapshot !== snapshot) find();
    snapshot = library.overview.catalog?.snapshot;
  });
}

async function deletion({ name }: Hit, seen: number): Promise<Change | undefined> {
  const detail = `${name} will be gone for every reader. Only the library's admin can bring it back.`;
  if (await confirm("Delete this document?", detail, "Delete")) return { name, seen };
}

async function replacement({ name, details }: Hit, seen: number): Promise<Change | undefined> {
  const picker = input("replacement");
  const file = await new Promise<File>((chosen) => {
    picker.onchange = () => (chosen(picker.files![0]), (picker.value = ""));
    picker.click();
  });
  // Or readers would save a PDF under the name of a Word file.
  const [[stem, old], [, ending]] = [stemAndEnding(name), stemAndEnding(file.name)];
  const renamed = old && ending && old.toLowerCase() !== ending.toLowerCase() ? stem + ending : undefined;
  const { guessed = [], title, ...rest } = details;
  const given = Object.entries({ title, ...rest }).filter(
    ([field, value]) => !guessed.includes(field) && value?.length,
  );

  const dialog = byId<HTMLDialogElement>("replacing");
  const under = renamed ? `, under the name ${renamed}` : "";
  setText("replacing-detail", `${file.name} will take the place of ${name} for every reader${under}.`);
  setText("replacing-given", given.flatMap(([, value]) => value).join(" · "));
  byId("replacing-details").hidden = given.length === 0;
  input("replacing-keep").checked = false;
  byId("replacing-yes").onclick = () => dialog.close("yes");
  byId("replacing-no").onclick = () => dialog.close();
  dialog.returnValue = "";
  dialog.showModal();
  await new Promise((closed) => (dialog.onclose = closed));
  if (dialog.returnValue !== "yes") return;
  const keepDetails = input("replacing-keep").checked;
  if (!renamed) return { name, file, seen, keepDetails };
  return { name: renamed, file, details: keepDetails ? Object.fromEntries(given) : undefined, next: { name, seen } };
}
