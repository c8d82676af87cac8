// Starts the page and keeps it in step with what the room knows.

import * as api from "./api.js";
import { byId, showView } from "./dom.js";
import * as search from "./search.js";
import * as status from "./status.js";
import * as writer from "./writer.js";

const OVERVIEW_PERIOD_MS = 500;

for (const tab of document.querySelectorAll("[data-view]")) tab.addEventListener("click", () => showView(tab.dataset.view));

addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.target.matches("input") || event.ctrlKey || event.metaKey || byId("confirm").open) return;
  event.preventDefault();
  showView("read");
  byId("query").select();
});

// The overview is local: asking for it sends nothing to the library.
for (;;) {
  const overview = await api.overview().catch(status.showClosed);
  if (overview) for (const part of [search, status, writer]) part.update(overview);
  await new Promise((wake) => setTimeout(wake, OVERVIEW_PERIOD_MS));
}
