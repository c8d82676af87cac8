// Ports for a test's library, which no other test takes even while that library is stopped.

import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";

const BLOCK = 16;
const BLOCKS = 8;

/** The first of 128. As in `Plan::on_free_ports`, a UDP socket marks each block of 16 until this process ends. */
export async function claimPorts() {
  for (;;) {
    // Browsers refuse port 10080.
    const first = BLOCK * randomInt(10_096 / BLOCK, 30_000 / BLOCK);
    const marks = Array.from({ length: BLOCKS }, () => createSocket("udp4").unref());
    const bound = await Promise.all(marks.map((mark, at) => bind(mark, first + at * BLOCK)));
    if (bound.every(Boolean)) return first;
    for (const mark of marks) mark.close();
  }
}

function bind(socket, port) {
  return new Promise((resolve) => socket.once("error", () => resolve(false)).bind(port, "127.0.0.1", () => resolve(true)));
}
