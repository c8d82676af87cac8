/** Calls to one relay or librarian over HTTP (docs/web-api.md), and what they show of its health. */

import { BEAT_MS, LINK_PATIENCE_MS, LONGEST_REPLY_BYTES } from "../limits.ts";
import { type Bytes, check, concat, hex, Malformed, readU32, u32 } from "../protocol/bytes.ts";
import { type Call, encodeRequest, Refusal, WIRE, Write } from "../protocol/messages.ts";
import { decode } from "../protocol/postcard.ts";
import { Refused, refused } from "../protocol/refusal.ts";
import type { Fetch, Forwarder, Seal } from "./forwarder.ts";
import type { Quiet } from "./quiet.ts";
import { now, roughly, scoped } from "./waiting.ts";

const DOUBTFUL_MS = 3 * BEAT_MS;
const SLOWEST_BYTES_PER_MS = 32;
/** The longest reply that the protocol allows, and the five bytes before it. */
const MOST_REPLY_BYTES = LONGEST_REPLY_BYTES + 5;
const [BEAT, REPLY, REFUSAL] = [0, 1, 2];
const OUR_STATUSES = [200, 400, 401, 403, 408, 413, 426, 503];
const PLAIN: RequestInit = { credentials: "omit", redirect: "error", referrerPolicy: "no-referrer" };

/** The bytes of replies that have come from all fronts. They tell a slow link from a stalling node. */
export interface Traffic {
  received: number;
}

export interface CallOptions {
  /**
   * For a call that nobody waits for. Its front is not asked for signs of life: by holding such calls back, a relay
   * could have the page send several times a second for as long as it is open, and time that.
   */
  isBackground?: boolean;
}

interface Sent {
  body?: Bytes;
  headers?: Record<string, string>;
}

export class Front {
  readonly key: Bytes;
  readonly url: string;
  /** The last call could not be carried. */
  isDown = false;
  readonly #pass: () => Promise<Bytes>;
  readonly #traffic: Traffic;
  readonly #quiet: Quiet;
  readonly #send: Fetch;
  readonly #seal?: Seal;
  #heardAt = -Infinity;
  /** When the oldest request was made that nothing at all has been heard since. */
  #unansweredSince?: number;
  #underWay = 0;
  #isProbing = false;

  constructor(key: Bytes, url: string, pass: () => Promise<Bytes>, traffic: Traffic, quiet: Quiet, via?: Forwarder) {
    this.#send = via?.send ?? ((url, init) => fetch(url, init));
    this.#seal = via?.seal;
    this.key = key;
    this.url = url;
    this.#pass = pass;
    this.#traffic = traffic;
    this.#quiet = quiet;
  }

