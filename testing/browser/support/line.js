// A slow line and a slow processor, for the benchmark.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { connect, createServer } from "node:net";

/**
 * Leads to a port on loopback. All connections share the rates, and a new one first waits two round trips, as for TCP
 * and TLS. Nothing is lost, and there is no slow start.
 */
export async function slowLine(port, { downMbit, upMbit, roundTripMs }) {
  const [down, up] = [downMbit, upMbit].map((mbit) => ({ msPerByte: 8 / (1000 * mbit), freeAt: 0, bytes: 0 }));
  const carry = (from, to, way, notBefore) => {
    let last = Promise.resolve();
    const later = (bytes, action) => {
      way.bytes += bytes;
      way.freeAt = Math.max(way.freeAt, performance.now()) + bytes * way.msPerByte;
      const due = Math.max(way.freeAt, notBefore) + roundTripMs / 2;
      last = last.then(() => due > performance.now() && new Promise((wake) => setTimeout(wake, due - performance.now()))).then(action);
    };
    from.on("data", (chunk) => later(chunk.length, () => to.write(chunk)));
    from.on("close", () => later(0, () => to.destroySoon())).on("error", () => {});
  };
  const server = createServer({ noDelay: true }, (near) => {
    const far = connect({ port, host: "127.0.0.1", noDelay: true });
    carry(near, far, up, performance.now() + 2 * roundTripMs);
    carry(far, near, down, 0);
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return { port: server.address().port, down, up };
}

const PAUSING = `
import os, select, signal, sys, time
group, times = int(sys.argv[1]), float(sys.argv[2])
while True:
    began = time.monotonic()
    if select.select([0], [], [], 0.002)[0]: break
    os.killpg(group, signal.SIGSTOP)
    time.sleep((time.monotonic() - began) * (times - 1))
    os.killpg(group, signal.SIGCONT)
`;

/**
 * Lets all of a browser's processes run for one part in `times`, until the result is called. Chromium's own throttling
 * would slow the page's thread alone, and most of the work is in workers.
 */
export function slowDown(browser, times) {
  if (times === 1) return async () => {};
  const pauser = spawn("python3", ["-c", PAUSING, browser.process().pid, times], { stdio: ["pipe", "ignore", "inherit"] });
  return () => (pauser.stdin.end(), once(pauser, "exit"));
}
