/** Makes one change, and says what became of it. */

import { type Caution, type Details, ReaderError, type Receipt, vet } from "@lanternfold/reader";
import { number, size } from "../dom.ts";
import type { Library } from "../library.ts";
import type { Hit } from "../search/index.ts";
import type { Viewer } from "../viewer/index.ts";

/** As many as the command sends. */
const HEADING_PAGES = 4;

/** One with neither a file nor details is a deletion. */
export interface Change {
  name: string;
  /** The one that was chosen when it was asked for. */
  collection?: string | null;
  file?: File;
  /** The folder that the file came in, which is no part of its name. */
  folder?: string;
  details?: Details;
  keepDetails?: boolean;
  /** The snapshot at which the person saw the document that this changes. Without one the name must be free. */
  seen?: number;
  /** What is to be done once this is acknowledged. */
  next?: Change;
  /** Whether the person wants the file in spite of its defect. */
  isInsisted?: boolean;
}

export type Outcome =
  /** It `isRepeat` if the library had these very bytes under this name. */
  | { is: "made"; receipt: Receipt; cautions: Caution[]; isRepeat?: boolean }
  | { is: "defective"; caution: Caution }
  /** For what its name held at this snapshot. */
  | { is: "taken"; at: number; by: Hit }
  | { is: "failed"; error: ReaderError };

export const failed = (error: ReaderError): Outcome => ({ is: "failed", error });

const leftBehind = () => new ReaderError("input", "another collection has been chosen since; go back to its own");

/** The snapshot that names are looked up in, or an earlier one. */
export const listedAt = (library: Library) => library.overview.catalog?.snapshot ?? 0;

export async function send(library: Library, viewer: Promise<Viewer>, change: Change): Promise<Outcome> {
  const { name, file, details, seen } = change;
  if (change.collection !== library.collection) return failed(leftBehind());
  if (file) return store(library, await viewer, file, change);
  const receipt = await (details ? library.describe(name, details, seen) : library.delete(name, seen));
  return receipt instanceof ReaderError ? failed(receipt) : { is: "made", receipt, cautions: [] };
}

async function store(library: Library, viewer: Viewer, file: File, change: Change): Promise<Outcome> {
  const { name, details, keepDetails, seen, isInsisted } = change;
  if (file.size > library.about.documentBytes) return failed(tooLarge(file.size, library.about.documentBytes));
  const problem = await library.refresh();
  if (problem) return failed(problem);
  const listed = listedAt(library);
  const holder = seen === undefined ? await library.lookUp(name) : undefined;
  if (holder && holder.bytes !== file.size) return { is: "taken", at: listed, by: holder };

  const bytes = new Uint8Array(await file.arrayBuffer());
  const pdf = await viewer.inspect(bytes, HEADING_PAGES);
  const { heading, caution } = vet(name, bytes, pdf);
  if (caution?.isDefect && !isInsisted && !holder) return { is: "defective", caution };
  const text = async () => {
    const whole = (await viewer.inspect(bytes, Infinity))?.pages.join("\f");
    return whole && /[\p{L}\p{N}]/u.test(whole) ? whole : undefined;
  };
  // Only the librarian can tell whether a name holds the same bytes, since an opening here would not be private.
  const condition = holder ? { onlyIfSame: true } : { keepDetails, seen: seen ?? listed };
  if (change.collection !== library.collection) return failed(leftBehind());
  const stored = await library.put(name, bytes, { details, heading, text, provisional: true, ...condition });
  if (!(stored instanceof ReaderError)) {
    const cautions = [caution, stored.lacksText].filter((one) => one !== undefined);
    return { is: "made", receipt: stored, cautions, isRepeat: Boolean(holder) };
  }
  if (stored.kind !== "changed") return failed(stored);
  await library.refresh();
  const [at, by] = [listedAt(library), await library.lookUp(name)];
  return by ? { is: "taken", at, by } : failed(stored);
}

function tooLarge(bytes: number, limit: number) {
  const shown = size(bytes) === size(limit) ? (count: number) => `${number(count)} bytes` : size;
  const advice = "Split it, or save it with smaller pictures. If neither will do, ask whoever runs your library.";
  return new ReaderError("input", `it is ${shown(bytes)}, and the limit is ${shown(limit)}. ${advice}`);
}
