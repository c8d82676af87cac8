/** The changes of this visit: a few are on their way at a time, and each has a row that says where it stands. */

import { type Progress, ReaderError } from "@lanternfold/reader";
import { whereIs } from "../collections.ts";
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
import type { Library } from "../library.ts";
import { type Place, type Version, keyOf } from "../search/index.ts";
import type { Viewer } from "../viewer/index.ts";
import type { Destination } from "./destination.ts";
import { guardUnfinished, tellOfRefusal } from "./leaving.ts";
import { otherNames } from "./naming.ts";
import type { OpenedVersions } from "./opened.ts";
import type { Questions } from "./questions.ts";
import { type Change, type Outcome, changeOf, failed, send } from "./sending.ts";
import { wordsFor } from "./verdicts.ts";

const AT_ONCE = 4;
const ACKNOWLEDGING = "Waiting for the servers to acknowledge…";

/** A new file's collection may be decided only when its turn comes. */
type Wish = Omit<Change, "collection"> & Destination;

/** It `wasInDoubt` if an earlier try may have been stored. */
type Entry = Wish & { row: HTMLElement; wasInDoubt?: boolean };

const isPlaced = (entry: Entry): entry is Entry & Change => entry.collection !== undefined;

/** What the person can do next, by its button's label. Each gives what is to differ in the next try, unless they cancel. */
type Offers = Record<string, () => Promise<Partial<Change> | undefined>>;

export class Batch {
  #library: Library;
  #viewer: Promise<Viewer>;
  #questions: Questions;
  #opened: OpenedVersions;
  #waiting: Entry[] = [];
  #sending = new Set<Entry>();
  /** Those that are stored, and not yet acknowledged. */
  #settling = new Set<Entry>();
  /** For each that failed for a passing reason, how to send it again. */
  #retries = new Map<HTMLElement, () => void>();
  /** The last change that was begun under each name. The next must see it, or it would replace it without asking. */
  #lastByName = new Map<string, Promise<unknown>>();
  /** The snapshot of the last that was made at each place. The person knows of it, even before the list does. */
  #madeAt = new Map<string, number>();
  /** The snapshot of the last version at each place that the person has corrected without having been shown its row. */
  #unseenAt = new Map<string, number>();
  #tally = { changes: 0, acknowledged: 0, failed: 0 };
  #noteUnfinished = guardUnfinished();

