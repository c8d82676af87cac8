/** The changes of this visit: a few are on their way at a time, and each has a row that says where it stands. */

import { type Progress, ReaderError } from "@lanternfold/reader";
import {
  type Child,
  type Tone,
  button,
  byId,
  counted,
  fill,
  make,
  number,
  onClick,
  setText,
  showView,
} from "../dom.ts";
import { type Library, isRefusal } from "../library.ts";
import type { Viewer } from "../viewer/index.ts";
import { guardUnfinished } from "./leaving.ts";
import { type Change, type Outcome, failed, listedAt, send } from "./sending.ts";
import { freeName, wordsFor } from "./verdicts.ts";

const AT_ONCE = 4;
const ACKNOWLEDGING = "Waiting for the servers to acknowledge…";

/** It `wasInDoubt` if an earlier try may have been stored. */
type Entry = Change & { row: HTMLElement; wasInDoubt?: boolean };

/** A name is another document in each collection. */
const placeOf = (name: string, collection?: string | null) => JSON.stringify([name, collection]);

export class Batch {
  /** Lets the person go on with a correction that was refused, and resolves to the change that they then want. */
  onRefusedCorrection?: (change: Change) => Promise<Change | undefined>;
  #library: Library;
  #viewer: Promise<Viewer>;
  #waiting: Entry[] = [];
  #sending = new Set<Entry>();
  /** Those that are stored, and not yet acknowledged. */
  #settling = new Set<Entry>();
  /** For each that failed for a passing reason, how to send it again. */
  #retries = new Map<HTMLElement, () => void>();
  /** The last change that was begun under each name. The next must see it, or it would replace it without asking. */
  #lastByName = new Map<string, Promise<unknown>>();
  /** The snapshot of the last that was made under each name. The person knows of it, even before the list does. */
  #madeAt = new Map<string, number>();
  #tally = { changes: 0, acknowledged: 0, failed: 0 };
  #noteUnfinished = guardUnfinished();

