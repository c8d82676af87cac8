/** The newest roster that this device has seen, with a front for each node that it can reach. */

import { ReaderError } from "../error.ts";
import { LINK_PATIENCE_MS, PIN_LIFETIME_MS } from "../limits.ts";
import { type Bytes, check, concat, equal, fromBase64, fromHex, hex } from "../protocol/bytes.ts";
import { GetRoster, Signed, statement } from "../protocol/messages.ts";
import { decode, encode, uint } from "../protocol/postcard.ts";
import { mayFollow, type Node, openRoster, type Roster } from "../protocol/roster.ts";
import type { Identity } from "../session/identity.ts";
import type { Config } from "../types.ts";
import { fetchFromHolderOf, heeding, sealWith } from "./forwarder.ts";
import { type CallOptions, Front, type Traffic } from "./front.ts";
import type { Quiet } from "./quiet.ts";
import type { Held, Store, Versioned } from "./store.ts";
import { now, Queue, scoped, unlessRefused } from "./waiting.ts";

/** A page's clock may be wrong, and its voucher ends sooner anyway. */
const PASS_SECONDS = 24 * 3600;

/** As `Store.raise`, with a failure in the caller's terms. */
export async function raise(store: Store, name: "head" | "roster", offered: Versioned): Promise<Held> {
  try {
    return await store.raise(name, offered);
  } catch (error) {
    throw new ReaderError("storage", `this device cannot keep the library's newest ${name}: ${error}`);
  }
}

export class Membership {
  roster!: Roster;
  relays: Front[] = [];
  librarians: Front[] = [];
  /** Under `lanternfold open`, is told with each response what the device has seen. */
  onSeen?: (seen: Bytes) => void;
  readonly traffic: Traffic = { received: 0 };
  readonly quiet: Quiet;
  readonly #config: Config;
  readonly #store: Store;
  readonly #onChange: () => void;
  readonly #offers = new Queue();
  /** The relays of the configuration's roster, and when they were last asked for a newer one. */
  #given: Front[] = [];
  #givenAsked?: { at: number; done: Promise<unknown> };
  /** The stored roster as it was when it was last looked at. */
  #stored?: Bytes;
  #identity?: Identity;
  #passes = new Map<string, { madeAt: number; pass: Promise<Bytes> }>();

  private constructor(config: Config, store: Store, quiet: Quiet, onChange: () => void) {
    this.quiet = quiet;
    this.#config = config;
    this.#store = store;
    this.#onChange = onChange;
  }

  /** Begins with the configuration's roster or the stored one, whichever is newer. */
  static async open(config: Config, store: Store, quiet: Quiet, onChange: () => void): Promise<Membership> {
    const membership = new Membership(config, store, quiet, onChange);
    try {
      await membership.#offer(decode(Signed, fromBase64(config.roster)));
    } catch (error) {
      if (error instanceof ReaderError) throw error;
      throw new ReaderError("input", "the roster is damaged, is of another version, or is not the tenant's");
    }
    return membership;
  }

  get identity(): Identity | undefined {
    return this.#identity;
  }

  set identity(identity: Identity | undefined) {
    this.#identity = identity;
    this.#passes.clear();
  }

  /** Takes a node's roster, if it answers within `patience` and has a newer one. */
  async learnFrom(front: Front, patience: number, outer?: AbortSignal, options?: CallOptions) {
    const learn = async (signal: AbortSignal) => {
      const newer = await front.call(GetRoster, { newerThan: this.roster.version }, signal, options);
      if (newer) await this.#offer(newer);
    };
    await unlessRefused(scoped(outer, patience, learn));
  }

