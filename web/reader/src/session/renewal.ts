/** Renewing a sign-in. It runs in the network half's worker, so that no document that is being drawn can make it late. */

import { type ErrorKind, ReaderError } from "../error.ts";
import type { Config } from "../types.ts";
import { identityOf, renew, type SignedIn } from "./provider.ts";

/** How often the clock is looked at. A single long timer would not count the time that the device slept. */
const LOOK_MS = 5000;

export interface Renewable {
  signedIn: SignedIn;
  everyMs: number;
}

/** The sign-in with its new tokens, or why it will be renewed no more. */
export type Renewed = { signedIn: SignedIn } | { ended: { kind: ErrorKind; message: string } };

/** Renews on a timer until the provider refuses, or the function that this returns is called. */
export function keepRenewed(config: Config, { signedIn, everyMs }: Renewable, tell: (renewed: Renewed) => void) {
  let [isRenewing, isStopped] = [false, false];
  const stop = () => {
    isStopped = true;
    clearInterval(timer);
  };
  const renewIfDue = async () => {
    if (isRenewing || Math.abs(Date.now() - signedIn.renewedAt) < everyMs) return;
    isRenewing = true;
    try {
      signedIn = await renew(config, signedIn);
      // It throws if the person has lost their role.
      identityOf(config, signedIn);
      if (!isStopped) tell({ signedIn });
    } catch (error) {
      // A provider that is away is asked again at the next look.
      if (!(error instanceof ReaderError) || error.kind === "unavailable") return;
      stop();
      tell({ ended: { kind: error.kind, message: error.message } });
    } finally {
      isRenewing = false;
    }
  };
  const timer = setInterval(renewIfDue, Math.min(LOOK_MS, everyMs));
  return stop;
}
