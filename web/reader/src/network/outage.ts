/** Finding out that too few servers are up, while a slow line or a relay's filler puts off the deadline, or a slow device seals. */

import { IN_TURN, LARGE_CALL_MS, LINK_PATIENCE_MS, OUTAGE_CHECK_LIMIT_MS, WATCH_PAUSE_MS } from "../limits.ts";
import { randomBytes } from "../protocol/bytes.ts";
import { SealingKeys } from "../protocol/keys.ts";
import { GetStatus, Pin } from "../protocol/messages.ts";
import type { Reason } from "../protocol/refusal.ts";
import type { Roster } from "../protocol/roster.ts";
import type { Front } from "./front.ts";
import type { Membership } from "./membership.ts";
import type { Relays } from "./relays.ts";
import { now, roughly, scoped, sleep, unlessRefused, within } from "./waiting.ts";

export interface Lookout {
  membership: Membership;
  relays: Relays;
  /** The shares that a relay can show to be up. */
  rollCall(relay: Front, signal: AbortSignal): Promise<number[]>;
}

/**
 * Resolves once a relay keeps finding too few servers, and none can prove it wrong. Its word alone would let it spoil every
 * read on a slow line, and the word of another would let that one hide an outage. It brings nothing if the relay was wrong.
 */
export async function untilOutage(lookout: Lookout, inUse: () => Front[], signal: AbortSignal) {
  const { relays, membership } = lookout;
  while (!signal.aborted) {
    const [pause, few] = [sleep(roughly(WATCH_PAUSE_MS)), relays.inOrder(0).slice(0, IN_TURN)];
    if (await doesAnyFindTooFew(few, signal)) {
      const [began, { roster }] = [now(), membership];
      if (await areEnoughUp(lookout, [...new Set([...inUse(), ...few])], signal)) return undefined;
      // Nothing could be sent during a quiet, and the servers of a new roster are others.
      const wasFair = membership.quiet.until <= began && membership.roster === roster;
      if (wasFair && (await doesAnyFindTooFew(few, signal))) {
        return { kind: "unavailable", why: "too few servers are available" } satisfies Reason;
      }
    }
    await pause;
  }
}

function doesAnyFindTooFew(relays: Front[], outer: AbortSignal): Promise<boolean> {
  return scoped(outer, OUTAGE_CHECK_LIMIT_MS, (signal) => {
    const accuses = async (relay: Front) => {
      const status = await relay.call(GetStatus, {}, signal, { isBackground: true });
      return (status.reachesServers && status.state === "blocked") || Promise.reject();
    };
    return Promise.any(relays.map(accuses)).catch(() => false);
  });
}

function areEnoughUp({ membership: { roster }, rollCall }: Lookout, witnesses: Front[], outer: AbortSignal) {
  return scoped(outer, LINK_PATIENCE_MS, async (signal) => {
    const ended = new Promise((resolve) => signal.addEventListener("abort", resolve));
    // A relay does not wait for the slowest servers, so it is asked again.
    const proves = async (relay: Front) => {
      for (const up = new Set<number>(); !signal.aborted;) {
        for (const share of (await unlessRefused(rollCall(relay, signal))) ?? []) up.add(share);
        if (up.size >= roster.scheme.servers - roster.scheme.silent) return true;
        await within(LARGE_CALL_MS, ended);
      }
      return Promise.reject();
    };
    return Promise.any(witnesses.map(proves)).catch(() => false);
  });
}

/** The shares that are certainly up. A pin that knows no key has each of them sign its offer for a fresh nonce. */
export async function rollCall(roster: Roster, relay: Front, signal: AbortSignal): Promise<number[]> {
  const [none, nonce] = [new SealingKeys(), randomBytes(16)];
  const { keys } = await relay.call(Pin, { nonce, keys: none.tags(roster) }, signal);
  return (await none.with(roster, keys, nonce)).shares;
}
