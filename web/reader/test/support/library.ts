// A library of real processes, and readers of it whose calls pass through taps.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { Worker } from "node:worker_threads";
import { loadProfile, openReader, type Options, type Reader, type Role, type Thread } from "../../src/node/index.ts";
import { Tap } from "./tap.ts";

// Relative to build/, where the tests run.
const { claimPorts } = await import(new URL("../../../testing/browser/support/ports.js", import.meta.url).href);
const clock = await import(new URL("../../../testing/browser/support/clock.js", import.meta.url).href);

const PROGRAM = process.env.LANTERNFOLD!;

interface Process {
  role: "server" | "relay" | "librarian";
  index: number;
  pid: number;
  front?: string;
  data: string;
  command: string[];
}

export class Library {
  readonly dir = mkdtempSync(join(tmpdir(), "lanternfold-reader-"));
  readonly home = join(this.dir, "library");
  #options: string[] = [];
  #up?: ReturnType<typeof spawn>;
  #closing: (() => Promise<unknown>)[] = [];

  /** `options` are for `up`. It takes other ports if some are in use. */
  static async start(options: string[]): Promise<Library> {
    const library = new Library();
    for (let tries = 0; tries < 5; tries++) {
      library.#options = [...options, "--port", String(await claimPorts())];
      if (await library.resume()) return library;
    }
    throw new Error("the library did not start");
  }

  async resume(...more: string[]): Promise<boolean> {
    const up = spawn(PROGRAM, ["up", "--no-indexer", "--dir", this.home, ...this.#options, ...more], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    const stop = () => up.kill();
    process.on("exit", stop);
    up.on("exit", () => process.off("exit", stop));
    this.#up = up;
    const [said] = await Promise.race([once(up.stdout, "data"), once(up, "exit")]);
    return String(said).startsWith("ready");
  }

  async pause() {
    if (this.#up?.kill()) await once(this.#up, "exit");
  }

  /** Closes the readers and taps so far. */
  async closeReaders() {
    for (const close of this.#closing.splice(0).reverse()) await close();
  }

  async stop() {
    await this.closeReaders();
    await this.pause();
    rmSync(this.dir, { recursive: true });
  }

  nodes(role: Process["role"]): Process[] {
    return JSON.parse(readFileSync(join(this.home, "nodes.json"), "utf8")).filter((it: Process) => it.role === role);
  }

  /** Runs the Rust command as a writer, and resolves to what it printed. */
  async command(...args: string[]): Promise<Buffer> {
    const as = ["--profile", join(this.home, "writer.toml"), "--state", join(this.dir, "command")];
    return (await promisify(execFile)(PROGRAM, [...args, ...as], { encoding: "buffer", maxBuffer: 1 << 28 })).stdout;
  }

  /** Brings the index of the text up to date. */
  async index(...options: string[]) {
    const as = ["--profile", join(this.home, "admin.toml"), "--state", join(this.dir, "indexer")];
    await promisify(execFile)(PROGRAM, ["index", ...options, ...as]);
  }

  /** Uploads with the Rust command. */
  async put(name: string, bytes: Uint8Array) {
    writeFileSync(join(this.dir, name), bytes);
    await this.command("put", join(this.dir, name));
  }

  /** A reader that tries relay 0 first, with a tap before each relay and librarian. No reply seems late to a patient one. */
  async reader(
    role: Role = "reader",
    { isPatient = false, ...options }: Partial<Options & { isPatient: boolean }> = {},
  ) {
    const tapsOf = (role: Process["role"]) =>
      Promise.all(this.nodes(role).map(({ front }) => Tap.before(`http://${front}`)));
    const [relays, librarians] = await Promise.all([tapsOf("relay"), tapsOf("librarian")]);
    for (const librarian of librarians) librarian.relays = false;
    const detours = [...relays, ...librarians].map(({ front, url }) => [front, url]);
    const profile = await loadProfile(join(this.home, `${role}.toml`));
    const reader: Reader = await openReader({
      ...profile,
      home: 0,
      state: null,
      worker: () => detouredWorker(detours, isPatient),
      ...options,
    });
    this.#closing.push(...[...relays, ...librarians].map((tap) => () => tap.close()), () => reader.close());
    return { reader, relays, librarians };
  }
}

/** The real worker, whose requests for each front go to another address instead. The roster cannot be changed. */
function detouredWorker(detours: string[][], isPatient: boolean): Thread {
  const code = `
    const { workerData: { detours, worker } } = require("node:worker_threads");
    const direct = fetch;
    const detour = ({ origin, pathname, search }) => (new Map(detours).get(origin) ?? origin) + pathname + search;
    globalThis.fetch = (url, init) => direct(detour(new URL(url)), init);
    if (${isPatient}) (${clock.standStillDuringCalls})();
    import(worker);`;
  const worker = new URL("./node-worker.js", import.meta.url).href;
  return new Worker(code, { eval: true, workerData: { detours, worker } }) as unknown as Thread;
}
