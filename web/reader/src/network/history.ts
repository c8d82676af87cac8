/** Getting from one snapshot to a later one. Every byte is checked against the later one's hash, so any relay will do. */

import { Contents, type Manifest, MOST_COMPRESSED_BYTES, openBlob, openChain } from "../catalog/manifest.ts";
import { ATTEMPT_LATE_MS, LARGE_CALL_MS, LEAST_RATE, LINK_PATIENCE_MS, PAGE_BYTES, QUICK_CALL_MS } from "../limits.ts";
import { type Bytes, check } from "../protocol/bytes.ts";
import { GetBlob, GetManifests, GetOutline, type SnapshotId } from "../protocol/messages.ts";
import { decode } from "../protocol/postcard.ts";
import { refused } from "../protocol/refusal.ts";
import type { Front, Traffic } from "./front.ts";
import { firstOf, now, scoped, unlessRefused } from "./waiting.ts";

/** A megabyte's worth, on the slowest link that we expect. */
const CALL_LIMIT_MS = 120_000;
/** A download has stalled if so long brings fewer bytes than the slowest link that we expect would carry. */
const STALL = { ms: LINK_PATIENCE_MS, bytes: 32 << 10 };

/**
 * Some relays as the source of one download. The deadline waits for a download, so a relay must not be able to draw one
 * out: each goes to the back of the line once it is asked, and a call that drips is made to the next as well.
 */
export class Source {
  #line: Front[];
  readonly #traffic: Traffic;
  readonly #signal: AbortSignal;
  /** A forwarder has no addresses for blobs. */
  readonly #hasBlobs: boolean;
  #underWay = 0;
  #onShortPages = 0;
  /** The most bytes a second that have come in during a call. */
  #bestRate = 0;

  constructor(relays: Front[], traffic: Traffic, hasBlobs: boolean, signal: AbortSignal) {
    this.#line = relays;
    this.#traffic = traffic;
    this.#hasBlobs = hasBlobs;
    this.#signal = signal;
  }

  /** At least one manifest: that of `newest`, and then its ancestors above a number. */
  async manifests(newest: SnapshotId, above: number): Promise<Manifest[]> {
    const began = now();
    const chain = await this.#any(async (relay, signal) => {
      const page = await relay.call(GetManifests, { newest, above }, signal);
      check(page.length > 0 && page.length <= newest.number - above);
      return openChain(newest, page);
    });
    const isFull = chain.reduce((sum, { bytes }) => sum + bytes.length, 0) >= PAGE_BYTES;
    if (!isFull && chain.at(-1)!.number > above + 1) this.#onShortPages += now() - began;
    return chain;
  }

  /** Lengthens a chain, newest first, until it ends just above `above`. */
  async extend(chain: Manifest[], above: number): Promise<Manifest[]> {
    while (chain.at(-1)!.parentId.number > above) {
      chain = chain.concat(await this.manifests(chain.at(-1)!.parentId, above));
    }
    return chain;
  }

  /** A snapshot's manifest, and the contents of its checkpoint if those came in the same round trip. */
  outline(newest: SnapshotId): Promise<{ manifest: Manifest; contents?: Contents }> {
    return this.#any(async (relay, signal) => {
      const outline = await relay.call(GetOutline, newest, signal);
      const [manifest] = await openChain(newest, [outline.manifest]);
      const plain = outline.contents && (await unlessRefused(openBlob(manifest.checkpoint.contents, outline.contents)));
      return { manifest, contents: plain && decode(Contents, plain) };
    });
  }

  /** A blob as it was sent, and its plain bytes. */
  blob(checkpoint: number, digest: Bytes): Promise<{ compressed: Bytes; plain: Bytes }> {
    const open = async (compressed: Bytes) => ({ compressed, plain: await openBlob(digest, compressed) });
    return this.#any(async (relay, signal) => {
      const cached =
        this.#hasBlobs && (await unlessRefused(relay.blob(digest, MOST_COMPRESSED_BYTES, signal).then(open)));
      return cached || open(await relay.call(GetBlob, { checkpoint, digest }, signal));
    });
  }

  async #any<T>(ask: (relay: Front, signal: AbortSignal) => Promise<T>): Promise<T> {
    if (this.#onShortPages >= ATTEMPT_LATE_MS) throw refused("broken");
    const relays = this.#line.toSorted((a, b) => Number(a.isDoubtful) - Number(b.isDoubtful));
    const [began, before] = [now(), this.#traffic.received];
    let full = { until: began, counted: before };
    // A second copy would only share a line that is full. A relay that drips gains nothing once another has shown what
    // the line can carry.
    const isLate = (relay: Front, waited: number) => {
      const { received } = this.#traffic;
      if (received >= full.counted + Math.max(LEAST_RATE, this.#bestRate / 4))
        full = { until: now() + 2 * LARGE_CALL_MS, counted: received };
      return relay.isDoubtful || (waited > LARGE_CALL_MS * this.#underWay && now() > full.until);
    };
    this.#underWay++;
    try {
      const reply = await firstOf(relays, this.#signal, isLate, (relay, signal) => {
        this.#line = [...this.#line.filter((other) => other !== relay), relay];
        return scoped(signal, CALL_LIMIT_MS, (signal) => this.#unlessStalled(ask(relay, signal)));
      });
      const rate = (1000 * (this.#traffic.received - before)) / Math.max(now() - began, QUICK_CALL_MS);
      // Relays can find this rate out, so it must not show how busy a drawing kept the device.
      if (!relays[0].wasQuietSince(began)) this.#bestRate = Math.max(this.#bestRate, rate);
      return reply;
    } finally {
      this.#underWay--;
    }
  }

  #unlessStalled<T>(call: Promise<T>): Promise<T> {
    return new Promise((resolve, reject) => {
      let { received } = this.#traffic;
      const watch = setInterval(() => {
        if (this.#traffic.received < received + STALL.bytes) reject(refused("broken"));
        received = this.#traffic.received;
      }, STALL.ms);
      call.then(resolve, reject).finally(() => clearInterval(watch));
    });
  }
}
