// A relay that wants to know what its readers do. It stands at the address of a real relay's front, and passes calls on
// to that. It speaks HTTP/2 to whoever will, and pings them.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createSecureServer } from "node:http2";
import { request as forward } from "node:https";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { run } from "./library.js";
import { claimPorts } from "./ports.js";
import { isRetrieval } from "./proxy.js";

/** A self-signed certificate for loopback, in `dir`. `options` give it to `up`. */
export async function certify(dir) {
  const [chain, key] = [join(dir, "chain.pem"), join(dir, "key.pem")];
  const names = "subjectAltName=IP:127.0.0.1,DNS:127.0.0.1";
  const request = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -addext ${names}`;
  await run("openssl", [...request.split(" "), "-addext", "basicConstraints=CA:FALSE", "-out", chain, "-keyout", key]);
  return { chain, key, options: ["--certificate", chain, "--certificate-key", key] };
}

export class HostileRelay {
  /** Every request, in order of arrival. */
  exchanges = [];
  /** If set, is given each exchange with the real front's `reply`, and the response. If it does not end that, the reply follows. */
  meddle;
  #sessions = new Set();
  #sockets = new Set();

  /** Takes the place of the first relay of a library that was started with this certificate. */
  static async standIn(library, certificate) {
    const relay = new HostileRelay();
    const { pid, front, settings, command } = JSON.parse(readFileSync(join(library.home, "nodes.json"))).find(({ role }) => role === "relay");
    const tls = { cert: readFileSync(certificate.chain), key: readFileSync(certificate.key), allowHTTP1: true };
    relay.port = Number(front.split(":")[1]);
    relay.real = { host: "127.0.0.1", port: await claimPorts(), ca: tls.cert };
    await library.kill((node) => node.pid === pid);
    writeFileSync(settings, readFileSync(settings, "utf8").replace(front, `127.0.0.1:${relay.real.port}`));
    relay.child = spawn(command[0], command.slice(1), { stdio: "ignore" });
    process.on("exit", () => relay.child.kill());

    relay.server = createSecureServer(tls, (request, response) => relay.#answer(request, response).catch(() => response.destroy()));
    relay.server.on("session", (session) => relay.#sessions.add(session));
    relay.server.on("connection", (socket) => relay.#sockets.add(socket.setNoDelay()));
    while (!(await relay.#ask("GET", "/v1/alive").catch(() => false))) await sleep(100);
    await once(relay.server.listen(relay.port, "127.0.0.1"), "listening");
    return relay;
  }

  stop() {
    this.child.kill();
    this.server.close();
    for (const socket of this.#sockets) socket.destroy();
  }

  /** Pings every millisecond for so long, and resolves to the time that each reply took. */
  async ping(ms) {
    const times = [];
    for (const end = performance.now() + ms; performance.now() < end; await sleep(1)) {
      for (const session of this.#sessions) if (!session.closed && !session.destroyed) session.ping((error, took) => error || times.push(took));
    }
    return times;
  }

  /** The names of the programs that hold a connection to it. */
  async peers() {
    const { stdout } = await run("ss", ["-Htnp", "state", "established", `dport = :${this.port}`]);
    return [...new Set([...stdout.matchAll(/\(\("([^"]+)"/g)].map(([, name]) => name))];
  }

  async #ask(method, path, body) {
    const [reply] = await once(forward({ ...this.real, method, path }).end(body), "response");
    return { status: reply.statusCode, bytes: await buffer(reply) };
  }

  async #answer(request, response) {
    const { method, url, headers, socket } = request;
    const exchange = { method, url, headers, peerPort: socket.remotePort, began: performance.now() };
    this.exchanges.push(exchange);
    response.on("close", () => (exchange.isCut = !exchange.ended));
    const body = await buffer(request);
    exchange.isRetrieval = url.startsWith("/v1/call") && isRetrieval(body);
    exchange.reply = await this.#ask(method, url, body);
    response.statusCode = exchange.reply.status;
    // As fronts once did, so that these tests can be run against a page that calls them directly.
    response.setHeader("access-control-allow-origin", "*");
    await this.meddle?.(exchange, response);
    exchange.ended = performance.now();
    if (!response.writableEnded) response.end(exchange.reply.bytes);
  }
}
