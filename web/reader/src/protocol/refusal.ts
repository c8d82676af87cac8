/** Why a call brought no reply, and what the caller is told of it. */

import { ReaderError } from "../error.ts";
import { Malformed } from "./bytes.ts";
import type { Refusal } from "./messages.ts";
import type { Of } from "./postcard.ts";

/** A node's refusal, or a front's word that the sign-in has run out. */
export type Reason = Of<typeof Refusal> | { kind: "signed-out"; why: string };

export class Refused extends Error {
  readonly reason: Reason;

  constructor(reason: Reason) {
    super(reason.kind);
    this.reason = reason;
  }
}

export const refused = (kind: "unreachable" | "broken" | "malformed" | "missing") => new Refused({ kind });
export const forked = (number: number) => new Refused({ kind: "fork", number });

/** The reason that an exception stands for. Any other exception is not the network's doing, and is thrown again. */
export function reasonOf(error: unknown): Reason {
  if (error instanceof Refused) return error.reason;
  if (error instanceof Malformed) return { kind: "malformed" };
  throw error;
}

/** A node's words end up in logs and on screens. */
export const printable = (words: string) => words.slice(0, 500).replace(/\p{Cc}/gu, " ");

export function errorOf(reason: Reason): ReaderError {
  const unavailable = (why: string) => new ReaderError("unavailable", why);
  switch (reason.kind) {
    case "unreachable":
      return unavailable("the library cannot be reached");
    case "broken":
      return unavailable("the connection broke or fell silent");
    case "missing":
      return unavailable("the servers have lost a snapshot that was committed; tell the library's tenant");
    case "expired":
      return unavailable("the snapshot has expired");
    case "unknown-key":
      return unavailable("the servers' keys have changed; try again");
    case "retired":
      return unavailable("the servers that this device knows of have been retired; ask for the newest roster");
    case "stalling":
      return unavailable("too few servers finished in time, though they show signs of life");
    case "incompatible": {
      const who = reason.node.newest < reason.caller.oldest ? "the node's operator" : "this reader";
      return unavailable(`a node speaks another version of the protocol, so ${who} must upgrade`);
    }
    case "unavailable":
      return unavailable(printable(reason.why));
    case "malformed":
      return new ReaderError("verification", "a message was damaged or did not verify");
    case "fork":
      return new ReaderError("verification", `there are two snapshots numbered ${reason.number}; tell the tenant`);
    case "denied":
      return new ReaderError("not-authorised", printable(reason.why));
    case "signed-out":
      return new ReaderError("sign-in-expired", printable(reason.why));
    case "invalid":
      return new ReaderError("input", printable(reason.why));
    case "undecided":
      return new ReaderError("unknown-outcome", printable(reason.why));
    case "changed":
      return new ReaderError("changed", "it has been changed since you looked");
    case "busy":
      return new ReaderError("overload", "the library is overloaded; try again shortly");
    case "throttled":
      return new ReaderError("throttled", "this sign-in is over its rate limit; slow down");
    case "behind":
      return new ReaderError("deadline", "a node is still catching up");
    case "other-librarian":
      return new ReaderError("deadline", "the librarians did not agree in time which of them commits");
    case "timed-out":
      return new ReaderError("deadline", "no answer came in time");
  }
}

/** Whether an overloaded relay would refuse in this way. */
export const isOverload = ({ kind }: Reason) => ["busy", "throttled", "behind", "timed-out"].includes(kind);