  /** For how long it has owed a reply and sent nothing. During a quiet we cannot ask, so that does not count. */
  get silence(): number {
    const since = Math.max(this.#unansweredSince ?? this.#heardAt, this.#quiet.until);
    return this.#underWay > 0 ? Math.max(0, now() - since) : 0;
  }

  wasQuietSince(time: number): boolean {
    return this.#quiet.until > time;
  }

  /** Whether it is time to ask someone else as well. */
  get isDoubtful(): boolean {
    return this.isDown || this.silence > DOUBTFUL_MS;
  }

  /** Sends the request at most once. Throws `Refused` or `Malformed`. Aborting cancels the node's work. */
  async call<Request, Reply>(
    call: Call<Request, Reply>,
    request: Request,
    signal: AbortSignal,
    options?: CallOptions,
  ): Promise<Reply> {
    const [pass, plain] = [await this.#pass(), encodeRequest(call, request)];
    // All other calls are made for a relay to see.
    const sealed = this.#seal && Object.is(call, Write) ? await this.#seal(plain) : undefined;
    const encoded = sealed?.request ?? plain;
    const body = concat([u32(pass.length), pass, u32(encoded.length), encoded]);
    const { status, bytes } = await this.#fetch(
      `call?wire=${WIRE}`,
      { body, headers: sealed?.headers },
      MOST_REPLY_BYTES,
      signal,
      options,
    );
    const isWhole = bytes.length >= 5 && readU32(bytes, 1) === bytes.length - 5;
    if (!isWhole || !OUR_STATUSES.includes(status)) throw refused("broken");
    if (status === 200 && bytes[0] === REPLY) return decode(call.reply, bytes.subarray(5));
    check(bytes[0] === REFUSAL);
    const reason = decode(Refusal, bytes.subarray(5));
    throw new Refused(status === 401 && reason.kind === "denied" ? { ...reason, kind: "signed-out" } : reason);
  }

  /** A compressed blob, by an address that caches may keep. */
  async blob(digest: Bytes, most: number, signal: AbortSignal): Promise<Bytes> {
    const { status, bytes } = await this.#fetch(`blob/${hex(digest)}`, {}, most, signal);
    if (status !== 200) throw refused("missing");
    return bytes;
  }

  /** Asks for a sign of life, which opens the connection too. A page's host passes no beats on, so a page must ask. */
  async probe() {
    if (this.#isProbing) return;
    this.#isProbing = true;
    await this.#quiet.pass();
    const alive = (signal: AbortSignal) => this.#send(`${this.url}/v1/alive`, { ...PLAIN, cache: "no-store", signal });
    const response = await scoped(undefined, LINK_PATIENCE_MS, alive).catch(() => undefined);
    if (response?.status === 204) this.#hear();
    this.#isProbing = false;
  }

  /** The whole response, without the beats before it. */
  async #fetch(path: string, { body, headers }: Sent, most: number, outer: AbortSignal, options?: CallOptions) {
    await this.#quiet.pass();
    if (outer.aborted) throw refused("unreachable");
    const began = now();
    // We cannot see how far an upload has come, so it has the time that a slow link needs, until the response begins.
    let patience = LINK_PATIENCE_MS + (body?.length ?? 0) / SLOWEST_BYTES_PER_MS;
    const request = new AbortController();
    const abort = () => request.abort();
    let lookedAt = began;
    const look = () => {
      // If this thread has stood still, a reply may be waiting to be read.
      const hasStoodStill = now() - lookedAt > DOUBTFUL_MS;
      lookedAt = now();
      if (!hasStoodStill && Math.min(this.silence, now() - began) > patience) return abort();
      if (this.silence > DOUBTFUL_MS && !options?.isBackground) void this.probe();
      watch = setTimeout(look, roughly(BEAT_MS));
    };
    let watch = setTimeout(look, roughly(BEAT_MS));
    outer.addEventListener("abort", abort);
    if (this.#underWay++ === 0) this.#unansweredSince = began;
    try {
      const init = { ...PLAIN, method: body ? "POST" : "GET", body, headers, signal: request.signal };
      const response = await this.#send(`${this.url}/v1/${path}`, init);
      this.#hear();
      patience = LINK_PATIENCE_MS;
      const chunks = [];
      const stream = response.body?.getReader();
      // Node's `fetch` holds the signal weakly, and stops heeding it once memory has been collected.
      request.signal.addEventListener("abort", () => stream?.cancel().catch(() => {}));
      for (let length = 0; stream;) {
        let { value: chunk } = await stream.read();
        request.signal.throwIfAborted();
        if (!chunk) break;
        this.#hear();
        if (length === 0) chunk = withoutBeats(chunk);
        this.#traffic.received += chunk.length;
        check((length += chunk.length) <= most);
        if (chunk.length > 0) chunks.push(chunk);
      }
      return { status: response.status, bytes: concat(chunks) };
    } catch (error) {
      abort();
      if (error instanceof Malformed) throw error;
      this.isDown ||= !outer.aborted;
      // A browser does not say whether a request that failed had been sent.
      throw refused("broken");
    } finally {
      this.#underWay--;
      clearTimeout(watch);
      outer.removeEventListener("abort", abort);
    }
  }

  #hear() {
    [this.#heardAt, this.#unansweredSince, this.isDown] = [now(), undefined, false];
  }
}

function withoutBeats(chunk: Bytes): Bytes {
  const first = chunk.findIndex((byte) => byte !== BEAT);
  return chunk.subarray(first < 0 ? chunk.length : first);
}
