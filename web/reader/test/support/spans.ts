// Which stripes a reader's queries cover in a large library, as its relay sees it.

import type { Library } from "./library.ts";

export const [LOOK_UP, RESULTS, READ] = [{ Directory: "Document" }, { Directory: "Results" }, "Documents"];

export async function watchedReader(library: Library) {
  const { reader, relays } = await library.reader("reader", { isPatient: true });
  /** Of the retrievals since the last call. */
  const spans = () => relays[0].seen.splice(0).flatMap((it) => (it.kind === "Retrieve" ? [it.asked.span] : []));
  return { reader, relay: relays[0], spans };
}
