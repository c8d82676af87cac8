/** What a worker does with the one message that it is sent: it becomes one of the two halves. */

import { useModule } from "./module.ts";
import { type News, openNetworkHalf, type Setup } from "./network/half.ts";
import { type Cipher, type Handover, SecretHalf } from "./secret.ts";
import type { Store } from "./store.ts";
import { connect, serve } from "./threads.ts";

/** `caller` leads to the reader's own thread, and `other` to the other half. */
export type Start = { caller: MessagePort; other: MessagePort; module: WebAssembly.Module } & (
  { half: "secret" } | { half: "network"; setup: Setup }
);

export function becomeHalf(
  start: Start,
  openStore: (state: string, library: string) => Store,
  cipherOfRanges?: Cipher,
) {
  const { caller, other, module } = start;
  const loaded = Promise.resolve(module).then(useModule);
  if (start.half === "secret") {
    const half = loaded.then(() => new SecretHalf(cipherOfRanges));
    serve(caller, half);
    serve(other, half);
  } else {
    const { state, config } = start.setup;
    const store = state === undefined ? undefined : openStore(state, config.library);
    const tell = (news: News) => caller.postMessage({ news });
    serve(
      caller,
      loaded.then(() => openNetworkHalf(start.setup, store, connect<Handover>(other), tell)),
    );
  }
}
