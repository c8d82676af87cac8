/** Ways to wait. All times are in milliseconds. */

export const now = () => performance.now();

export const sleep = (ms: number) => new Promise<void>((resolve) => setTimeout(resolve, ms));

/**
 * Does work on this thread, and settles at a moment that was set before it began. If the work overruns, the allowance is
 * doubled until it is enough, so that no more shows than the number of doublings.
 */
export async function withinPause<T>(allowance: number, work: () => T): Promise<T> {
  const [began, pause] = [now(), sleep(allowance)];
  try {
    return work();
  } finally {
    const enough = doubled(allowance, began);
    await (enough === allowance ? pause : sleep(began + enough - now()));
  }
}

function doubled(allowance: number, began: number): number {
  while (allowance < now() - began) allowance *= 2;
  return allowance;
}

/** After thousands of searches in a row, waiting as long again would hide nothing more. */
const LONGEST_OVERTIME_MS = 2000;

/** The pause of this thread's `hidden` work, while there is one. */
let hiding: { began: number; allowance: number; end: number; over: Promise<void> } | undefined;

/** For work that must return at once. Its pause holds up this thread's next call to the library instead. */
export function hidden<T>(allowance: number, work: () => T): T {
  // Work that follows other work joins its pause, since its own beginning depends on how long that took.
  const pause = (hiding ??= { began: now(), allowance, end: 0, over: waitOutHiding(allowance) });
  pause.allowance = Math.max(pause.allowance, allowance);
  try {
    return work();
  } finally {
    const latest = now() + Math.max(LONGEST_OVERTIME_MS, 2 * pause.allowance);
    pause.end = Math.min(pause.began + doubled(pause.allowance, pause.began), latest);
  }
}

async function waitOutHiding(allowance: number) {
  for (await sleep(allowance); now() < hiding!.end; ) await sleep(hiding!.end - now());
  hiding = undefined;
}

export const endOfHiding = () => hiding?.over;
