// Stands before a front, records what a reader sends, and can misbehave in the front's place.

import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { type Bytes, concat, readU32, u32 } from "../../src/protocol/bytes.ts";
import * as messages from "../../src/protocol/messages.ts";
import { decode, encode, type Of } from "../../src/protocol/postcard.ts";

const KINDS = new Map(
  Object.entries(messages).flatMap(([name, it]) => (it && Object(it).tag >= 0 ? [[Object(it).tag, name]] : [])),
);

/** One request, and the ways to answer it. */
export class Exchange {
  /** The name of a call, such as `Pin`, or `blob` or `alive`. */
  readonly kind: string;
  /** The encoded request, without its tag. */
  readonly request: Bytes;
  readonly arrived = performance.now();
  readonly incoming: IncomingMessage;
  readonly response: ServerResponse;
  readonly body: Bytes;
  readonly #front: string;
  #beats?: NodeJS.Timeout;

  constructor(front: string, incoming: IncomingMessage, body: Bytes, response: ServerResponse) {
    const call = body.subarray(8 + readU32(body, 0));
    this.kind = body.length > 0 ? KINDS.get(call[0])! : incoming.url!.split("/")[2];
    this.request = call.subarray(1);
    this.#front = front;
    this.incoming = incoming;
    this.body = body;
    this.response = response;
  }

  /** As the front would, byte for byte and beat for beat. */
  async pass() {
    const { status, body } = await this.ask();
    this.response.writeHead(status).flushHeaders();
    for await (const chunk of (body ?? []) as AsyncIterable<Uint8Array>) this.response.write(chunk);
    this.response.end();
  }

  ask(): Promise<Response> {
    return fetch(this.#front + this.incoming.url, this.body.length > 0 ? { method: "POST", body: this.body } : {});
  }

  /** The front's own reply, which is not passed on. */
  async honest<Reply>(call: messages.Call<never, Reply> | messages.Call<any, Reply>): Promise<Reply> {
    const bytes = new Uint8Array(await (await this.ask()).arrayBuffer());
    return decode(call.reply, bytes.subarray(bytes.indexOf(1) + 5));
  }

  reply<Reply>(call: messages.Call<any, Reply>, reply: Reply) {
    this.#end(200, 1, encode(call.reply, reply));
  }

  refuse(refusal: Of<typeof messages.Refusal>, status = 200) {
    this.#end(status, 2, encode(messages.Refusal, refusal));
  }

  /** Shows signs of life until there is a reply, or for ever. */
  hold() {
    this.#beats = setInterval(() => this.response.write(Uint8Array.of(0)), 100);
    this.response.on("close", () => clearInterval(this.#beats));
  }

  #end(status: number, kind: number, bytes: Bytes) {
    clearInterval(this.#beats);
    if (!this.response.headersSent) this.response.writeHead(status);
    this.response.end(concat([Uint8Array.of(kind), u32(bytes.length), bytes]));
  }
}

export class Tap {
  readonly front: string;
  readonly seen: Exchange[] = [];
  /** What to do instead of passing a request on: by its kind, or for `any`. */
  conduct: Record<string, (exchange: Exchange) => unknown> = {};
  readonly #server = createServer(async (incoming, response) => {
    try {
      const exchange = new Exchange(this.front, incoming, new Uint8Array(await buffer(incoming)), response);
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
  const folds = await exchange.honest(messages.Retrieve);
  folds[0].masked[folds[0].masked.length - 1 - fromEnd] ^= 1;
  exchange.reply(messages.Retrieve, folds);
};

/** A relay's conduct: its pins lack the keys of these shares. */
export const withholding = (shares: number[]) => async (exchange: Exchange) => {
  const round = await exchange.honest(messages.Pin);
  exchange.reply(messages.Pin, { ...round, keys: round.keys.filter(({ share }) => !shares.includes(share)) });
};
