/** One commit's changes, and the pieces of a checkpoint. Each is decoded only once it is known to have the right hash. */

import { BLOB_BYTES, FORMAT, MOST_STRIPES, TERMS_KEPT } from "../limits.ts";
import { type Bytes, check, discard, equal, readU32, sha256 } from "../protocol/bytes.ts";
import { digest, type SnapshotId } from "../protocol/messages.ts";
import {
  bool,
  bytes,
  decode,
  fixed,
  Input,
  list,
  type Of,
  option,
  string,
  struct,
  uint,
} from "../protocol/postcard.ts";
import { decompress } from "../protocol/zstd.ts";

const BLOBS_AT_ONCE = 6;
/** The most that Zstandard makes of a blob that does not compress. */
export const MOST_COMPRESSED_BYTES = BLOB_BYTES + BLOB_BYTES / 256;

/** The index of the documents' text: which blocks readers search, and a header that tells them how. */
export const TextIndex = struct({
  /** The number of the snapshot that switched readers to it, or 0 if the library has none yet. */
  switched: uint,
  header: bytes,
  generations: list(struct({ id: struct({ begun: uint, nonce: uint }), blocks: uint }), 8),
});
export type TextIndex = Of<typeof TextIndex>;

export const Commit = struct({
  number: uint,
  parent: digest,
  attempt: struct({ author: uint, count: uint }),
  roster: uint,
  checkpoint: struct({ number: uint, contents: digest }),
  /** Whoever knows the third of these snapshots, or a later one, can catch up from manifests alone. */
  earlierCheckpoints: struct({ first: uint, second: uint, third: uint }),
  stripeCount: uint,
  blockStripeCount: uint,
  names: list(struct({ name: string, entry: option(struct({ slot: uint, length: uint, isText: bool })) })),
  details: list(string),
  vacated: list(uint),
  stripes: list(struct({ number: uint, version: option(struct({ width: uint, digest, roots: list(digest) })) })),
  writes: list(struct({ id: fixed(16), existed: bool })),
  textIndex: option(TextIndex),
  /** The log and the earlier versions of documents, for which a reader has no use. */
  archive: struct({
    ageMs: uint,
    page: option(struct({ entries: uint, digest })),
    purged: list(fixed(16)),
    splices: list(
      struct({
        shelf: uint,
        at: uint,
        replaces: uint,
        with: option(struct({ bytes: uint, roots: list(digest) })),
        added: list(struct({ entry: uint, tag: fixed(16) })),
      }),
    ),
  }),
});

/** The commits from one librarian's first after its start until the next such. */
export const Term = struct({ first: uint, author: uint });
export type Term = Of<typeof Term>;
/** The last ones, oldest first. They follow the commit in a manifest, unless there are none. */
export const Terms = list(Term, TERMS_KEPT);
/** For each term, how many commits have followed its author's last, at least. They follow the terms, unless all are 0. */
export const Idles = list(uint, TERMS_KEPT);

type ListedTerm = Term & { idle: number };
export type Manifest = Of<typeof Commit> & { terms: ListedTerm[]; id: SnapshotId; parentId: SnapshotId; bytes: Bytes };

function readTerms(input: Input): ListedTerm[] {
  if (input.left === 0) return [];
  const terms = Terms.read(input);
  const idles = input.left > 0 ? decode(Idles, input.take(input.left)) : undefined;
  check(terms.length > 0 && (!idles || (idles.length === terms.length && idles.some((idle) => idle > 0))));
  return terms.map((term, at) => ({ ...term, idle: idles?.[at] ?? 0 }));
}

/** The hashes of the blobs of each section of a checkpoint. */
export const Contents = struct({
  index: list(digest),
  listing: list(digest),
  summary: list(digest),
  slots: list(digest),
});
export type Contents = Of<typeof Contents>;

/** The manifest of `newest` and its ancestors, newest first. Throws `Malformed` unless each is the one that is due. */
export async function openChain(newest: SnapshotId, page: Bytes[]): Promise<Manifest[]> {
  const digests = await Promise.all(page.map(sha256));
  let id = newest;
  return page.map((bytes, at) => {
    check(equal(digests[at], id.manifest) && bytes[0] === FORMAT);
    const input = new Input(bytes.subarray(1));
    const [commit, terms] = [Commit.read(input), readTerms(input)];
    check(commit.number === id.number && commit.checkpoint.number < id.number && commit.stripeCount <= MOST_STRIPES);
    const manifest = { ...commit, terms, id, parentId: { number: id.number - 1, manifest: commit.parent }, bytes };
    id = manifest.parentId;
    return manifest;
  });
}

/** A blob's plain bytes, if they are what the digest names. */
export async function openBlob(digest: Bytes, compressed: Bytes): Promise<Bytes> {
  check(compressed.length <= MOST_COMPRESSED_BYTES);
  const plain = decompress(compressed, BLOB_BYTES);
  check(equal(await sha256(plain), digest));
  return plain;
}

/** A section from its blobs, of which a few at a time are asked for. `plain` gives up each one's bytes. */
export async function joinBlobs(digests: Bytes[], plain: (digest: Bytes) => Promise<Bytes>): Promise<Bytes> {
  const [section, queue] = [new Uint8Array(digests.length * BLOB_BYTES), digests.entries()];
  let length = 0;
  const work = async () => {
    for (const [at, digest] of queue) {
      const blob = await plain(digest);
      section.set(blob, at * BLOB_BYTES);
      length += blob.length;
      discard(blob);
    }
  };
  await Promise.all(Array.from({ length: BLOBS_AT_ONCE }, work));
  return section.subarray(0, length);
}

/** Takes off the front of a section its format, its snapshot, and so many counts. */
export function readHeader(section: Input, length: number): { id: SnapshotId; counts: number[] } {
  check(section.byte() === FORMAT);
  const word = () => readU32(section.take(4), 0);
  const id = { number: word() + 2 ** 32 * word(), manifest: section.take(32).slice() };
  return { id, counts: Array.from({ length }, word) };
}
