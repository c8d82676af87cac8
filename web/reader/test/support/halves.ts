// Both halves of a reader in this thread, so that a test can hold one up and see when the other sends.

import { join } from "node:path";
import type { TestContext } from "node:test";
import { openNetworkHalf } from "../../src/network/half.ts";
import { loadProfile } from "../../src/node/index.ts";
import { SecretHalf } from "../../src/secret.ts";
import type { Library } from "./library.ts";

export const QUIET_MS = 400;

/** `sentAt` gathers the moment of each request, and `quietsAt` those at which a quiet is about to begin or be renewed. */
export async function openHalves(library: Library, mock: TestContext["mock"]) {
  const quietsAt: number[] = [];
  // A real channel would keep this process running.
  Object.assign(globalThis, {
    BroadcastChannel: class {
      postMessage = () => void quietsAt.push(performance.now());
    },
  });
  const { config, session } = await loadProfile(join(library.home, "reader.toml"));
  const setup = { config, identity: session.identity, home: 0, quietMs: QUIET_MS };
  const secret = new SecretHalf();
  const half = await openNetworkHalf(setup, undefined, secret, () => {});

  const [send, sentAt] = [fetch, [] as number[]];
  mock.method(globalThis, "fetch", (url: string, init: RequestInit) => {
    sentAt.push(performance.now());
    return send(url, init);
  });
  return { secret, half, sentAt, quietsAt };
}
