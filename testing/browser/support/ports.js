// Ports for a test's library, which no other test takes even while that library is stopped.

import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { createServer } from "node:net";

const BLOCK = 16;
const BLOCKS = 8;

/** The first of 128. As in `Plan::on_free_ports`, a UDP socket marks each block of 16 until this process ends. */
export async function claimPorts() {
  for (;;) {
    // Browsers refuse port 10080.
    const first = BLOCK * randomInt(10_096 / BLOCK, 30_000 / BLOCK);
    const marks = Array.from({ length: BLOCKS }, () => createSocket("udp4").unref());
    const bound = await Promise.all(marks.map((mark, at) => bind(mark, first + at * BLOCK)));
    if (bound.every(Boolean) && (await areFree(first, BLOCK * BLOCKS))) return first;
    for (const mark of marks) mark.close();
  }
}

/** A test's nodes may outlast its marks. */
async function areFree(first, count) {
  const isFree = (port) =>
    new Promise((resolve) => {
      const probe = createServer((socket) => socket.destroy()).once("error", () => resolve(false));
      probe.listen(port, "0.0.0.0", () => probe.close(() => resolve(true)));
    });
  return (await Promise.all(Array.from({ length: count }, (_, at) => isFree(first + at)))).every(Boolean);
}

function bind(socket, port) {
  return new Promise((resolve) => socket.once("error", () => resolve(false)).bind(port, "127.0.0.1", () => resolve(true)));
}
