/** Where each node's front is, and the pass that it is shown. `crates/wasm/src/fronts.rs` calls it. */

import type { Bytes } from "../bytes.ts";
import { wasm } from "../module.ts";
import type { Identity } from "../session/identity.ts";
import type { Config } from "../types.ts";
import { type Fetch, fetchFromHolderOf, type Seal, sealWith } from "./forwarder.ts";
import { Front, type Line } from "./front.ts";
import type { Pace } from "./pace.ts";

/** A page's clock may be wrong, and its voucher ends sooner anyway. */
const PASS_SECONDS = 24 * 3600;

export class Fronts implements Line {
  receivedBytes = 0;
  readonly pace: Pace;
  readonly send: Fetch;
  readonly seal?: Seal;
  readonly noteReply: () => void;
  readonly #config: Config;
  readonly #fronts = new Map<string, Front>();
  readonly #passes = new Map<string, { madeAt: number; pass: Promise<Uint8Array> }>();
  #identity?: Identity;

  constructor(config: Config, pace: Pace, noteReply: () => void) {
    [this.#config, this.pace, this.noteReply] = [config, pace, noteReply];
    this.send = config.viaSecret ? fetchFromHolderOf(config.viaSecret) : (url, init) => fetch(url, init);
    this.seal = config.viaKey ? sealWith(config.viaKey) : undefined;
  }

  get isForwarded(): boolean {
    return Boolean(this.#config.via);
  }

  signInAs(identity: Identity | undefined) {
    this.#identity = identity;
    this.#passes.clear();
  }

  /** Of a relay or librarian, whose front the roster has at `origin`. The library's own key stands for a forwarder's relay. */
  frontOf(node: string, origin?: string): Front | undefined {
    const { via, host, library } = this.#config;
    const url = via ? via + (node === library ? "direct" : node) : origin && host ? host + node : origin;
    if (!url) return undefined;
    const key = `${node} ${url}`;
    if (!this.#fronts.has(key)) this.#fronts.set(key, new Front(node, url, this));
    return this.#fronts.get(key);
  }

  /** A node remembers a pass that it has checked, so the same one is shown for as long as it can be. */
  passFor(node: string): Promise<Uint8Array> {
    const seconds = Math.floor(Date.now() / 1000);
    let known = this.#passes.get(node);
    if (!known || Math.abs(seconds - known.madeAt) > PASS_SECONDS / 2) {
      known = { madeAt: seconds, pass: this.#makePass(node, seconds + PASS_SECONDS) };
      this.#passes.set(node, known);
    }
    return known.pass;
  }

  /** Without an identity it is empty, for a forwarder that has one of its own. */
  async #makePass(node: string, untilSeconds: number): Promise<Uint8Array> {
    if (!this.#identity) return new Uint8Array();
    const { voucher, publicKey, secretKey } = this.#identity;
    const encoded = "idToken" in voucher ? wasm.voucherOfTokens(voucher.idToken, voucher.renewal) : voucher;
    const pass = new wasm.UnsignedPass(encoded, publicKey, untilSeconds);
    const statement = pass.statement(this.#config.library, node) as Bytes;
    return pass.signed(new Uint8Array(await crypto.subtle.sign("Ed25519", secretKey, statement)));
  }
}
