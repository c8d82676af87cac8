/** The plain values that callers give and get. */

import type { Problem } from "./error.ts";

/** The `config.json` of docs/web-api.md. It must come from the tenant, never from a relay or a server. */
export interface Config {
  /** The tenant's key, in hexadecimal. */
  library: string;
  /** A signed roster, in base64. */
  roster: string;
  signIn?: SignInSettings | null;
  /**
   * An absolute address that leads to each node's front when the node's key is added. A page must have one: a relay
   * that holds a connection to a browser can time what it draws. Without it, the fronts are called directly.
   */
  host?: string;
  /** An absolute address that forwards calls to the nodes, as `lanternfold open` does. */
  via?: string;
  /** In hexadecimal. A reply from `via` counts only if it proves knowledge of this, which is never sent. */
  viaSecret?: string;
  /** In hexadecimal. Writes to `via` are sealed with this, which is never sent either. */
  viaKey?: string;
  /** The role of whoever is behind `via`. */
  role?: Role;
}

export interface SignInSettings {
  issuer: string;
  clientId: string;
  scope: string;
  rolesClaim: string;
  readers: string[];
  writers: string[];
}

export type Role = "reader" | "writer";

/** How many slots a retrieval fetches. Peers see it, so it is the person's choice, and never follows from the name. */
export type Slots = 1 | 4 | 16 | 64 | 256 | 1024;

/** A long retrieval of so many slots, and how many documents it brings that no smaller one does. */
export interface LongClass {
  slots: Slots;
  documents: number;
}

/** A retrieval that was verified. */
export type Retrieved = { snapshot: number } & (
  | { outcome: "found"; bytes: Uint8Array<ArrayBuffer>; isText: boolean }
  | { outcome: "missing" }
  /** The document lies in more slots than were fetched. Only a person may decide to ask again with more. */
  | { outcome: "long"; parts: number }
);

/** @internal One fetch of blocks, as far as peers can see. */
export interface Round {
  switched: number;
  blocks: number;
  by_hands?: boolean;
}

/** Which blocks readers search. Its header is sealed. */
export interface TextIndex {
  /** The number of the snapshot that switched readers to it, or 0 if the library has none. */
  switched: number;
  header: Uint8Array<ArrayBuffer>;
  generations: { id: { begun: number; nonce: number }; blocks: number }[];
  /** @internal How `getBlocks` fetches. */
  round?: Round;
}

/** One block of the index of the text. Those that a reader asks for tell its words. */
export interface BlockNumber {
  /** A position in the index's `generations`. */
  generation: number;
  block: number;
}

/** What a lawyer knows a document by, apart from its name. */
export interface Details {
  title?: string;
  /** `2012-03-21`, or `2012`. */
  date?: string;
  docket?: string;
  court?: string;
  citations?: string[];
  /** The tenant's own fields, such as `Matter: 2024-0117`. */
  custom?: string[];
  /** In a listing: which of these were only guessed from the document, if any were. A write ignores it. */
  guessed?: string[];
}

/** One document of a listing. */
export interface Listed {
  /** It is there if the document lies in the collection that is chosen, and not in everybody's. */
  inCollection?: true;
  name: string;
  /** Its length before compression. */
  bytes: number;
  /** The slots that it lies in. With more than one it is a long document. */
  parts: number;
  /** Whether it is the text of the long PDF whose name is this one without its `.txt`. It has no details. */
  isText: boolean;
  details: Details;
}

/** What a search of the text looks for. */
export type Subject =
  /** Words, `"quoted phrases"` and citations. `is:scan` alone finds the documents that are not searched in full. */
  | { text: string }
  /** Names, titles, citations and docket numbers, which only the index of a large library has. */
  | ({ names: string } & InCollection)
  /** The documents that cite the one of this name, by its parties or by any of these citations. */
  | { citing: string; citations?: string[]; inCollection?: boolean };

/** Each is there only if it holds. */
interface Doubts {
  /** A typed citation, docket number or year is not among its details, so it may be another case of that name. */
  unconfirmed?: true;
  /** It has changed since it was indexed, so no details are given. */
  outdated?: true;
}

export interface TextResults {
  /** How many documents were found. */
  total: number;
  /** The best 1,000 of them (12 in a large library), best first. `inferred` marks the case of a typed citation, if only other documents say so. */
  documents: (Listed & Doubts & { score: number; inferred: boolean; hint?: Hint; fingerprint?: string })[];
  /** If there are any, near misses: they have a phrase's words apart, or cite a name that several cases have. */
  near?: TextResults["documents"];
  /** If there are any, citations whose reporter or form is not known, so that their other spellings are not found. */
  notUnderstood?: string[];
  /** It is there if a list of the index was not read to its end, the listing is older than `indexed`, or a `filter` saw only a large library's best 12, so that more documents may match. */
  cutShort?: true;
  /** All documents that were written by this snapshot, and not since, were searched. It is absent if the library has no index yet. */
  indexed?: number;
  /** How many documents are not searched in full, as they are scans, have no text, or have far too much for their size. */
  withoutText: number;
  /** So many documents were not searched, since they were written after the index was last updated or the indexer has yet to read them. */
  unsearched: number;
  /** Typed words that were ignored, since a search has room for only so many. */
  leftOut: string[];
}

