/**
 * Adding, correcting, replacing and deleting. A change counts as made only once the library has acknowledged it. It is kept apart
 * from reading: operators see every write, and one that follows an opening would give that away.
 */

import { type Details, ReaderError, type Receipt } from "@lanternfold/reader";
import { askForDetails } from "./correcting.ts";
import {
  type Child,
  type Tone,
  button,
  byId,
  confirm,
  counted,
  fill,
  input,
  make,
  number,
  onClick,
  setText,
  showView,
  size,
} from "./dom.ts";
import { catchDrops, named } from "./dropping.ts";
import { summary } from "./finder.ts";
import { type Library, isRefusal } from "./library.ts";
import type { Hit } from "./search/index.ts";
import { type Viewer, isPdf } from "./viewer/index.ts";

const AT_ONCE = 4;
const CHANGEABLE_SHOWN = 5;
/** As many as the command sends. */
const HEADING_PAGES = 4;

/** One with neither a file nor details is a deletion. */
interface Change {
  name: string;
  file?: File;
  details?: Details;
  /** The snapshot at which the person saw the document that this changes. Without one the name must be free. */
  seen?: number;
}
/** It `wasInDoubt` if an earlier try may have been stored. */
type Entry = Change & { row: HTMLElement; wasInDoubt?: boolean };
/** A file that was not stored, for what its name held at this snapshot. */
type Taken = { takenAt: number };

export function startWriter(library: Library, viewer: Promise<Viewer>) {
  if (!library.canWrite) return catchDrops();
  const batch = new Batch(library, viewer);
  catchDrops((files) => batch.submit(files));
  byId("write-tab").hidden = false;
  onClick("choose", () => byId("files").click());
  input("files").addEventListener("change", () => {
    batch.submit([...input("files").files!].map(named));
    input("files").value = "";
  });

  function replace(name: string, seen: number) {
    const picker = input("replacement");
    picker.onchange = async () => {
      const [file] = picker.files!;
      picker.value = "";
      const detail = `${file.name} will take the place of ${name} for every reader.`;
      if (await confirm("Replace this document?", detail, "Replace")) batch.submit([{ name, file, seen }]);
    };
    picker.click();
  }

  async function remove(name: string, seen: number) {
    const detail = `${name} will be gone for every reader. Only the library's admin can bring it back.`;
    if (await confirm("Delete this document?", detail, "Delete")) batch.submit([{ name, seen }]);
  }

  async function correct(name: string, earlier: Details, seen: number) {
    const details = await askForDetails(name, earlier);
    if (details) batch.submit([{ name, details, seen }]);
  }

  function changeable({ name, details }: Hit, seen: number) {
    const action = (verb: string, act: (name: string, seen: number) => void) =>
      Object.assign(
        button(`${verb}…`, () => act(name, seen)),
        { ariaLabel: `${verb} ${name}` },
      );
    const label = make("span", { class: "name" }, details.title ? `${details.title} (${name})` : name);
    const correction = action("Correct", () => correct(name, details, seen));
    return make("li", {}, label, correction, action("Replace", replace), action("Delete", remove));
  }

  async function findChangeable() {
    // The search is of this snapshot, or of a later one.
    const [text, seen] = [input("change-query").value, library.overview.catalog?.snapshot ?? 0];
    const page =
      text.trim() && library.overview.catalog ? await library.search({ text, limit: CHANGEABLE_SHOWN }) : null;
    if (text !== input("change-query").value) return;
    setText("change-count", page ? summary(true, page) : "Nothing is opened, and no search leaves this device.");
    byId("changeable").replaceChildren(...(page?.documents ?? []).map((hit) => changeable(hit, seen)));
  }
  byId("change-query").addEventListener("input", findChangeable);

  let snapshot: number | undefined = -1;
  library.watch(() => {
    setText("limit", `Each can be up to ${size(library.about.documentBytes)}, and is listed under its file name.`);
    if (library.overview.catalog?.snapshot !== snapshot) findChangeable();
    snapshot = library.overview.catalog?.snapshot;
  });
}

/** What the librarian guesses a document's details from. */
async function headingOf(bytes: Uint8Array, viewer: Viewer) {
  if (!isPdf(bytes)) return { text: new TextDecoder().decode(bytes).split("\ufffd")[0] };
  const pdf = await viewer.inspect(bytes, HEADING_PAGES);
  return pdf && { pdfTitle: (pdf.title ?? "").replace(/[\s\p{Cc}]+/gu, " ").trim(), text: pdf.pages.join("") };
}

/** The changes of this visit, a few of which are on their way at a time. */
class Batch {
  #library: Library;
  #viewer: Promise<Viewer>;
  #waiting: Entry[] = [];
  #running = 0;
  /** Those that are stored, and not yet acknowledged. */
  #settling = 0;
  /** The last change that was begun under each name. The next must see it, or it would replace it without asking. */
  #lastByName = new Map<string, Promise<unknown>>();
  /** The snapshot of the last that was made under each name. The person knows of it, even before the list does. */
  #madeAt = new Map<string, number>();
  #tally = { changes: 0, acknowledged: 0, failed: 0 };

