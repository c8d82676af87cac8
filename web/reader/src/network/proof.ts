/** Holding a librarian's word against the servers' signatures, since whoever has stolen its key can say anything. */

import { type Manifest, openChain } from "../catalog/manifest.ts";
import { WRITER_CALL_LIMIT_MS, WRITER_SHORT_PATIENCE_MS } from "../limits.ts";
import { type Bytes, check, equal, hex, sha256 } from "../protocol/bytes.ts";
import { GetManifests, GetProof, type Head, type SnapshotId } from "../protocol/messages.ts";
import { forked } from "../protocol/refusal.ts";
import { verifyAttestations, vouchesFor } from "../protocol/roster.ts";
import type { Receipt } from "../types.ts";
import type { Front } from "./front.ts";
import type { Membership } from "./membership.ts";
import { holds, type Sighting, sightingOf } from "./newest.ts";
import { scoped, unlessRefused } from "./waiting.ts";

/** It need not be fresh, since the id of the write is. */
const CHALLENGE = new Uint8Array(32);

/** A snapshot's manifest, and the head that leads to it. */
export type Proven = { manifest: Manifest; head: Head };

export class Proofs {
  readonly #membership: Membership;
  /** The last proof that was asked for, which the writes of one commit share. */
  #last?: { claim: string; proven: Promise<Proven | undefined> };
  /**
   * The commits of provisional writes. Each stands for those that it comes after, so there is usually one. One that the
   * library has lost stays for good.
   */
  #unsettled: readonly Sighting[] = [];

  constructor(membership: Membership) {
    this.#membership = membership;
  }

  /** The proof of this write, if the servers hold the commit that `receipt` names, and that lists it. */
  async confirm(librarian: Front, id: Bytes, { snapshot, existed }: Receipt, isSettled: boolean) {
    const claim = [hex(librarian.key), snapshot, isSettled].join();
    const prove = (signal: AbortSignal) => this.#manifest(librarian, snapshot, isSettled, signal);
    if (this.#last?.claim !== claim)
      this.#last = { claim, proven: unlessRefused(scoped(undefined, WRITER_CALL_LIMIT_MS, prove)) };
    const proof = this.#last;
    const [proven, listed] = [await proof.proven, (await sha256(id)).subarray(0, id.length)];
    const isListed = proven?.manifest.writes.some((write) => equal(write.id, listed) && write.existed === existed);
    if (!isListed && this.#last === proof) this.#last = undefined;
    return isListed ? proven : undefined;
  }

  get unsettled(): readonly Sighting[] {
    return this.#unsettled;
  }

  noteUnsettled(manifest: Manifest) {
    const commit = sightingOf(manifest);
    if (commit) this.#unsettled = [...this.#unsettled.filter((earlier) => !holds(manifest, earlier)), commit];
  }

  /** A history that holds all of `proven` has been settled up to `snapshot`. */
  noteSettled(proven: readonly Sighting[], snapshot: number) {
    this.#unsettled = this.#unsettled.filter((commit) => commit.number > snapshot || !proven.includes(commit));
  }

  /** Throws unless the servers' newest manifest, which is about `head`, comes after all of `commits`. */
  async confirmHeld(librarian: Front, head: Head, commits: readonly Sighting[], signal: AbortSignal) {
    if (commits.length === 0) return;
    // The next quorum may lack a head that is still being published.
    const { pin, firstPage } = await this.#proof(librarian, Math.max(1, head.id.number - 1), signal);
    check(firstPage.length > 0);
    const [newest] = await openChain(pin.head.id, firstPage.slice(0, 1));
    const lost = commits.find((commit) => !holds(newest, commit));
    if (lost) throw forked(lost.number);
  }

  /** Throws unless `librarian` can show that the servers have settled this snapshot. Returns their head. */
  async confirmSettled(librarian: Front, snapshot: number, signal: AbortSignal): Promise<Head> {
    const { pin } = await this.#proof(librarian, undefined, signal);
    check(vouchesFor(this.#membership.roster, pin, snapshot));
    return pin.head;
  }

  async #proof(librarian: Front, snapshot: number | undefined, signal: AbortSignal) {
    const proof = await librarian.call(GetProof, snapshot, signal);
    if (proof.attestations.some(({ roster }) => roster > this.#membership.roster.version))
      await this.#membership.learnFrom(librarian, WRITER_SHORT_PATIENCE_MS, signal);
    return { pin: await verifyAttestations(this.#membership.roster, proof, CHALLENGE), firstPage: proof.manifests };
  }

  /** Throws unless `librarian` can show that the servers hold the snapshot. */
  async #manifest(librarian: Front, snapshot: number, isSettled: boolean, signal: AbortSignal): Promise<Proven> {
    const { pin, firstPage } = await this.#proof(librarian, snapshot, signal);
    const [above, heads] = [Math.max(0, snapshot - 1), [] as SnapshotId[]];
    for (let [newest, page] = [pin.head.id, firstPage]; ;) {
      check(page.length > 0 && page.length <= newest.number - above);
      const chain = await openChain(newest, page);
      heads.push(...chain.map(({ id }) => id));
      newest = chain.at(-1)!.parentId;
      if (newest.number === above) {
        check(vouchesFor(this.#membership.roster, pin, isSettled ? snapshot : 0, heads));
        return { manifest: chain.at(-1)!, head: pin.head };
      }
      page = await librarian.call(GetManifests, { newest, above }, signal);
    }
  }
}