  /** Takes a newer roster that another tab has stored. After a revocation, that tab keeps its heads in another place. */
  async learnFromStore() {
    try {
      const stored = await this.#store.held("roster");
      if (!stored || (this.#stored && equal(stored, this.#stored))) return;
      await this.#offer(decode(Signed, stored));
      this.#stored = stored;
    } catch {
      // It is damaged or a thief's. A store that fails does so again when the head is raised, which reports it.
    }
  }

  /**
   * Asks the configuration's relays for a newer roster, if ours has others. It may then be that of someone who stole the
   * root key, whose relays would never mention the next.
   */
  async askGivenRelays() {
    const urls = (relays: Front[]) => relays.map(({ url }) => url).join(" ");
    if (urls(this.relays) === urls(this.#given)) return;
    if (!this.#givenAsked || now() - this.#givenAsked.at >= PIN_LIFETIME_MS) {
      const calls = this.#given.map((relay) => this.learnFrom(relay, LINK_PATIENCE_MS));
      this.#givenAsked = { at: now(), done: Promise.allSettled(calls) };
    }
    await this.#givenAsked.done;
  }

  /** No relay has served us, so the next operation asks again. */
  noteFailure() {
    this.#givenAsked = undefined;
  }

  /** Stores a newer roster before it takes effect, so that a reload never undoes a revocation. */
  #offer(signed: Signed): Promise<void> {
    return this.#offers.run(async () => {
      const [library, old] = [fromHex(this.#config.library), this.roster as Roster | undefined];
      let roster = await openRoster(library, signed);
      if (old && roster.version <= old.version) return;
      check(!old || mayFollow(roster, old));
      if (!old) {
        this.roster = roster;
        this.#given = this.relays = this.#fronts(roster.relays);
      }
      const held = await raise(this.#store, "roster", { version: roster.version, bytes: encode(Signed, signed) });
      if (held.version > roster.version) {
        // It may have been stored before this device heard that its recovery keys were replaced.
        const stored = await openRoster(library, decode(Signed, held.bytes));
        if (mayFollow(stored, roster)) roster = stored;
      }
      this.roster = roster;
      const inOffice = roster.librarians.filter(({ key }) => !roster.revoked.some((revoked) => equal(revoked, key)));
      [this.relays, this.librarians] = [this.#fronts(roster.relays), this.#fronts(inOffice)];
      // A forwarder does a relay's work itself if the library has none.
      if (this.#config.via && this.relays.length === 0) {
        this.relays = [this.#newFront(library, `${this.#config.via}direct`)];
      }
      if (old) this.#onChange();
    });
  }

  #fronts(nodes: Node[]): Front[] {
    return nodes.flatMap(({ key }) => {
      const url = this.#addressOf(key);
      if (url === undefined) return [];
      const known = [...this.relays, ...this.librarians].find((front) => front.url === url && equal(front.key, key));
      return [known ?? this.#newFront(key, url)];
    });
  }

  #newFront(node: Bytes, url: string): Front {
    const { viaSecret, viaKey } = this.#config;
    const send = viaSecret ? heeding(fetchFromHolderOf(viaSecret), (seen) => this.onSeen?.(seen)) : undefined;
    const seal = viaKey ? sealWith(viaKey) : undefined;
    return new Front(node, url, () => this.#passFor(node), this.traffic, this.quiet, { send, seal });
  }

  #addressOf(node: Bytes): string | undefined {
    const { via, host } = this.#config;
    if (via) return via + hex(node);
    const front = this.roster.fronts.find(({ key }) => equal(key, node));
    return front && host ? host + hex(node) : front?.origin;
  }

  /** A node remembers a pass that it has checked, so the same one is shown for as long as it can be. */
  #passFor(node: Bytes): Promise<Bytes> {
    const seconds = Math.floor(Date.now() / 1000);
    let known = this.#passes.get(hex(node));
    if (!known || Math.abs(seconds - known.madeAt) > PASS_SECONDS / 2) {
      known = { madeAt: seconds, pass: makePass(this.#identity, this.roster.library, node, seconds + PASS_SECONDS) };
      this.#passes.set(hex(node), known);
    }
    return known.pass;
  }
}

/** Without an identity it is empty, for a forwarder that has one of its own. */
async function makePass(identity: Identity | undefined, library: Bytes, node: Bytes, untilSeconds: number) {
  if (!identity) return new Uint8Array();
  const [{ voucher, publicKey, secretKey }, until] = [identity, encode(uint, untilSeconds)];
  const visit = statement("lanternfold pass 1", library, node, voucher, until);
  return concat([voucher, publicKey, until, new Uint8Array(await crypto.subtle.sign("Ed25519", secretKey, visit))]);
}
