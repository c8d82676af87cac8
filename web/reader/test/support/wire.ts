// Messages as JSON and back. The Rust types do the work, so their fields have Rust's names, and bytes are lists of numbers.

import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";

const PROGRAM = join(dirname(process.env.LANTERNFOLD!), "lanternfold-trial");

const turn = (input: Uint8Array | string, ...args: string[]) =>
  execFileSync(PROGRAM, ["message", ...args], { input, maxBuffer: 1 << 28 });

/** `kind` is `Request`, `Refusal`, `Roster`, or the name of a request for its reply. */
export const decode = (kind: string, bytes: Uint8Array): any => JSON.parse(String(turn(bytes, kind)));

export const encode = (kind: string, value: unknown): Buffer => turn(JSON.stringify(value), kind, "--encode");

export const rosterIn = (config: { roster: string }) => decode("Roster", Buffer.from(config.roster, "base64"));

/** The roster as the root key of the test library in `home` signs it. */
export function signRoster(home: string, roster: object): Buffer {
  const [, key] = /signing = "(\w+)"/.exec(readFileSync(join(home, "tenant.toml"), "utf8"))!;
  // The JSON leaves an empty annex out, but is not read back without one.
  const ancestors = { versions: { start: 0, end: 0 }, followed: [], overruled: [] };
  const [mark, empty] = [1, { ancestors, dismissed: {}, untold: [] }];
  return turn(JSON.stringify({ annex: [mark, empty], ...roster }), "Roster", "--key", key);
}

export const hex = (bytes: Uint8Array | number[]) => Buffer.from(bytes).toString("hex");
