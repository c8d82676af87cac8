// Stands before a front, records what a reader sends, and can misbehave in the front's place.

import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { type Bytes, concat, u32 } from "../../src/bytes.ts";
import { decode, encode } from "./wire.ts";

/** A request begins with the number of its kind. */
const KINDS = new Map<number, string>();

function kindOf(request: Bytes): string {
  if (!KINDS.has(request[0])) KINDS.set(request[0], Object.keys(decode("Request", request))[0]);
  return KINDS.get(request[0])!;
}

/** A relay whose servers are silent for a moment says so, or that keys which the reader lacks would do instead. */
const FOR_A_STALL = ["FewHeard", "UnknownKey"];

/** One request, and the ways to answer it. */
export class Exchange {
  /** The name of a call, such as `Pin`, or `blob` or `alive`. */
  readonly kind: string;
  /** The encoded request. */
  readonly request: Bytes;
  readonly arrived = performance.now();
  readonly incoming: IncomingMessage;
  readonly response: ServerResponse;
  readonly body: Bytes;
  readonly #front: string;
  #asked?: unknown;
  #beats?: NodeJS.Timeout;
  #refusal?: Bytes;

  constructor(front: string, incoming: IncomingMessage, body: Bytes, response: ServerResponse) {
    this.request = body.subarray(body.length && 8 + new DataView(body.buffer).getUint32(0, true));
    this.kind = body.length > 0 ? kindOf(this.request) : incoming.url!.split("/")[2];
    this.#front = front;
    this.incoming = incoming;
    this.body = body;
    this.response = response;
  }

  /** The request's fields. */
  get asked(): any {
    return (this.#asked ??= decode("Request", this.request)[this.kind]);
  }

  /** As the front would, byte for byte and beat for beat. */
  async pass() {
    const { status, body } = await this.ask();
    this.response.writeHead(status).flushHeaders();
    const chunks: Bytes[] = [];
    for await (const chunk of (body ?? []) as AsyncIterable<Bytes>) (chunks.push(chunk), this.response.write(chunk));
    if (this.body.length > 0) this.#outcomeIn(concat(chunks));
    this.response.end();
  }

  /** Whether the front itself has refused it, as it may on a busy machine whatever was asked for. */
  get metAStall(): boolean {
    return this.#refusal !== undefined && FOR_A_STALL.includes(decode("Refusal", this.#refusal));
  }

  ask(): Promise<Response> {
    return fetch(this.#front + this.incoming.url, this.body.length > 0 ? { method: "POST", body: this.body } : {});
  }

  /** The front's own reply, which is not passed on. */
  async honest(): Promise<any> {
    return decode(this.kind, await this.honestBytes());
  }

  async honestBytes(): Promise<Bytes> {
    const outcome = this.#outcomeIn(new Uint8Array(await (await this.ask()).arrayBuffer()));
    if (outcome[0] !== 1) throw new Error("the front has refused");
    return outcome.subarray(5);
  }

  /** The front's own round for this pin. It is asked again until one `fits`. */
  async honestRound(fits: (round: any) => boolean): Promise<any> {
    for (let tries = 0; tries < 20; tries++) {
      const round = await this.honest();
      if (fits(round)) return round;
    }
    throw new Error("no round fits");
  }

  /** With these fields, or these very bytes. */
  reply(reply: unknown) {
    this.#end(200, 1, reply instanceof Uint8Array ? reply : encode(this.kind, reply));
  }

  /** Such as `"Busy"`, or `{ Denied: "why" }`. */
  refuse(refusal: string | object, status = 200) {
    this.#end(status, 2, encode("Refusal", refusal));
  }

  /** Shows signs of life until there is a reply, or for ever. */
  hold() {
    this.#beats = setInterval(() => this.response.write(Uint8Array.of(0)), 100);
    this.response.on("close", () => clearInterval(this.#beats));
  }

  /** What follows the beats. */
  #outcomeIn(bytes: Bytes): Bytes {
    const outcome = bytes.subarray(bytes.findIndex(Boolean));
    if (outcome[0] === 2) this.#refusal = outcome.subarray(5);
    return outcome;
  }

  #end(status: number, kind: number, bytes: Uint8Array) {
    clearInterval(this.#beats);
    if (!this.response.headersSent) this.response.writeHead(status);
    this.response.end(concat([Uint8Array.of(kind), u32(bytes.length), bytes]));
  }
}

const READING = ["Pin", "GetNews", "GetCatchUp", "GetSurvey"];

export class Tap {
  readonly front: string;
  readonly seen: Exchange[] = [];
  /** What to do instead of passing a request on: by its kind, or for `any`. */
  conduct: Record<string, (exchange: Exchange) => unknown> = {};
  /** Whether a read can be begun here. Most stories are of the relays alone, so a librarian's tap turns reads away. */
  relays = true;
  readonly #server = createServer(async (incoming, response) => {
    try {
      const exchange = new Exchange(this.front, incoming, new Uint8Array(await buffer(incoming)), response);
      if (!this.relays && READING.includes(exchange.kind)) return void response.writeHead(502).end();
      this.seen.push(exchange);
      await (this.conduct[exchange.kind] ?? this.conduct.any ?? (() => exchange.pass()))(exchange);
    } catch {
      response.destroy();
    }
  });

  private constructor(front: string) {
    this.front = front;
  }

  static async before(front: string): Promise<Tap> {
    const tap = new Tap(front);
    // Or it might close an idle connection just as a reader uses it.
    tap.#server.keepAliveTimeout = 0;
    await once(tap.#server.listen(0, "127.0.0.1"), "listening");
    return tap;
  }

  get url(): string {
    return `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
  }

  count(kind: string): number {
    return this.seen.filter((exchange) => exchange.kind === kind).length;
  }

  /** From now on connections are refused. */
  async close() {
    this.#server.close();
    this.#server.closeAllConnections();
  }
}

/** A relay's conduct: one bit of its fold is wrong, this far from the end. */
export const spoiling = (fromEnd: number) => async (exchange: Exchange) => {
  // The last fold's bytes end the reply.
  const reply = await exchange.honestBytes();
  reply[reply.length - 1 - fromEnd] ^= 1;
  exchange.reply(reply);
};

/** Visits are compared by what the reader does of itself. So one is made again if the calls that it has `seen` met a stall. */
export async function withoutAStall<T extends { seen: Exchange[] }>(visit: () => Promise<T>): Promise<T> {
  for (let tries = 0; tries < 5; tries++) {
    const made = await visit();
    if (!made.seen.some(({ metAStall }) => metAStall)) return made;
  }
  throw new Error("the relay has refused a call in every visit");
}

/** A relay's conduct: its pins lack the keys of these shares. A reader's first lacks no other, however late its server is. */
export const withholding = (shares: number[]) => async (exchange: Exchange) => {
  const round = await exchange.honestRound(({ keys }) => keys.length <= shares.length || keys.length === 40);
  exchange.reply({ ...round, keys: round.keys.filter(([share]: [number]) => !shares.includes(share)) });
};
