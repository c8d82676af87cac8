// A page judges a relay by its own clock: after 300 ms of silence it asks for a sign of life, and later it tries another
// route. Any process on the way can stall for that long, the browser's own too, and no proxy can see that it has.
// So a test that compares traffic takes those waits off the clock, and then has no request to excuse.

/** Only so that a hang ends: no test measures speed. */
export const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 120_000);

/** For each worker. Its clock runs as usual whenever no call is under way, and so while it decodes. */
export function standStillDuringCalls() {
  const [now, send] = [performance.now.bind(performance), fetch];
  let [calls, since, past] = [0, 0, 0];
  performance.now = () => (calls > 0 ? since : now()) - past;
  // A reader whose two clocks disagree takes itself for a copy, and drops the queries that it has parked (continuity.rs).
  const origin = Date.now() - now();
  Date.now = () => Math.floor(origin + performance.now());
  globalThis.fetch = (url, init) => {
    if (/\/v1\/(call|blob)/.test(url)) {
      if (calls++ === 0) since = now();
      // The reader aborts every call once it has done with it (front.rs).
      init.signal.addEventListener("abort", () => --calls === 0 && (past += now() - since));
    }
    return send(url, init);
  };
}

/** From now on no reply seems late to the documents that this tab loads. They start their workers from blobs. */
export const makePatient = (page) =>
  page.evaluateOnNewDocument((prelude) => {
    const construct = (Blob, [parts, options]) => new Blob(options?.type === "text/javascript" ? [prelude, ...parts] : parts, options);
    self.Blob = new Proxy(Blob, { construct });
  }, `(${standStillDuringCalls})();\n`);
