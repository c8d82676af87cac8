/**
 * Changes that are refused, or still on their way, when the person has turned to something else. Every view tells of a refusal.
 * Signing out lets the others finish behind an empty screen. The next page in this browser says how many were not
 * acknowledged, but no name and no collection.
 */

import { byId, counted, onClick, setText, showView } from "../dom.ts";
import { withStorage } from "./opened.ts";

const KEY = "lanternfold unfinished";
/** The person may have walked away, so the key is not kept for changes of which none is acknowledged in this time. */
const STALLED_MS = 60_000;

/** Those that are `unsent` failed for a passing reason, and wait to be sent again. They are not among the `failed`. */
let counts = { unfinished: 0, acknowledged: 0, unsent: 0, failed: 0 };
/** Those that have failed since the person last had their rows in view. */
let unseen = 0;
/** How many this page has said that earlier ones left. */
let told = 0;
let onCounts: ((hasAdvanced: boolean) => void) | undefined;

/** Returns the function that is told how the changes stand. */
export function guardUnfinished(): (now: typeof counts) => void {
  addEventListener("beforeunload", (event) => counts.unfinished + counts.unsent > 0 && event.preventDefault());
  addEventListener("pagehide", () => {
    addToKept(counts.unfinished + counts.unsent + counts.failed);
  });
  addEventListener("viewchange", () => byId("write").hidden || ((unseen = 0), (byId("refused").hidden = true)));
  onClick("refused-show", () => showView("write"));
  return (now) => {
    const hasAdvanced = now.acknowledged > counts.acknowledged;
    counts = now;
    // One change may lead to another.
    queueMicrotask(() => onCounts?.(hasAdvanced));
  };
}

export function tellOfRefusal() {
  if (byId("write").checkVisibility()) return;
  setText("refused-text", `${counted(++unseen, "change")} of yours ${unseen === 1 ? "was" : "were"} not acknowledged.`);
  byId("refused").hidden = false;
}

/** Resolves once no change is on its way, they have stalled, or the person stops them. */
export function finishChanges(): Promise<void> {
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
  told = kept();
  if (!told) return;
  const advice = "Add the same files again, where you added them before: those that were stored will be recognised.";
  setText("abandoned-text", `The last visit ended with ${counted(told, "change")} not acknowledged. ${advice}`);
  byId("abandoned").hidden = false;
  onClick("abandoned-close", () => (byId("abandoned").hidden = true));
}

/** For when a writer has signed in under that notice. Until then, every page gives it. */
export const forgetUnfinished = () => addToKept(-told);

const kept = () => withStorage(() => Number(localStorage.getItem(KEY))) || 0;

function addToKept(more: number) {
  const count = kept() + more;
  if (more) withStorage(() => (count > 0 ? localStorage.setItem(KEY, `${count}`) : localStorage.removeItem(KEY)));
}