  constructor(library: Library, viewer: Promise<Viewer>) {
    this.#library = library;
    this.#viewer = viewer;
    library.onUpload = (progress) => this.#showUpload(progress);
    onClick("retry-all", () => [...this.#retries.values()].forEach((retry) => retry()));
  }

  submit(changes: Change[], collection = this.#library.collection) {
    const placed = (change: Change): Change => ({ collection, ...change, next: change.next && placed(change.next) });
    const entries = changes.map((change) => ({ ...placed(change), row: make("li", { tabindex: "-1" }) }));
    this.#show(entries.map(({ row }) => row));
    this.#tally.changes += entries.length;
    for (const entry of entries) this.#enqueue(entry);
  }

  /** A row for something that is no change. */
  remark(subject: string, words: string) {
    this.#show([make("li", {}, make("span", { class: "name" }, subject), make("span", { class: "outcome" }, words))]);
  }

  /** Resolves once the list shows what this person has done to the name. */
  async catchUp(name: string) {
    await this.#lastByName.get(name);
    if ((this.#madeAt.get(placeOf(name, this.#library.collection)) ?? 0) > listedAt(this.#library))
      await this.#library.refresh();
  }

  #show(rows: HTMLElement[]) {
    showView("write");
    byId("batch").hidden = false;
    for (const row of rows.toReversed()) byId("writes").prepend(row);
    rows[0]?.scrollIntoView({ block: "nearest" });
  }

  #enqueue(entry: Entry) {
    this.#waiting.push(entry);
    this.#report(entry, undefined, "Waiting");
    this.#startNext();
  }

  /** A long file has the line to itself. On a slow one, the small calls that prove a write would wait behind it, and time out. */
  #startNext() {
    const isLong = ({ file }: Entry) => (file?.size ?? 0) > this.#library.about.slotBytes;
    while (this.#waiting.length > 0 && this.#sending.size < AT_ONCE) {
      const isBusy = this.#sending.size + this.#settling.size > 0;
      if (isBusy && [this.#waiting[0], ...this.#sending, ...this.#settling].some(isLong)) return;
      void this.#write(this.#waiting.shift()!);
    }
  }

  async #write(entry: Entry) {
    const { name, file, details } = entry;
    const place = placeOf(name, entry.collection);
    this.#sending.add(entry);
    this.#report(entry, undefined, ACKNOWLEDGING);
    // A correction sends all the details that the form showed.
    const seen = () => (details ? entry.seen : entry.seen && Math.max(entry.seen, this.#madeAt.get(place) ?? 0));
    const sending = Promise.resolve(this.#lastByName.get(name))
      .then(() => send(this.#library, this.#viewer, { ...entry, seen: seen() }))
      .catch((error: Error) => failed(new ReaderError("input", error.message)))
      .then((outcome) => (outcome.is === "made" && this.#madeAt.set(place, outcome.receipt.snapshot), outcome));
    this.#lastByName.set(name, sending);
    let outcome = await sending;
    this.#sending.delete(entry);
    if (file && outcome.is === "made") {
      // The next file need not wait for this.
      this.#settling.add(entry);
      this.#startNext();
      const problem = await this.#library.settle(outcome.receipt.snapshot);
      const lack = !problem && file.size > this.#library.about.slotBytes && (await this.#library.displacedText(name));
      outcome = problem ? failed(problem) : { ...outcome, cautions: [...outcome.cautions, ...(lack ? [lack] : [])] };
      this.#settling.delete(entry);
    }
    this.#conclude(entry, outcome);
    this.#startNext();
    if (this.#unfinished > 0) return;
    // The header should not go on saying that all is well.
    void (this.#retries.size > 0 ? this.#library.check() : this.#library.refresh());
  }

  /** A long file is the only one on its way. Only the bar changes, so that a screen reader is not kept talking. */
  #showUpload({ done, total }: Progress) {
    const [entry] = this.#sending;
    if (!entry?.file || entry.file.size < total) return;
    if (done === total) return this.#report(entry, undefined, ACKNOWLEDGING);
    if (!entry.row.querySelector("progress")) {
      this.#report(entry, undefined, "Sending…", make("progress", { "aria-label": `Sending ${entry.name}` }));
    }
    Object.assign(entry.row.querySelector("progress")!, { max: total, value: done });
  }

  get #unfinished() {
    return this.#waiting.length + this.#sending.size + this.#settling.size;
  }

  #conclude(entry: Entry, outcome: Outcome) {
    const [tone, words] = wordsFor(entry, outcome, entry.wasInDoubt);
    if (outcome.is === "made") {
      this.#tally.acknowledged++;
      this.#report(entry, tone, words);
      return entry.next && this.submit([entry.next]);
    }
    const error = outcome.is === "failed" ? outcome.error : undefined;
    const wasInDoubt = entry.wasInDoubt || error?.kind === "unknown-outcome";
    let isTakenUp = false;
    const again = (otherwise: Partial<Change> | undefined) => {
      if (isTakenUp || !otherwise) return;
      isTakenUp = true;
      entry.row.focus();
      this.#retries.delete(entry.row);
      this.#tally.failed--;
      this.#enqueue({ ...entry, wasInDoubt, ...otherwise });
    };
    const offer = (label: string, choose: () => Partial<Change> | Promise<Partial<Change> | undefined>) =>
      button(label, async () => again(await choose()));

    const actions: Child[] = [];
    if (outcome.is === "defective") actions.push(offer("Add it anyway", () => ({ isInsisted: true })));
    else if (outcome.is === "taken") {
      const both = async () => ({ name: await freeName(this.#library, entry), seen: undefined });
      actions.push(
        offer("Keep both", both),
        offer("Replace it", () => ({ seen: outcome.at })),
      );
    } else if (outcome.error.kind === "unknown-outcome" || isRefusal(outcome.error)) {
      this.#retries.set(entry.row, () => again({}));
      actions.push(offer(isRefusal(outcome.error) ? "Try again" : "Send it again", () => ({})));
    } else if (entry.file) {
      if (outcome.error.kind === "changed") actions.push(offer("Store it", () => ({ seen: listedAt(this.#library) })));
    } else if (entry.details) actions.push(offer("Back to the form", async () => this.onRefusedCorrection?.(entry)));
    this.#tally.failed++;
    this.#report(entry, tone, words, ...actions);
  }

  #report({ name, folder, row }: Entry, tone: Tone | undefined, outcome: string, ...actions: Child[]) {
    const { changes, acknowledged, failed } = this.#tally;
    fill(
      row,
      make("span", { class: "name" }, name, folder && make("span", { class: "origin" }, ` from ${folder}`)),
      make("span", { class: "outcome", "data-tone": tone }, outcome),
      ...actions,
    );
    const attention = failed ? `, ${number(failed)} to look at` : "";
    setText("batch-count", `${number(acknowledged)} of ${counted(changes, "change")} acknowledged${attention}`);
    Object.assign(byId("batch-progress"), { max: changes, value: acknowledged + failed });
    byId("retry-all").hidden = this.#retries.size < 2;
    setText("retry-all", `Try all ${number(this.#retries.size)} again`);
    this.#noteUnfinished({ unfinished: this.#unfinished, acknowledged, failed });
  }
}
