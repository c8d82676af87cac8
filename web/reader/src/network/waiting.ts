/** Ways to wait. All times are in milliseconds. */

/** Work that seems to have overrun by more was paused, and waiting as long again would hide nothing. */
const LONGEST_OVERTIME_MS = 2000;

export const now = () => performance.now();

export const sleep = (ms: number) => new Promise<void>((resolve) => setTimeout(resolve, ms));

/**
 * Does work on this thread, and settles at a moment that was set before it began. If the work overruns, the allowance is
 * doubled until it is enough, so that no more shows than the number of doublings.
 */
export async function withinPause<T>(allowance: number, work: () => T): Promise<T> {
  const began = now();
  try {
    return work();
  } finally {
    await exactlyUntil(endOf(began, allowance));
  }
}

function endOf(began: number, allowance: number): number {
  let enough = allowance;
  while (enough < now() - began) enough += Math.min(enough, Math.max(LONGEST_OVERTIME_MS, 2 * allowance));
  return began + enough;
}

/** A timer counts whole milliseconds from when its thread fell idle, and so would show a fraction of the work's time. */
async function exactlyUntil(end: number) {
  do await sleep(Math.max(0, end - now() - 2));
  while (now() < end - 4);
  while (now() < end);
}

/** The pause of this thread's `hidden` work, while there is one. */
let hiding: { began: number; allowance: number; end: number; over: Promise<void> } | undefined;
/** The calls that it holds up, each with the end that it had then. */
const held: { end: number; send: () => void }[] = [];
let depth = 0;

/** For work that must return at once. Its pause holds up this thread's next call to the library instead. */
export function hidden<T>(allowance: number, work: () => T): T {
  // Work that follows other work joins its pause, since its own beginning depends on how long that took.
  const pause = (hiding ??= { began: now(), allowance, end: 0, over: Promise.resolve().then(waitOutHiding) });
  pause.allowance = Math.max(pause.allowance, allowance);
  // A call is put off only once. It leaves at the pause's end, before any work that might run past that.
  if (depth === 0 && held[0]?.end < pause.end && now() + allowance > pause.end) {
    while (now() < pause.end);
    sendHeld();
  }
  try {
    depth++;
    return work();
  } finally {
    depth--;
    pause.end = endOf(pause.began, pause.allowance);
  }
}

/** The same, where an allowance of 0 means that there is nothing to hide. */
export const hiddenIfAny = <T>(allowance: number, work: () => T) => (allowance > 0 ? hidden(allowance, work) : work());

async function waitOutHiding() {
  while (now() < hiding!.end) await exactlyUntil(hiding!.end);
  hiding = undefined;
  sendHeld();
}

function sendHeld() {
  for (const { send } of held.splice(0)) send();
}

/** For use during a pause. `call` must send before it returns. */
export const afterHiding = <T>(call: () => Promise<T>) =>
  new Promise<T>((resolve) => held.push({ end: hiding!.end, send: () => resolve(call()) }));

export const endOfHiding = () => hiding?.over;
