/** Why an operation failed. */
export type ErrorKind =
  /** The caller's mistake, such as a name with a line break or a document that is too large. */
  | "input"
  /** Nothing was moved, since a document has the new name. */
  | "exists"
  /** Refused. A write that was refused was not applied, and never will be. */
  | "overload"
  | "throttled"
  | "deadline"
  | "unavailable"
  /** A write was not applied, since its name may have been written after the snapshot that it had `seen`. */
  | "changed"
  /** A write was not applied, since there is no room to keep what it would displace. Only the tenant can mend that. */
  | "archive-full"
  /** The index of the text has been replaced since `textIndex` gave it. Ask for it again. */
  | "superseded"
  /** Something did not verify, or the library shows another history than this device has seen. */
  | "verification"
  /** The tenant has declared lost a snapshot that this device has seen. Tell the person, and then call `acceptLoss`. */
  | "loss"
  /** The sign-in has run out, and could not be renewed. Signing in again will help. */
  | "sign-in-expired"
  | "not-authorised"
  /** A write may or may not have been applied. */
  | "unknown-outcome"
  /** The device's storage failed, so the newest head could not be kept. */
  | "storage";

/** The only error that this package throws. Its message never holds a name that was asked for, so it is safe to log. */
export class ReaderError extends Error {
  override readonly name = "ReaderError";
  readonly kind: ErrorKind;

  constructor(kind: ErrorKind, message: string) {
    super(message);
    this.kind = kind;
  }
}

export const inDoubt = (why: string) =>
  new ReaderError("unknown-outcome", `the write may or may not have been applied (${why}); look, or repeat it`);

/** A `ReaderError` as WebAssembly throws it, and as it can be posted to another thread. */
export type Problem = { kind: ErrorKind; message: string };

/** @internal */
export function problemOf(error: unknown): Problem {
  const { kind, message } = Object(error) as Partial<Problem>;
  return kind && message !== undefined ? { kind, message } : { kind: "unavailable", message: String(error) };
}

/** @internal */
export function errorOf(error: unknown): ReaderError {
  const { kind, message } = problemOf(error);
  return error instanceof ReaderError ? error : new ReaderError(kind, message);
}

/** @internal Somebody else's words, made fit for a message. */
export const printable = (words: string) => words.slice(0, 500).replace(/\p{Cc}/gu, " ");