  constructor(library: Library, viewer: Promise<Viewer>, questions: Questions, opened: OpenedVersions) {
    this.#opened = opened;
    this.#library = library;
    this.#questions = questions;
    this.#viewer = viewer;
    library.onUpload = (progress) => this.#showUpload(progress);
    onClick("retry-all", () => [...this.#retries.values()].forEach((retry) => retry()));
  }

  submit(changes: Wish[]) {
    showView("write");
    this.#add(changes);
  }

  /** A row for something that is no change. */
  remark(subject: string, words: string) {
    showView("write");
    this.#show([make("li", {}, make("span", { class: "name" }, subject), make("span", { class: "outcome" }, words))]);
  }

  /** The snapshot of this person's last change of the place, or 0. */
  madeAt(place: Place) {
    return this.#madeAt.get(keyOf(place)) ?? 0;
  }

  /** Whether their own changes since may have carried a colleague's bytes along, which they must not lose unasked. */
  mayHideBytes(shown: Version) {
    return (this.#unseenAt.get(keyOf(shown)) ?? 0) > shown.snapshot;
  }

  /** A version that the person was shown, or the one that they have made of it since. It is never a colleague's. */
  async afterOwnChanges(shown: Version): Promise<Version> {
    await this.#lastByName.get(shown.name.normalize());
    const made = this.madeAt(shown);
    if (made <= shown.snapshot) return shown;
    if (made > this.#library.listedAt) await this.#library.refresh();
    const held = await this.#library.holderOf(shown, made).catch(() => undefined);
    return held ? { ...held, snapshot: Math.min(held.snapshot, made) } : shown;
  }

  #add(changes: Wish[]) {
    const entries = changes.map((change) => ({ ...change, row: make("li", { tabindex: "-1" }) }));
    this.#show(entries.map(({ row }) => row));
    this.#tally.changes += entries.length;
    for (const entry of entries) this.#enqueue(entry);
  }

  #show(rows: HTMLElement[]) {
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
    const [name, library] = [entry.name.normalize(), this.#library];
    this.#sending.add(entry);
    const sending = Promise.resolve(this.#lastByName.get(name))
      .then(() => this.#send(entry))
      .catch((error: Error) => failed(error instanceof ReaderError ? error : new ReaderError("input", error.message)));
    this.#lastByName.set(name, sending);
    let outcome = await sending;
    this.#sending.delete(entry);
    if (isPlaced(entry) && outcome.is === "made" && (entry.file || outcome.isRepeat)) {
      // The next file need not wait for this.
      this.#settling.add(entry);
      this.#startNext();
      const problem = await library.settle(outcome.receipt.snapshot);
      const lack =
        !problem && (entry.file?.size ?? 0) > library.about.slotBytes && (await library.displacedText(entry));
      const isNews = lack && outcome.cautions.every(({ message }) => message !== lack.message);
      outcome = problem ? failed(problem) : { ...outcome, cautions: [...outcome.cautions, ...(isNews ? [lack] : [])] };
      this.#settling.delete(entry);
    }
    this.#conclude(entry, outcome);
    this.#startNext();
    // A refresh without a write would show that the document had been opened.
    if (this.#unfinished > 0 || (outcome.is === "taken" && outcome.since === "opening")) return;
    // The header should not go on saying that all is well.
    void (this.#retries.size > 0 ? this.#library.check() : this.#library.refresh());
  }

  async #send(entry: Entry): Promise<Outcome> {
    const collection = isPlaced(entry) ? entry.collection : await entry.decide?.();
    if (collection instanceof ReaderError) return failed(collection);
    entry.collection = collection;
    if (!isPlaced(entry)) return { is: "unplaced" };
    this.#report(entry, undefined, ACKNOWLEDGING);
    const outcome = await this.#sendUnlessBehind(entry);
    if (entry.isOverUnseen) this.#unseenAt.set(keyOf(entry), entry.over!.snapshot);
    // Those very details may have come with a colleague's file.
    if (outcome.is === "made" && outcome.isRepeat && !entry.file)
      this.#unseenAt.set(keyOf(entry), outcome.receipt.snapshot);
    if (outcome.is === "made" && entry.file) this.#unseenAt.delete(keyOf(entry));
    return outcome;
  }

  /** Every change that does away with a document's bytes is held against the version that the person has opened. */
  async #sendUnlessBehind(entry: Entry & Change): Promise<Outcome> {
    const [opened, isOfBytes] = [this.#opened, Boolean(entry.file) || !(entry.details || entry.to)];
    const roles = (["former", "over"] as const).filter((role) => isOfBytes && entry[role]);
    const doomed = roles.map((role) => entry[role]!);
    const behind = doomed.find((version) => !version.isToldOf && opened.isBehind(version));
    if (behind) return { is: "taken", by: behind, since: "opening" };
    // Also after she was told, or what is sent would show that she had opened this one.
    const asked = doomed.map((version) => opened.asOfOtherVisits(version));
    for (const [at, role] of roles.entries()) entry[role] = opened.asOfHerOffer(asked[at]);
    const { former } = entry;
    const outcome = await send(this.#library, this.#viewer, entry);
    if (entry.former && entry.former !== former) this.#noteMade(entry.former, entry.former.snapshot, true);
    if (outcome.is === "made") this.#noteMade(entry, outcome.receipt.snapshot, isOfBytes, outcome.isRepeat);
    const at = outcome.is === "taken" ? doomed.map(keyOf).indexOf(keyOf(outcome.by)) : -1;
    if (outcome.is !== "taken" || at < 0) return outcome;
    const isOfOtherVisit = asked[at] !== doomed[at];
    opened.noteRefused(outcome.by, isOfOtherVisit);
    return isOfOtherVisit ? { ...outcome, since: "another visit" } : outcome;
  }

  /** The snapshot of a repeat may be that of a colleague's change. */
  #noteMade(place: Place, snapshot: number, isOfBytes: boolean, isRepeat = false) {
    this.#madeAt.set(keyOf(place), snapshot);
    if (isOfBytes || !isRepeat) this.#opened.noteOwn(place, snapshot, isOfBytes, isRepeat);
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
      // The person may be reading something by now, so the view stays.
      return entry.former && this.#add([changeOf(entry.former)]);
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
    const offers = Object.entries(this.#offers(entry, outcome));
    if (error && offers.length > 0) this.#retries.set(entry.row, () => again({}));
    this.#tally.failed++;
    tellOfRefusal();
    this.#report(entry, tone, words, ...offers.map(([label, choose]) => button(label, () => choose().then(again))));
  }

  #offers(entry: Entry, outcome: Outcome): Offers {
    const isInTheWay = outcome.is === "failed" && ["exists", "input", "changed"].includes(outcome.error.kind);
    if (entry.to && (isInTheWay || outcome.is === "taken"))
      return {
        "Back to the form": () => this.#questions.move(outcome.is === "taken" ? outcome.by : entry.over!, entry.to),
      };
    if (outcome.is === "failed") {
      const { kind } = outcome.error;
      if (kind === "unknown-outcome") return { "Send it again": async () => ({}) };
      if (kind !== "input") return { "Try again": async () => ({}) };
    }
    if (!isPlaced(entry)) return {};
    const [{ file, details, over, former }, questions] = [entry, this.#questions];
    if (outcome.is === "defective") return { "Add it anyway": async () => ({ isInsisted: true }) };
    if (outcome.is === "gone" && file)
      return { "Store it": async () => (outcome.was === over ? { over: undefined } : { former: undefined }) };
    const held = outcome.is === "taken" ? outcome.by : outcome.is === "failed" && !file && details && over;
    if (!held) return {};
    const besides = (more: Partial<Change>) => (change?: Change) => change && { ...change, ...more };
    // The form shows a colleague's details, but not their bytes.
    const isOverUnseen = entry.isOverUnseen || outcome.is === "taken";
    if (!file && details)
      return { "Back to the form": () => questions.correction(held, entry).then(besides({ isOverUnseen })) };
    // That a name is taken does not say that its document has changed.
    const told = [over, former].some((seen) => seen && keyOf(seen) === keyOf(held))
      ? { ...held, isToldOf: true }
      : held;
    if (!file) return { "Delete it": () => questions.deletion(told) };
    // Under its own ending, the file is in nobody's way.
    const keepBoth = async () =>
      former && keyOf(held) === keyOf(former)
        ? { former: undefined }
        : { name: (await otherNames(this.#library, entry)).free, over: undefined };
    // The file keeps a name that it has been given since.
    const replace = () => questions.replacement(told, file, true).then(besides({ name: entry.name }));
    return { "Keep both": keepBoth, "Replace it": replace };
  }

  #report(entry: Entry, tone: Tone | undefined, outcome: string, ...actions: Child[]) {
    const { name, folder, row } = entry;
    const origin = (folder ? ` from ${folder}` : "") + (isPlaced(entry) ? whereIs(entry, this.#library) : "");
    const { changes, acknowledged, failed } = this.#tally;
    fill(
      row,
      make("span", { class: "name" }, name, origin && make("span", { class: "origin" }, origin)),
      make("span", { class: "outcome", "data-tone": tone }, outcome),
      ...actions,
    );
    const attention = failed ? `, ${number(failed)} to look at` : "";
    setText("batch-count", `${number(acknowledged)} of ${counted(changes, "change")} acknowledged${attention}`);
    Object.assign(byId("batch-progress"), { max: changes, value: acknowledged + failed });
    byId("retry-all").hidden = this.#retries.size < 2;
    setText("retry-all", `Try all ${number(this.#retries.size)} again`);
    const unsent = this.#retries.size;
    this.#noteUnfinished({ unfinished: this.#unfinished, acknowledged, unsent, failed: failed - unsent });
  }
}
