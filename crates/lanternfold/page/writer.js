// Adding, replacing and deleting. A change counts as made only once the library has acknowledged it.
// It is kept apart from reading: operators see every write, and one that follows an opening would give that away.

import * as api from "./api.js";
import { button, byId, confirm, counted, make, number, setText, showView, size } from "./dom.js";
import { summary } from "./search.js";

/** Leaves some of the browser's six connections for reading. */
const AT_ONCE = 4;
const CHANGEABLE_SHOWN = 5;
const waiting = [];
const tally = { changes: 0, acknowledged: 0, failed: 0 };
let running = 0;
let library = { can_write: false };

export function update(overview) {
  if (overview.catalog?.snapshot !== library.catalog?.snapshot) findChangeable();
  library = overview;
  byId("write-tab").hidden = !library.can_write;
  setText("limit", `Each can be up to ${size(library.document_bytes)}, and is listed under its file name.`);
}

/** Takes a list of `{ name, file, replace }`. One without a file is a deletion. */
function submit(changes) {
  showView("write");
  byId("batch").hidden = false;
  const entries = changes.map((change) => ({ ...change, row: make("li", { tabindex: "-1" }) }));
  for (const { row } of entries.toReversed()) byId("writes").prepend(row);
  tally.changes += entries.length;
  entries.forEach(enqueue);
  entries[0]?.row.scrollIntoView({ block: "nearest" });
}

function enqueue(entry) {
  report(entry, "", "Waiting");
  waiting.push(entry);
  work();
}

async function work() {
  if (running === AT_ONCE) return;
  running += 1;
  while (waiting.length) await write(waiting.shift());
  running -= 1;
}

async function write(entry) {
  const { name, file, replace = false } = entry;
  const again = (label, changes) =>
    button(label, () => {
      entry.row.focus();
      tally.failed -= 1;
      enqueue({ ...entry, ...changes });
    });
  report(entry, "", "Waiting for the servers to acknowledge…");
  try {
    if (file?.size > library.document_bytes) {
      throw new api.Problem("too_large", `it is ${size(file.size)}, and the limit is ${size(library.document_bytes)}.`);
    }
    const { snapshot, existed } = await (file ? api.put(name, await file.arrayBuffer(), replace) : api.remove(name));
    const done = !file ? "Deleted" : existed ? "Replaced" : "Added";
    tally.acknowledged += 1;
    report(entry, "good", `✓ ${done}. Acknowledged at snapshot ${number(snapshot)}.`);
  } catch ({ kind, message }) {
    const verb = file ? "stored" : "deleted";
    tally.failed += 1;
    if (kind === "exists") {
      report(entry, "warn", "Not stored: this name is taken.", again("Replace it", { replace: true }));
    } else if (kind === "unknown_outcome" || kind === "closed") {
      report(entry, "warn", `Not acknowledged: it may or may not have been ${verb}.`, again("Send it again"));
    } else {
      report(entry, "bad", `Not ${verb}: ${message}`, kind === "refused" && again("Try again"));
    }
  }
}

function report({ name, row }, tone, outcome, action) {
  const parts = [make("span", { class: "name" }, name), make("span", { class: "outcome", "data-tone": tone }, outcome), action];
  row.replaceChildren(...parts.filter(Boolean));
  const attention = tally.failed ? `, ${number(tally.failed)} to look at` : "";
  setText("batch-count", `${number(tally.acknowledged)} of ${counted(tally.changes, "change")} acknowledged${attention}`);
  Object.assign(byId("batch-progress"), { max: tally.changes, value: tally.acknowledged + tally.failed });
}

async function findChangeable() {
  const typed = byId("change-query").value;
  const results = typed.trim() ? await api.search(typed, CHANGEABLE_SHOWN).catch(() => null) : null;
  if (typed !== byId("change-query").value) return;
  setText("change-count", results ? summary(typed, results) : "Nothing is opened, and no search leaves this computer.");
  byId("changeable").replaceChildren(...(results?.documents ?? []).map(changeable));
}

function changeable({ name }) {
  const action = (verb, act) => Object.assign(button(`${verb}…`, () => act(name)), { ariaLabel: `${verb} ${name}` });
  return make("li", {}, make("span", { class: "name" }, name), action("Replace", replace), action("Delete", remove));
}

function replace(name) {
  const picker = byId("replacement");
  picker.onchange = async () => {
    const [file] = picker.files;
    picker.value = "";
    const detail = `${file.name} will take the place of ${name} for every reader.`;
    if (await confirm("Replace this document?", detail, "Replace")) submit([{ name, file, replace: true }]);
  };
  picker.click();
}

async function remove(name) {
  const detail = `${name} will be gone for every reader. This cannot be undone.`;
  if (await confirm("Delete this document?", detail, "Delete")) submit([{ name }]);
}

byId("change-query").addEventListener("input", findChangeable);

/** As `lanternfold put` names them: a file by its name, a folder's files by their paths below it. Hidden ones stay out. */
async function* filesIn(entry, prefix) {
  if (entry.isFile) {
    yield { name: (prefix ?? "") + entry.name, file: await new Promise((found, failed) => entry.file(found, failed)) };
    return;
  }
  const below = prefix === undefined ? "" : `${prefix}${entry.name}/`;
  const folder = entry.createReader();
  for (let batch; (batch = await new Promise((found, failed) => folder.readEntries(found, failed))).length; ) {
    for (const child of batch) if (!child.name.startsWith(".")) yield* filesIn(child, below);
  }
}

const named = (file) => ({ name: file.name, file });

byId("choose").addEventListener("click", () => byId("files").click());
byId("files").addEventListener("change", ({ target }) => {
  submit([...target.files].map(named));
  target.value = "";
});

// Always caught, since a browser would open a dropped file and put its name in the history.
function welcomeDrag(event) {
  if (!event.dataTransfer.types.includes("Files")) return;
  event.preventDefault();
  event.dataTransfer.dropEffect = library.can_write ? "copy" : "none";
  if (library.can_write && byId("write").hidden) showView("write");
  document.body.classList.add("dragging");
}
for (const type of ["dragenter", "dragover"]) addEventListener(type, welcomeDrag);
addEventListener("dragleave", () => document.body.classList.remove("dragging"));
addEventListener("drop", async (event) => {
  if (!event.dataTransfer.types.includes("Files")) return;
  event.preventDefault();
  document.body.classList.remove("dragging");
  if (!library.can_write) return;
  const items = [...event.dataTransfer.items].filter(({ kind }) => kind === "file");
  for (const [entry, file] of items.map((item) => [item.webkitGetAsEntry(), item.getAsFile()])) {
    submit(entry?.isDirectory ? await Array.fromAsync(filesIn(entry)) : [named(file)]);
  }
});
addEventListener("beforeunload", (event) => running && event.preventDefault());
