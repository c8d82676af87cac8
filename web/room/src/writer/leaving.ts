/**
 * Changes that are still on their way when the person leaves. Signing out lets them finish behind an empty screen. If
 * the page ends first, the next one in this tab says how many there were, but no name and no collection.
 */

import { byId, counted, onClick, setText } from "../dom.ts";

const KEY = "lanternfold unfinished";
/** The person may have walked away, so the key is not kept for changes of which none is acknowledged in this time. */
const STALLED_MS = 60_000;

/** Those that are `unsent` failed for a passing reason, and wait to be sent again. They are not among the `failed`. */
let counts = { unfinished: 0, acknowledged: 0, unsent: 0, failed: 0 };
/** Once the screen is empty: how many failures the person could still see. */
let failuresShown: number | undefined;
let onCounts: ((hasAdvanced: boolean) => void) | undefined;

/** Returns the function that is told how the changes stand. */
export function guardUnfinished(): (now: typeof counts) => void {
  addEventListener("beforeunload", (event) => counts.unfinished + counts.unsent > 0 && event.preventDefault());
  addEventListener("pagehide", () => {
    const untold = counts.unfinished + counts.unsent + counts.failed - (failuresShown ?? counts.failed);
    if (untold > 0) sessionStorage.setItem(KEY, `${untold}`);
  });
  return (now) => {
    const hasAdvanced = now.acknowledged > counts.acknowledged;
    counts = now;
    // One change may lead to another.
    queueMicrotask(() => onCounts?.(hasAdvanced));
  };
}

/** Resolves once no change is on its way, they have stalled, or the person stops them. */
export function finishChanges(): Promise<void> {
  failuresShown = counts.failed;
  return new Promise<void>((done) => {
    let stalling = setTimeout(done, STALLED_MS);
    onClick("stop-changes", () => done());
    onCounts = (hasAdvanced) => {
      if (counts.unfinished === 0) return done();
      setText("unfinished", `Finishing ${counted(counts.unfinished, "change")} first.`);
      byId("finishing").hidden = false;
      if (!hasAdvanced) return;
      clearTimeout(stalling);
      stalling = setTimeout(done, STALLED_MS);
    };
    onCounts(false);
  }).then(() => {
    onCounts = undefined;
    byId("finishing").hidden = true;
  });
}

export function tellOfUnfinished() {
  let count = 0;
  try {
    count = Number(sessionStorage.getItem(KEY));
    sessionStorage.removeItem(KEY);
  } catch {
    // A browser that allows no storage has kept none.
  }
  if (!count) return;
  const advice = "Add the same files again, where you added them before: those that were stored will be recognised.";
  setText("abandoned-text", `The last visit ended with ${counted(count, "change")} not acknowledged. ${advice}`);
  byId("abandoned").hidden = false;
  onClick("abandoned-close", () => (byId("abandoned").hidden = true));
}