export interface GetOptions {
  /** Where to look, if not in the collection that is chosen. `null` is everybody's. A `hint` knows its own, and allows no other. */
  collection?: string | null;
  slots?: Slots;
  /**
   * Brings `NAME.txt` instead if the document is long at the pinned snapshot and there is such a name. Set it if the
   * listing says that this is the document's text, and then ask `isTextAt` whether it still was. Peers cannot tell.
   */
  orText?: boolean;
  /** What `locate` gave for this name. In a large library it saves a plain retrieval its look-up, and changes no outcome. */
  hint?: Hint;
}

/** Where a document lay at one snapshot, or that it was absent. It is as secret as the name. */
export interface Hint {
  readonly name: string;
  readonly collection: string | null;
  /** Whether the library had it then. Peers see a `get` that is left out, so never skip one for this. */
  readonly exists: boolean;
  readonly parts: readonly [snapshot: Uint8Array, rest: Uint8Array];
}

export interface InCollection {
  /** Where the name lies, if not in the collection that is chosen. `null` is everybody's. */
  collection?: string | null;
}

export interface WriteOptions extends InCollection {
  /** The snapshot that the change was decided on. If the name has been written since, it fails as `changed`. */
  seen?: number;
}

export interface MoveOptions extends WriteOptions {
  /** The title of another collection, or `null` for everybody's. Without it a document stays in its own. */
  toCollection?: string | null;
  /** Whether documents that have the new names are replaced. */
  replace?: boolean;
}

export interface DescribeOptions extends WriteOptions {
  /** Which of the details are to stay marked as guesses. */
  guessed?: string[];
}

/** Why a file may not serve readers as its writer expects. The codes are those of docs/openapi.yaml. */
export interface Caution {
  code: string;
  message: string;
  /** Whether the file is of no use to anybody as it is. */
  isDefect: boolean;
}

export interface PutOptions extends WriteOptions {
  /** They stay with the name for as long as it has these bytes. */
  details?: Details;
  /**
   * The start of a text, or the text of a PDF's first four pages and the `Title` of its metadata, even if that is empty.
   * From it the librarian guesses the details that no writer has given.
   */
  heading?: { pdfTitle?: string; text: string };
  /** Keeps the details that a writer gave the name, although the bytes are others. */
  keepDetails?: boolean;
  /** Drops the details that the name had, even if the bytes are the same. */
  clearDetails?: boolean;
  /** Fails as `changed` unless the name has these very bytes. It tells whether a file is stored, without a retrieval. */
  onlyIfSame?: boolean;
  /** For a folder's files, which nobody has chosen one by one: `EarlierDetails::LeaveIfSame` of the Rust client. */
  isOneOfMany?: boolean;
  /** Called only if the document turns out to be long. Its text is stored in the same commit, as `NAME.txt`. */
  text?: () => Promise<string | undefined>;
  // Off because a retrieval may miss the write until it has settled. Turn it on for many writes in a row. The gain
  // was not measured by itself. See journal/decisions/one-round-trip.md.
  /** Returns once the document is stored, which saves a second on each of many. `settle` then acknowledges it. */
  provisional?: boolean;
}

/** A write that 34 servers hold. */
export interface Receipt {
  snapshot: number;
  /** Whether the name was in the library before. */
  existed: boolean;
  /** If it is a long PDF and was sent without its text, why. */
  lacksText?: Caution;
  /** It is there if the document is long, and the library lets no reader fetch such a one. */
  withheld?: Caution;
}

/** What the newest roster that the reader knows says of the library. */
export interface About {
  /** The titles of this person's collections. They may be known only after the first call. */
  collections: string[];
  /** Whether the library has any besides everybody's, whoever is in them. */
  hasCollections: boolean;
  name: string;
  /** Marks a library that makes no claim to privacy, such as one whose shares are all on one machine. */
  test: boolean;
  slotBytes: number;
  /** The longest document that may be stored. */
  documentBytes: number;
  /** Whether it has so many documents that a device holds none of their names. It is known once there is an index. */
  isLarge: boolean;
}

/** Blobs while a whole index or listing is being downloaded, and bytes while long retrievals or uploads are under way. */
export interface Progress {
  of: "index" | "listing" | "download" | "upload";
  done: number;
  total: number;
}

/** What `keepCurrent` has found. After a listing with no problem, `updateListing({ stored: true })` has the changes. */
export type Check =
  { of: "listing"; snapshot?: number; problem?: Problem } | { of: "status"; status?: LibraryStatus; problem?: Problem };

export interface LibraryStatus {
  name: string;
  /** The newest that any server has. */
  snapshot: number;
  /** How many more servers the library can lose. */
  spareFailures: number;
  shares: number;
  sharesNeeded: number;
  /** A share is up if its server is ready. */
  sharesUp: number;
  nodes: NodeStatus[];
}

export interface NodeStatus {
  role: "server" | "relay" | "librarian";
  /** Among the nodes of its role. */
  index: number;
  address: string;
  /** 0 for every server. */
  cell?: number;
  share?: number;
  operator?: string;
  state: "ready" | "starting" | "catching-up" | "blocked" | "no-pages" | "lying" | "down";
  snapshot?: number;
  /** Snapshots behind the newest. */
  behind: number;
  missingPieces: number;
  retrievals: number;
  trouble?: string;
  /** Its release and commit, by its own account. */
  build?: string;
}
