/** Makes one change, and says what became of it. Nothing here looks at which collection is chosen. */

import { type Caution, type Details, ReaderError, type Receipt, vet } from "@lanternfold/reader";
import { number, size, sleep } from "../dom.ts";
import { type Library, QUIET_MS } from "../library.ts";
import type { Place, Version } from "../search/index.ts";
import type { Viewer } from "../viewer/index.ts";
import { areSame, givenIn } from "./details.ts";
import { otherNames } from "./naming.ts";

/** As many as the command sends. */
const HEADING_PAGES = 4;

/** One with neither a file, details nor a new place is a deletion. */
export interface Change extends Place {
  /** What the person was shown at this place. Without it the place must be free. */
  over?: Version;
  /** For a correction: they were shown only the details of `over`, and its bytes may be a colleague's newer ones. */
  isOverUnseen?: boolean;
  file?: File;
  /** The folder that the file came in, which is no part of its name. */
  folder?: string;
  /** Whether it came with other files, so that the person may not know of it. It then brings no purged document back. */
  isOneOfMany?: boolean;
  details?: Details;
  keepDetails?: boolean;
  /** Where `over` is to be moved. */
  to?: Place;
  /** The document of another name that the file takes the place of. It is deleted once the file is acknowledged. */
  former?: Version;
  /** Whether the person wants the file in spite of its defect. */
  isInsisted?: boolean;
}

/** A change of this version, which with nothing added is its deletion. */
export const changeOf = (over: Version): Change => ({ collection: over.collection, name: over.name, over });

export type Outcome =
  /** It `isRepeat` if the place already had these very bytes, or details. */
  | { is: "made"; receipt: Receipt; cautions: Caution[]; isRepeat?: boolean }
  | { is: "defective"; caution: Caution }
  /** The place holds something that the person has not been shown. */
  | { is: "taken"; by: Version; since?: "opening" | "another visit" }
  /** What they were shown has been deleted. */
  | { is: "gone"; was: Version }
  /** They did not say which collection it is for. */
  | { is: "unplaced" }
  | { is: "failed"; error: ReaderError };

export const failed = (error: ReaderError): Outcome => ({ is: "failed", error });

export async function send(library: Library, viewer: Promise<Viewer>, change: Change): Promise<Outcome> {
  const { over, file, details } = change;
  if (file) return storeOnce(library, await viewer, file, change);
  if (change.to) return move(library, change, over!, change.to);
  const receipt = await (details ? library.describe(over!, details) : library.delete(over!));
  if (!(receipt instanceof ReaderError))
    return details && !receipt.existed ? { is: "gone", was: over! } : { is: "made", receipt, cautions: [] };
  const outcome = await explain(library, receipt, change);
  // As after an earlier try whose receipt was lost.
  if (details && outcome.is === "taken" && !outcome.by.outdated && areSame(outcome.by.details, details))
    return { is: "made", receipt: { snapshot: outcome.by.snapshot, existed: true }, cautions: [], isRepeat: true };
  return outcome;
}

async function move(library: Library, change: Change, over: Version, to: Place): Promise<Outcome> {
  const receipt = await library.move(over, to);
  if (receipt instanceof ReaderError) return explain(library, receipt, change);
  return receipt.existed ? { is: "made", receipt, cautions: [] } : { is: "gone", was: over };
}

/** Chromium refuses a file that has changed since it was chosen. Firefox gives whatever has been saved of it so far. */
async function readAtRest(file: File): Promise<Uint8Array<ArrayBuffer>> {
  const read = async () => new Uint8Array(await file.arrayBuffer());
  const [chosen, age, first] = [file.size, Date.now() - file.lastModified, await read()];
  const bytes = Math.abs(age) < QUIET_MS ? await sleep(QUIET_MS).then(read) : first;
  if (
    first.length === chosen &&
    bytes.length === chosen &&
    (bytes === first || bytes.every((it, at) => it === first[at]))
  )
    return bytes;
  throw new ReaderError("input", "it has changed since it was chosen; add it again once it is saved");
}

