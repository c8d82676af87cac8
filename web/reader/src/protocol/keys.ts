/**
 * The key that each share's queries are sealed to at present (docs/protocol.md, "Sealing keys").
 *
 * An offer has no date. It is signed for the nonce of our own pin, so a relay cannot replay that of an expired key.
 */

import { type Bytes, concat, equal, isSigned, sha256, utf8 } from "./bytes.ts";
import { Issue, type KeyOffer, type PinRound, statement } from "./messages.ts";
import { encode, uint } from "./postcard.ts";
import type { Roster } from "./roster.ts";

/** Nothing can be sealed to it, so its share counts as silent. */
const NO_KEY = new Uint8Array(32);
const TAG_BYTES = 4;

/** What servers are given in place of a pin's nonce, and sign. */
export const markOf = async (nonce: Bytes) => (await sha256(concat([utf8("lanternfold offer"), nonce]))).slice(0, 16);

type Checked = KeyOffer & { signer: Bytes };

/** By share, the last valid offer that was heard. It never changes, but a later roster can void any of its offers. */
export class SealingKeys {
  readonly #offers: Map<number, Checked>;

  constructor(offers = new Map<number, Checked>()) {
    this.#offers = offers;
  }

  /** With those of a pin's offers that are valid. An honest relay with another roster may send some that are not. */
  async with(roster: Roster, offers: PinRound["keys"], nonce: Bytes): Promise<SealingKeys> {
    const mark = await markOf(nonce);
    const checks = offers.slice(0, roster.scheme.servers).map(async ({ share, offer }) => {
      const signer = signerOf(roster, share, offer);
      const offered = [roster.library, encode(uint, share), encode(Issue, offer.issue), mark];
      const isValid =
        signer && (await isSigned(signer, statement("lanternfold sealing key 2", ...offered), offer.signature));
      return isValid ? [[share, { ...offer, signer }] as const] : [];
    });
    return new SealingKeys(new Map([...this.#offers, ...(await Promise.all(checks)).flat()]));
  }

  get shares(): number[] {
    return [...this.#offers.keys()];
  }

  byShare(roster: Roster): Bytes[] {
    return roster.shares.map((_, share) => this.#offer(roster, share)?.issue.key ?? NO_KEY);
  }

  /** What a pin tells the relay of these keys. */
  tags(roster: Roster): Bytes[] {
    return this.byShare(roster).map((key) => key.slice(0, TAG_BYTES));
  }

  /** How many shares could open what is sealed to these keys, and perhaps not what was sealed to `earlier` ones. */
  lostSince(roster: Roster, earlier: SealingKeys): number {
    const series = (keys: SealingKeys, share: number) => keys.#offer(roster, share)?.issue.series ?? new Uint8Array();
    return [...this.#offers.keys()].filter((share) => !equal(series(this, share), series(earlier, share))).length;
  }

  #offer(roster: Roster, share: number): KeyOffer | undefined {
    const offer = this.#offers.get(share);
    const signer = offer && signerOf(roster, share, offer);
    return signer && equal(signer, offer.signer) ? offer : undefined;
  }
}

/** Who must have signed it. Nobody may, if a server that has since been replaced could have had the key. */
function signerOf(roster: Roster, share: number, { cell, issue }: KeyOffer): Bytes | undefined {
  const server = roster.cells.find(({ id }) => id === cell)?.servers[share];
  return server && issue.roster >= roster.shares[share].keysSince ? server.key : undefined;
}
