/** What a worker does with the one message that it is sent: it becomes one of the two halves. */

import type { Handover } from "./handover.ts";
import { NetworkHalf, type Setup } from "./network/half.ts";
import type { Store } from "./network/store.ts";
import { SecretHalf } from "./secret/half.ts";
import { connect, serve } from "./threads.ts";

/** `caller` leads to the reader's own thread, and `other` to the other half. */
export type Start = { caller: MessagePort; other: MessagePort; zstd?: ArrayBuffer } & (
  { half: "secret" } | { half: "network"; setup: Setup; news: MessagePort }
);

export function becomeHalf(start: Start, zstdLoaded: Promise<void>, openStore: (setup: Setup) => Promise<Store>) {
  if (start.half === "secret") {
    const half = zstdLoaded.then(() => new SecretHalf());
    serve(start.caller, half);
    serve(start.other, half);
  } else {
    const { setup, news, other } = start;
    const half = Promise.all([openStore(setup), zstdLoaded]).then(([store]) =>
      NetworkHalf.open(setup, store, connect<Handover>(other), (item) => news.postMessage(item)),
    );
    serve(start.caller, half);
  }
}
