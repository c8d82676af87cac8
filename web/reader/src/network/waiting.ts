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
    let enough = allowance;
    while (enough < now() - began) enough *= 2;
    await (enough === allowance ? pause : sleep(began + enough - now()));
  }
}
