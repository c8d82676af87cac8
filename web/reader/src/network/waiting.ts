/** Ways to wait. All times are in milliseconds. */

export const now = () => performance.now();

export const sleep = (ms: number) => new Promise<void>((resolve) => setTimeout(resolve, ms));

/** The same, unless it is woken earlier by the function that it puts among `wakers` meanwhile. */
export function sleepOrWake(ms: number, wakers: Set<() => void>): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => (clearTimeout(timer), wakers.delete(wake), resolve());
    const timer = setTimeout(wake, ms);
    wakers.add(wake);
  });
}

/** Between three and five quarters of `ms`, by lot. A busy processor makes timers late, and this hides by how much. */
export function roughly(ms: number): number {
  const [random] = crypto.getRandomValues(new Uint32Array(1));
  return ms * (0.75 + random / 2 ** 33);
}

/**
 * Does work on this thread, and settles at a moment that was set before it began. If the work overruns, the allowance is
 * doubled until it is enough, so that no more shows than the number of doublings.
 */
export async function withinPause<T>(allowance: number, work: () => T): Promise<T> {
  const [began, pause] = [now(), sleep(allowance)];
  try {
    return work();
  } finally {
    let enough = allowance;
    while (enough < now() - began) enough *= 2;
    await (enough === allowance ? pause : sleep(began + enough - now()));
  }
}
