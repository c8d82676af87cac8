/**
 * Changes that are still on their way when the page ends. Signing out never waits for them, since the person may have
 * walked away. So they are warned beforehand, and the next page in this tab says how many there were, but no name.
 */

import { byId, counted, onClick, setText } from "../dom.ts";

const KEY = "lanternfold unfinished";

/** Returns the function that is told how many there are. */
export function guardUnfinished(): (count: number) => void {
  let unfinished = 0;
  addEventListener("beforeunload", (event) => unfinished > 0 && event.preventDefault());
  addEventListener("pagehide", () => unfinished > 0 && sessionStorage.setItem(KEY, `${unfinished}`));
  return (count) => {
    unfinished = count;
    setText("unfinished", count > 0 ? `Signing out now stops ${counted(count, "change")}.` : "");
  };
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
  const advice = "Add the same files again: those that were stored will be recognised.";
  setText("abandoned-text", `The last visit ended with ${counted(count, "change")} not acknowledged. ${advice}`);
  byId("abandoned").hidden = false;
  onClick("abandoned-close", () => (byId("abandoned").hidden = true));
}
