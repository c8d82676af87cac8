// A library of real processes, and reading rooms in front of it.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { PATIENCE_MS } from "./clock.js";
import { claimPorts } from "./ports.js";

export const run = promisify(execFile);
const PROGRAM = process.env.LANTERNFOLD;

/** Resolves to the process and the first of its lines that matches, or to null if it ends first. */
async function start(args, pattern, env = {}) {
  const child = spawn(PROGRAM, args, { stdio: ["ignore", "pipe", "inherit"], env: { ...process.env, ...env } });
  process.on("exit", () => child.kill());
  for await (const line of createInterface(child.stdout)) {
    if (!pattern.test(line)) continue;
    child.stdout.resume();
    return { child, line };
  }
  return null;
}

async function stop(child) {
  if (child.kill()) await once(child, "exit");
}

export class Library {
  dir = mkdtempSync(join(tmpdir(), "lanternfold-room-"));
  #children = [];
  #running;

  /** Starts one that holds `documents`, a map from name to bytes. `options` are for `up`. */
  static async holding(documents, options = []) {
    const library = new Library();
    await library.#up(options);
    const folder = join(library.dir, "documents");
    mkdirSync(folder);
    for (const [name, bytes] of Object.entries(documents)) writeFileSync(join(folder, name), bytes);
    if (Object.keys(documents).length > 0) await library.command("put", folder);
    return library;
  }

  /** Tries other ports if some are taken. */
  async #up(options) {
    for (let attempt = 0; attempt < 3; attempt += 1) {
      this.home = join(this.dir, `library-${attempt}`);
      const port = await claimPorts();
      const up = await start(["up", "--no-indexer", "--dir", this.home, "--port", port, ...options], /^ready/);
      if (up) return (this.#running = up.child);
    }
    throw new Error("the library did not start");
  }

  /** Stops every node, does something to the library's folder, and starts them again. `options` are for `up`. */
  async restart(meanwhile, options = []) {
    await stop(this.#running);
    await meanwhile(this.home);
    this.#running = (await start(["up", "--no-indexer", "--dir", this.home, ...options], /^ready/)).child;
  }

  /** The address of the page that `up` serves: one that signs in a test reader or writer, or without a role nobody. */
  page(role) {
    const address = readFileSync(join(this.home, role === "writer" ? "writer-page.url" : "page.url"), "utf8").trim();
    return role ? address : address.split("#")[0];
  }

  #as(role, state) {
    return ["--profile", join(this.home, `${role}.toml`), "--state", join(this.dir, state)];
  }

  /** Runs the command line as a writer, and resolves to the bytes it printed. */
  async command(...args) {
    return (await run(PROGRAM, [...args, ...this.#as("writer", "command-line")], { encoding: "buffer", maxBuffer: 1 << 26 })).stdout;
  }

  /** Brings the index of the text up to date. */
  async index() {
    await run(PROGRAM, ["index", ...this.#as("admin", "indexer")]);
  }

  async put(name, contents) {
    writeFileSync(join(this.dir, name), contents);
    await this.command("put", join(this.dir, name));
  }

  /** How many retrievals the relays have been asked for. A status that a relay was too late for has 0 for its count. */
  async retrievals() {
    for (const end = Date.now() + PATIENCE_MS; Date.now() < end; await sleep(100)) {
      // It fails if it takes late nodes for an outage.
      const status = `${await this.command("status", "--json").catch(({ stdout }) => stdout)}`;
      const relays = JSON.parse(status || "{}").nodes?.filter(({ role }) => role === "relay");
      if (relays?.every(({ state }) => state !== "down")) return relays.reduce((sum, { retrievals }) => sum + retrievals, 0);
    }
    throw new Error("the relays never all gave their counts");
  }

  /** Sends a signal to the nodes that `chosen` picks from nodes.json. */
  signal(signal, chosen) {
    for (const { pid } of JSON.parse(readFileSync(join(this.home, "nodes.json"))).filter(chosen)) process.kill(pid, signal);
  }

  /** Resolves once their sockets have closed. On a busy machine that can be well after the signal. */
  async kill(chosen) {
    const nodes = JSON.parse(readFileSync(join(this.home, "nodes.json"))).filter(chosen);
    this.signal("SIGKILL", chosen);
    const hasEnded = async ({ pid }) => {
      const status = await readFile(`/proc/${pid}/status`, "utf8").catch(() => undefined);
      return !status || (/^State:\s+Z/m.test(status) && /^Threads:\s+1$/m.test(status));
    };
    for (const node of nodes) while (!(await hasEnded(node))) await sleep(10);
  }

  /** `lanternfold open`, with no catalog yet. Its timer is too slow to fire, so any traffic is the test's doing. */
  async room(role, { args = ["--no-browser"], refreshSeconds = 3600, env, state = `room-${this.#children.length}` } = {}) {
    const options = [...args, "--refresh-seconds", refreshSeconds, ...this.#as(role, state)];
    const { child, line: address } = await start(["open", ...options], /^/, env);
    this.#children.unshift(child);
    return { address, stop: () => stop(child), traffic: () => traffic(child.pid, new URL(address).port) };
  }

  async stop() {
    for (const child of [...this.#children, this.#running]) await stop(child);
    rmSync(this.dir, { recursive: true, force: true });
  }
}

/** The bytes that a process has sent on each of its connections, as the kernel counts them, leaving out one port's. */
async function traffic(pid, port) {
  const { stdout } = await run("ss", ["-HtinpO", `not sport = :${port}`], { maxBuffer: 1 << 30 });
  const own = stdout.split("\n").filter((line) => line.includes(`pid=${pid},`));
  return Object.fromEntries(own.map((line) => [line.split(/\s+/).slice(3, 5).join(" "), line.match(/bytes_sent:(\d+)/)?.[1]]));
}