  constructor(library: Library, viewer: Promise<Viewer>) {
    this.#library = library;
    this.#viewer = viewer;
    addEventListener("beforeunload", (event) => this.#running + this.#settling > 0 && event.preventDefault());
  }

  submit(changes: Change[]) {
    showView("write");
    byId("batch").hidden = false;
    const entries = changes.map((change) => ({ ...change, row: make("li", { tabindex: "-1" }) }));
    for (const { row } of entries.toReversed()) byId("writes").prepend(row);
    this.#tally.changes += entries.length;
    for (const entry of entries) this.#enqueue(entry);
    entries[0]?.row.scrollIntoView({ block: "nearest" });
  }

  async #enqueue(entry: Entry) {
    this.#report(entry, undefined, "Waiting");
    this.#waiting.push(entry);
    if (this.#running === AT_ONCE) return;
    this.#running++;
    while (this.#waiting.length > 0) await this.#write(this.#waiting.shift()!);
    this.#running--;
  }

  async #write(entry: Entry) {
    this.#report(entry, undefined, "Waiting for the servers to acknowledge…");
    const sending = Promise.resolve(this.#lastByName.get(entry.name))
      .then(() => this.#send(entry))
      .catch((error: Error) => new ReaderError("input", error.message));
    this.#lastByName.set(entry.name, sending);
    const outcome = await sending;
    if ("snapshot" in outcome) this.#madeAt.set(entry.name, outcome.snapshot);
    if (!entry.file || !("snapshot" in outcome)) return this.#conclude(entry, outcome);
    // The next file need not wait for this.
    this.#settling++;
    void this.#library.settle(outcome.snapshot).then((problem) => {
      this.#settling--;
      this.#conclude(entry, problem ?? outcome);
    });
  }

  #conclude(entry: Entry, outcome: Receipt | ReaderError | Taken) {
    if ("snapshot" in outcome) {
      const [ifThere, ifNot] = entry.file
        ? ["Replaced", "Added"]
        : [entry.details ? "Corrected" : "Deleted", "Already gone"];
      const done = outcome.existed ? ifThere : ifNot;
      this.#tally.acknowledged++;
      return this.#report(entry, "good", `✓ ${done}. Acknowledged at snapshot ${number(outcome.snapshot)}.`);
    }
    const verb = entry.file ? "stored" : entry.details ? "corrected" : "deleted";
    const wasInDoubt = entry.wasInDoubt || (outcome instanceof ReaderError && outcome.kind === "unknown-outcome");
    const earlier = wasInDoubt ? " this time, though the earlier try may have been" : "";
    const again = (label: string, seen = entry.seen) =>
      button(label, () => {
        entry.row.focus();
        this.#tally.failed--;
        this.#enqueue({ ...entry, seen, wasInDoubt });
      });
    this.#tally.failed++;
    if ("takenAt" in outcome && wasInDoubt) {
      const doubt = "Not acknowledged: this name now holds a document, which may be your earlier try.";
      this.#report(entry, "warn", doubt, again("Replace it", outcome.takenAt));
    } else if ("takenAt" in outcome) {
      const why = entry.seen === undefined ? "this name is taken" : "it has been changed since you looked";
      this.#report(entry, "warn", `Not stored: ${why}.`, again("Replace it", outcome.takenAt));
    } else if (outcome.kind === "changed") {
      this.#report(
        entry,
        "warn",
        `Not ${verb}${earlier}: ${outcome.message}.`,
        entry.file && again("Store it", this.#listed),
      );
      void this.#library.refresh();
    } else if (outcome.kind === "unknown-outcome") {
      const why = /\((.*)\)/.exec(outcome.message)?.[0];
      const doubt = ["Not acknowledged: it may or may not have been", verb, why].filter(Boolean).join(" ");
      this.#report(entry, "warn", `${doubt}.`, again("Send it again"));
    } else {
      this.#report(entry, "bad", `Not ${verb}${earlier}: ${outcome.message}`, isRefusal(outcome) && again("Try again"));
    }
  }

  /** The snapshot that names are looked up in, or an earlier one. */
  get #listed() {
    return this.#library.overview.catalog?.snapshot ?? 0;
  }

  async #send({ name, file, details, seen }: Change): Promise<Receipt | ReaderError | Taken> {
    const library = this.#library;
    // A correction sends all the details that the list showed.
    if (seen !== undefined && !details) seen = Math.max(seen, this.#madeAt.get(name) ?? 0);
    if (!file) return details ? library.describe(name, details, seen) : library.delete(name, seen);
    const limit = library.about.documentBytes;
    if (file.size > limit)
      return new ReaderError("input", `it is ${size(file.size)}, and the limit is ${size(limit)}.`);
    const problem = await library.refresh();
    if (problem) return problem;
    const listed = this.#listed;
    if (seen === undefined && (await library.lookUp(name))) return { takenAt: listed };

    const [bytes, viewer] = [new Uint8Array(await file.arrayBuffer()), await this.#viewer];
    const text = async () => {
      const whole = (await viewer.inspect(bytes, Infinity))?.pages.join("\f");
      return whole && /[\p{L}\p{N}]/u.test(whole) ? whole : undefined;
    };
    const heading = await headingOf(bytes, viewer);
    const outcome = await library.put(name, bytes, { heading, text, provisional: true, seen: seen ?? listed });
    if (!(outcome instanceof ReaderError && outcome.kind === "changed")) return outcome;
    await library.refresh();
    const takenAt = this.#listed;
    return (await library.lookUp(name)) ? { takenAt } : outcome;
  }

  #report({ name, row }: Entry, tone: Tone | undefined, outcome: string, action?: Child) {
    const { changes, acknowledged, failed } = this.#tally;
    fill(
      row,
      make("span", { class: "name" }, name),
      make("span", { class: "outcome", "data-tone": tone }, outcome),
      action,
    );
    const attention = failed ? `, ${number(failed)} to look at` : "";
    setText("batch-count", `${number(acknowledged)} of ${counted(changes, "change")} acknowledged${attention}`);
    Object.assign(byId("batch-progress"), { max: changes, value: acknowledged + failed });
  }
}
