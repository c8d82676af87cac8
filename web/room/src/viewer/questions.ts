/** What the page asks of its WebAssembly module, and the answers. crates/viewer has the same. Pages count from 0. */

export interface Questions {
  /** In points. */
  sizes: { given: {}; answer: [width: number, height: number][] };
  /** A long scan is read in parts, each `from` the `rest` of the last. */
  inspect: { given: { pages: number; from?: unknown }; answer: Inspection & { rest?: unknown } };
  read: { given: { page: number }; answer: { rows: Row[]; undrawn: Lettering[] } };
  /** At `scale` pixels to the point. */
  draw: { given: { page: number; scale: number }; answer: { width: number; hasGap: boolean; pixels: ArrayBuffer } };
  /** The document as a text. */
  decode: { given: {}; answer: { text: string; isPartial?: boolean } };
  /** Word's files, mail and the like, as one page. */
  extract: { given: {}; answer: Inspection };
  citations: { given: { texts: string[]; most: number }; answer: Citation[][] };
  /** Whether each case is surely of the court that a citation has. */
  courts: { given: { forum: unknown; cases: { court?: string; citations?: string[] }[] }; answer: boolean[] };
  /** Where a text has a citation or a phrase, as the index of the library's text would match it. */
  find: { given: { text: string; query: string; most: number }; answer: Stretch[][] };
}

export type Question = { [Ask in keyof Questions]: { ask: Ask } & Questions[Ask]["given"] }[keyof Questions];
export type Answer<Asked extends Question> = Questions[Asked["ask"]]["answer"];

/** Of a text, as `slice` counts. */
export type Stretch = [start: number, end: number];

/** Whoever made the PDF chose every word of it. */
export interface Inspection {
  title?: string;
  pages: string[];
  /** For each page, whether it is a picture whose words have not been read. */
  areScans: boolean[];
  /** Whether something beside its pages is not read, such as an attached file. */
  isPartial: boolean;
  /** Whether it has more pages than are searched. */
  isTooLong: boolean;
}

/** Where a baseline starts, in points from the page's top left corner, and its angle in radians. */
interface Baseline {
  x: number;
  y: number;
  angle: number;
  size: number;
}

export interface Row extends Baseline {
  /** As a text file would have it, in spaces. */
  indent: number;
  followsBlank: boolean;
  /** Each with how far along the baseline it starts and ends. */
  words: [text: string, start: number, end: number][];
}

/** What belongs on a page, and is left for the browser's fonts to write. */
export interface Lettering extends Baseline {
  text: string;
}

export interface Citation {
  /** Where it stands in the text, from the name of the case if it has one. */
  start: number;
  end: number;
  /** Such as `566 U.S. 156`. A case that is not yet reported has none. */
  reported?: string;
  /** The same for every spelling of the reporter, whose volume need not have pages yet. */
  reporter?: string;
  /** What it says of the court. Only the module reads it. */
  forum: unknown;
  /** Its page lists many decisions, so it does not name one case. */
  isInTable: boolean;
  /** Such as `Lafler v. Cooper`. */
  parties?: string;
  year?: string;
}
