/** Requests to one relay or librarian over HTTP (docs/web-api.md), and what they show of its health. */

import { type Bytes, concat, u32 } from "../bytes.ts";
import { BEAT_MS, LINK_PATIENCE_MS, LONGEST_REPLY_BYTES } from "../limits.ts";
import { wasm } from "../module.ts";
import type { Fetch, Seal } from "./forwarder.ts";
import type { Pace } from "./pace.ts";
import { now, roughly } from "./waiting.ts";

const DOUBTFUL_MS = 3 * BEAT_MS;
const SLOWEST_BYTES_PER_MS = 32;
/** The longest reply that the protocol allows, and the five bytes before it. */
const MOST_REPLY_BYTES = LONGEST_REPLY_BYTES + 5;
const BEAT = 0;
export const PLAIN: RequestInit = { credentials: "omit", redirect: "error", referrerPolicy: "no-referrer" };

/** What all the fronts of a reader have in common. */
export interface Line {
  readonly pace: Pace;
  readonly send: Fetch;
  readonly seal?: Seal;
  /** Those of replies. They tell a slow link from a stalling node. */
  receivedBytes: number;
  passFor(node: string): Promise<Uint8Array>;
  noteReply(): void;
}

interface Sent {
  kind: string;
  body?: Bytes;
  headers?: Record<string, string>;
}

/** `crates/wasm/src/fronts.rs` calls it. Its times are by the client's clock. */
export class Front {
  /** The last call could not be carried. */
  isDown = false;
  readonly #node: string;
  readonly #url: string;
  readonly #line: Line;
  #heardAt = -Infinity;
  /** When the oldest request was made that nothing at all has been heard since. */
  #unansweredSince?: number;
  #underWay = 0;
  #isProbing = false;

  constructor(node: string, url: string, line: Line) {
    [this.#node, this.#url, this.#line] = [node, url, line];
  }

  /** For how long it has owed a reply and sent nothing. During a quiet we cannot ask, so that does not count. */
  get silenceMs(): number {
    const silence = Math.min(
      wasm.now() - (this.#unansweredSince ?? this.#heardAt),
      now() - this.#line.pace.quiet.until,
    );
    return this.#underWay > 0 ? Math.max(0, silence) : 0;
  }

  get unheardMs(): number {
    return wasm.now() - this.#heardAt;
  }

  /** Sends the request at most once. Aborting cancels the node's work. */
  async call(wire: number, kind: string, plain: Bytes, signal: AbortSignal): Promise<{ status: number; bytes: Bytes }> {
    const pass = await this.#line.passFor(this.#node);
    // All other calls are made for a relay to see.
    const { request = plain, headers } = (kind === "Write" && (await this.#line.seal?.(plain))) || {};
    const body = concat([u32(pass.length), pass, u32(request.length), request]);
    return this.#fetch(`call?wire=${wire}`, { kind, body, headers }, signal);
  }

  /** A compressed blob, by an address that caches may keep. A forwarder has none. */
  async blob(digest: string, signal: AbortSignal): Promise<Bytes> {
    const response = this.#line.seal ? undefined : await this.#fetch(`blob/${digest}`, { kind: "GetBlob" }, signal);
    if (response?.status !== 200) throw new Error("it is not to be had that way");
    return response.bytes;
  }

  /** Asks for a sign of life. A page's host passes no beats on, so a page must ask. */
  async #probe() {
    if (this.#isProbing) return;
    this.#isProbing = true;
    await this.#line.pace.quiet.pass();
    const init = { ...PLAIN, cache: "no-store" as const, signal: AbortSignal.timeout(LINK_PATIENCE_MS) };
    const response = await this.#line.send(`${this.#url}/v1/alive`, init).catch(() => undefined);
    if (response?.status === 204) this.#hear();
    this.#isProbing = false;
  }

  /** The whole response, without the beats before it. */
  async #fetch(path: string, { kind, body, headers }: Sent, outer: AbortSignal) {
    await this.#line.pace.turnOf(kind);
    outer.throwIfAborted();
    const began = wasm.now();
    // We cannot see how far an upload has come, so it has the time that a slow link needs, until the response begins.
    let patience = LINK_PATIENCE_MS + (body?.length ?? 0) / SLOWEST_BYTES_PER_MS;
    const request = new AbortController();
    const abort = () => request.abort();
    let lookedAt = now();
    const look = () => {
      // If this thread has stood still, a reply may be waiting to be read.
      const hasStoodStill = now() - lookedAt > DOUBTFUL_MS;
      lookedAt = now();
      if (!hasStoodStill && Math.min(this.silenceMs, wasm.now() - began) > patience) return abort();
      // By holding back a call that nobody waits for, a relay could have the page send several times a second, and time that.
      if (this.silenceMs > DOUBTFUL_MS && this.#line.pace.isAwaited) void this.#probe();
      watch = setTimeout(look, roughly(BEAT_MS));
    };
    let watch = setTimeout(look, roughly(BEAT_MS));
    outer.addEventListener("abort", abort);
    if (this.#underWay++ === 0) this.#unansweredSince = began;
    try {
      const init = { ...PLAIN, method: body ? "POST" : "GET", body, headers, signal: request.signal };
      const response = await this.#line.send(`${this.#url}/v1/${path}`, init);
      this.#hear();
      patience = LINK_PATIENCE_MS;
      return { status: response.status, bytes: await this.#read(response, request.signal) };
    } catch (error) {
      abort();
      this.isDown ||= !outer.aborted;
      throw error;
    } finally {
      this.#underWay--;
      clearTimeout(watch);
      outer.removeEventListener("abort", abort);
      this.#line.noteReply();
    }
  }

  async #read({ body }: Response, signal: AbortSignal): Promise<Bytes> {
    const [stream, chunks] = [body?.getReader(), [] as Bytes[]];
    // Node's `fetch` holds the signal weakly, and stops heeding it once memory has been collected.
    signal.addEventListener("abort", () => stream?.cancel().catch(() => {}));
    for (let length = 0; length <= MOST_REPLY_BYTES;) {
      const arrived = (await stream?.read())?.value;
      signal.throwIfAborted();
      if (!arrived) return concat(chunks);
      this.#hear();
      const chunk = length === 0 ? withoutBeats(arrived) : arrived;
      this.#line.receivedBytes += chunk.length;
      length += chunk.length;
      if (chunk.length > 0) chunks.push(chunk);
    }
    throw new RangeError("the reply is longer than any may be");
  }

  #hear() {
    [this.#heardAt, this.#unansweredSince, this.isDown] = [wasm.now(), undefined, false];
  }
}

function withoutBeats(chunk: Bytes): Bytes {
  const first = chunk.findIndex((byte) => byte !== BEAT);
  return chunk.subarray(first < 0 ? chunk.length : first);
}