/** A file whose name is taken may have been kept under another before. `change` then gets that name. */
async function storeOnce(library: Library, viewer: Viewer, file: File, change: Change): Promise<Outcome> {
  const outcome = await store(library, viewer, file, change);
  if (outcome.is !== "taken" || change.over || change.former) return outcome;
  for (const { name } of (await otherNames(library, change)).taken) {
    const repeat = await store(library, viewer, file, { ...change, name });
    if (repeat.is === "made") return ((change.name = name), repeat);
  }
  return outcome;
}

async function store(library: Library, viewer: Viewer, file: File, change: Change): Promise<Outcome> {
  const { name, over, details, keepDetails, isInsisted } = change;
  if (file.size > library.about.documentBytes) return failed(tooLarge(file.size, library.about.documentBytes));
  const problem = await library.refresh();
  if (problem) return failed(problem);
  const seen = over?.snapshot ?? library.listedAt;
  const holder = over ? undefined : await library.holderOf(change);
  const mayBeSame = ({ bytes, outdated }: Version) => outdated || bytes === file.size;
  if (holder && !mayBeSame(holder)) return { is: "taken", by: holder };

  const bytes = await readAtRest(file);
  let pdf = await viewer.inspect(bytes, HEADING_PAGES);
  // Apart from the first pages, since a later one that is too hard to read does not make the file useless.
  if (pdf?.pages.length === HEADING_PAGES)
    pdf = (await viewer.inspect(bytes, Infinity).catch(() => undefined)) ?? { ...pdf, isPartial: true };
  const { heading, caution } = vet(name, bytes, pdf);
  if (caution?.isDefect && !isInsisted && !holder) return { is: "defective", caution };
  const text = async () => {
    const whole = (await viewer.inspect(bytes, Infinity))?.pages.join("\f");
    return whole && /[\p{L}\p{N}]/u.test(whole) ? whole : undefined;
  };
  const made = (receipt: Receipt, isRepeat = false): Outcome => {
    const cautions = [caution, receipt.withheld, receipt.lacksText].filter((one) => one !== undefined);
    return { is: "made", receipt, cautions, isRepeat };
  };
  // Only the librarian can tell whether a name holds the same bytes, since an opening here would not be private.
  const repeat = async (held: Version) => {
    const lacking = details && { ...details, ...givenIn(held.details) };
    const stored = await library.put(change, bytes, { details: lacking, text, provisional: true, onlyIfSame: true });
    return stored instanceof ReaderError ? explain(library, stored, change) : made(stored, true);
  };

  const obstacle = change.former && (await confirmFormer(library, change, change.former));
  if (obstacle) return obstacle;
  if (holder) return repeat(holder);
  const condition = over ? { seen, keepDetails } : { seen, isOneOfMany: change.isOneOfMany };
  const stored = await library.put(change, bytes, { details, heading, text, provisional: true, ...condition });
  if (!(stored instanceof ReaderError)) return made(stored, !over && stored.existed);
  const outcome = await explain(library, stored, change);
  return outcome.is === "taken" && mayBeSame(outcome.by) ? repeat(outcome.by) : outcome;
}

/**
 * Nothing is stored unless the document that is to go is still what the person saw. Only a write can tell that, so it is given
 * the details that it has. `change.former` then has that write's snapshot.
 */
async function confirmFormer(library: Library, change: Change, former: Version): Promise<Outcome | undefined> {
  const receipt = await library.describe(former, former.details);
  if (receipt instanceof ReaderError) return explain(library, receipt, changeOf(former));
  if (!receipt.existed) return { is: "gone", was: former };
  change.former = { ...former, snapshot: receipt.snapshot };
}

/** Finds out what stands in the way of a change that was refused. */
async function explain(library: Library, error: ReaderError, { over, ...place }: Change): Promise<Outcome> {
  if (error.kind !== "changed") return failed(error);
  const problem = await library.refresh();
  if (problem) return failed(problem);
  const by = await library.holderOf(place, over && over.snapshot + 1);
  return by ? { is: "taken", by } : over ? { is: "gone", was: over } : failed(error);
}

function tooLarge(bytes: number, limit: number) {
  const shown = size(bytes) === size(limit) ? (count: number) => `${number(count)} bytes` : size;
  const advice = "Split it, or save it with smaller pictures. If neither will do, ask whoever runs your library.";
  return new ReaderError("input", `it is ${shown(bytes)}, and the limit is ${shown(limit)}. ${advice}`);
}
