/**
 * Takes from PDF.js's worker what a document could turn against its reader. A tab that runs out of memory ends, and a
 * relay sees its requests stop. build.js has PDF.js call these before it makes room for something.
 */

const MAX_STREAM_BYTES = 128 << 20;
/** What one page may unpack in all: its streams, and its pictures at four bytes a pixel. */
const MAX_PAGE_BYTES = 768 << 20;
/** In values of about 32 bytes. The file's own objects are kept for as long as it is open. */
const MAX_KEPT_VALUES = 8e6;
/** Those of pages' contents are not. Each page that is asked for earns what a full one needs, up to the most. */
const [MAX_CONTENT_VALUES, VALUES_A_PAGE] = [4e6, 25_000];
/** Fonts, copies of strings, and pictures that several pages share are kept too. */
const MAX_KEPT_BYTES = 768 << 20;
/** Finding, reflowing and printing gather the text of every page. A piece of it counts as 16 characters more. */
const MAX_CHARACTERS = 24e6;
/** Each piece becomes an element while its page is kept. A page may have so many, and all pages together so many more. */
const [PIECES_A_PAGE, MAX_FURTHER_PIECES] = [8000, 100_000];
/** Of one page. They become elements too. */
const MAX_TAGS = 20_000;
/** A longer one counts as kept once it is sent. Shorter ones are held down by the limits on notes, tags and pieces. */
const LONG_STRING_BYTES = 1024;

let [pageBytes, keptValues, contentValues, keptBytes, characters, furtherPieces] = [0, 0, 0, 0, 0, 0];
/** The most that each page's text has come to, since a page counts once however often it is read. */
const texts = new Map<number, { characters: number; furtherPieces: number }>();
let [isOver, isMakingNote] = [false, false];

const send = postMessage.bind(globalThis) as (message: unknown, transfers?: Transferable[]) => void;

function allows(isWithin: boolean): boolean {
  if (!isWithin && !isOver) send("too large");
  return !(isOver ||= !isWithin);
}

function demand(isWithin: boolean) {
  if (!allows(isWithin)) throw new RangeError("the document unpacks to too much");
}

/** The bytes of a copy of `value`, and those of its long strings. An object is copied once, but a string for each use. */
function weigh(value: unknown) {
  let [all, long] = [0, 0];
  const objects = new Set<object>([[value]]);
  for (const object of objects) {
    const parts = object instanceof Map ? [...object].flat() : object instanceof Set ? object : Object.values(object);
    for (const part of parts) {
      const bytes = 8 + (typeof part === "string" ? 4 * part.length : 0);
      all += bytes;
      if (bytes > LONG_STRING_BYTES) long += bytes;
      if (part && typeof part === "object" && !ArrayBuffer.isView(part)) objects.add(part);
    }
  }
  return { all, long };
}

interface TextSink {
  enqueue(chunk: { items: { str?: string }[] }, size: number): void;
}

function limitText(page: number, sink: TextSink) {
  const [most, enqueue] = [texts.get(page) ?? { characters: 0, furtherPieces: 0 }, sink.enqueue.bind(sink)];
  texts.set(page, most);
  let [pieces, length] = [0, 0];
  sink.enqueue = (chunk, size) => {
    for (const { str = "" } of chunk.items) [pieces, length] = [pieces + 1, length + 16 + str.length];
    characters += Math.max(0, length - most.characters);
    furtherPieces += Math.max(0, pieces - PIECES_A_PAGE - most.furtherPieces);
    most.characters = Math.max(most.characters, length);
    most.furtherPieces = Math.max(most.furtherPieces, pieces - PIECES_A_PAGE);
    demand(characters <= MAX_CHARACTERS && furtherPieces <= MAX_FURTHER_PIECES);
    enqueue(chunk, size);
  };
}

/** Each value of an array that is read for a note may become an object, however small it is. */
function limitReading<T>(value: T) {
  if (isMakingNote && Array.isArray(value)) {
    demand((keptBytes += 128 * value.length) <= MAX_KEPT_BYTES);
    value.forEach(limitReading);
  }
  return value;
}

Object.assign(globalThis, {
  limitReading,
  limitEntries(entries: number) {
    if (isMakingNote) demand((keptBytes += 128 * entries) <= MAX_KEPT_BYTES);
  },
  /** For an array of which a note keeps nothing. Going through it still counts against the page. */
  lookUp<K, T>(find: (key: K) => T, key: K) {
    const was = isMakingNote;
    isMakingNote = false;
    try {
      return find(key);
    } finally {
      isMakingNote = was;
    }
  },
  limitNote<T extends { data: unknown } | undefined>(make: () => T) {
    isMakingNote = true;
    try {
      const note = make();
      // Each link has an address of its own, though all are made from one string.
      demand((keptBytes += weigh(note?.data).long) <= MAX_KEPT_BYTES);
      return note;
    } finally {
      isMakingNote = false;
    }
  },
  /** A stream that has room for `held` bytes needs it for so many. That room is doubled when it grows. */
  limitUnpacking(bytes: number, held: number) {
    demand(
      bytes <= MAX_STREAM_BYTES && (bytes <= held || (pageBytes += Math.max(bytes - held, held)) <= MAX_PAGE_BYTES),
    );
  },
  limitPicture: (pixels: number) => demand((pageBytes += 4 * Math.abs(pixels)) <= MAX_PAGE_BYTES),
  /** `token` begins the next value. A dictionary, or a long string or name, counts as several. */
  limitParsing(token: string | { cmd?: string; name?: string } | null, isKept: boolean) {
    const { cmd, name = "" } = typeof token === "string" ? { cmd: "", name: token } : (token ?? {});
    const values = cmd === "<<" ? 8 : 1 + (name.length >> 4);
    demand(isKept ? (keptValues += values) <= MAX_KEPT_VALUES : (contentValues += values) <= MAX_CONTENT_VALUES);
  },
  /** What is made from the file's objects, and kept like them. A file can name one object many times over. */
  limitKept: (values: number) => demand((keptValues += values) <= MAX_KEPT_VALUES),
  limitKeptBytes: (bytes = 0) => demand((keptBytes += bytes) <= MAX_KEPT_BYTES),
  /** Codes of more than two bytes are rare, and take far more room. */
  limitRange(low: number, high: number) {
    if (low <= high)
      demand((keptBytes += (high - low + 1) * (low >= 0 && high <= 0xffff ? 16 : 128)) <= MAX_KEPT_BYTES);
  },
  limitTags: (tags: number) => demand(tags <= MAX_TAGS),
  /** What a decoder needs for one picture, by that picture's own header. */
  limitDecoding: (samples: number) => demand(2 * Math.abs(samples) <= MAX_PAGE_BYTES),
  notePage(request: string, { pageIndex }: { pageIndex: number }, sink: TextSink) {
    [pageBytes, contentValues] = [0, Math.max(0, contentValues - VALUES_A_PAGE)];
    if (request === "GetTextContent") limitText(pageIndex, sink);
  },
  /** All that the page gets comes through here. A short message, such as an error, goes even once the PDF is given up. */
  postMessage(message: unknown, transfers?: Transferable[]) {
    const { all, long } = weigh(message);
    [pageBytes, keptBytes] = [pageBytes + all, keptBytes + long];
    const isAllowed = allows(pageBytes <= MAX_PAGE_BYTES && keptBytes <= MAX_KEPT_BYTES);
    if (isAllowed || all <= LONG_STRING_BYTES) send(message, transfers);
  },
  // The browser's own unpacking has no such limit, and PDF.js can do without it.
  DecompressionStream: undefined,
  fetch: undefined,
  XMLHttpRequest: undefined,
});
