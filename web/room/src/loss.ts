/** Telling the person that the tenant has declared lost something that this computer has seen, and going on. */

import { ReaderError } from "@lanternfold/reader";
import { byId, onClick, setText } from "./dom.ts";
import type { Library } from "./library.ts";

export function startLoss(library: Library) {
  library.watch(() => {
    const { loss } = library.overview;
    byId("loss").hidden = !loss;
    setText("loss-said", loss ? `Nothing can be opened, because ${loss}. Keep any copies that you have.` : "");
  });

  onClick("accept-loss", async () => {
    const outcome = await library.acceptLoss();
    // The list of names, and whatever is open, may be of what was lost.
    if (outcome instanceof ReaderError) setText("loss-failure", `That failed: ${outcome.message}`);
    else location.reload();
  });
}
