/** The library's health: a line in the masthead, a banner when it is degraded, and the status view. */

import type { LibraryStatus, NodeStatus } from "@lanternfold/reader";
import { type Tone, announce, byId, counted, make, number, onClick, setText } from "./dom.ts";
import type { Library } from "./library.ts";

const STATES: Record<NodeStatus["state"], [Tone, string]> = {
  ready: ["good", "Up"],
  starting: ["warn", "Starting"],
  "catching-up": ["warn", "Catching up"],
  blocked: ["bad", "Needs help"],
  "no-pages": ["warn", "Up, but not for pages"],
  lying: ["bad", "Answers wrongly"],
  down: ["bad", "Down"],
};

export function startStatus(library: Library) {
  let isChecking = false;
  let drawn: unknown[] = [];

  function update() {
    const { status, statusProblem, catalog, refreshProblem, wasRefused, command } = library.overview;
    for (const caveat of document.querySelectorAll<HTMLElement>(".for-tests")) caveat.hidden = !library.about.test;
    const objection = command?.objection ?? (refreshProblem?.kind === "verification" && refreshProblem.message);
    const unknown = (line: string, banner: string) => ((drawn = []), showUnknown(line, banner));
    if (command?.hasStopped)
      return unknown("Not running", "The reading room has stopped. Start Lanternfold again to go on.");
    if (objection)
      return unknown(
        "Failed verification",
        `The library’s catalog failed verification. Tell whoever runs it: ${objection}`,
      );
    if (!status && statusProblem && !navigator.onLine)
      return unknown("Offline", "This device is offline. Search by name still works.");
    if (!status)
      return statusProblem && unknown("Not connected", `The library did not say how it is: ${statusProblem.message}`);

    const { tone, title, detail } = verdict(status);
    const stale = catalog && refreshProblem && `The list of names may be out of date: ${refreshProblem.message}`;
    const minutes = Math.floor((Date.now() - status.asked) / 60_000);
    const age = minutes ? ` That was so ${counted(minutes, "minute")} ago: Status checks again.` : "";
    const banner = tone === "good" ? stale : byId("status").hidden ? `${title}. ${detail}${age}` : undefined;
    if (wasRefused && tone !== "bad") showHealth("warn", "The last opening was refused");
    else showHealth(tone, `${status.sharesUp} of ${status.shares} shares up`, banner);
    setText(
      "checked",
      isChecking ? "Checking…" : `Checked ${minutes ? counted(minutes, "minute") : "less than a minute"} ago`,
    );
    if (drawn[0] !== status || drawn[1] !== catalog) draw(status, library.isLarge ? undefined : catalog?.documents);
    drawn = [status, catalog];
  }

  /** Only ever because a person asked. */
  async function check() {
    if (isChecking) return;
    isChecking = true;
    update();
    await library.check();
    isChecking = false;
    update();
    if (library.overview.status) announce(verdict(library.overview.status).title);
  }

  onClick("check", check);
  addEventListener("viewchange", () => (byId("status").hidden ? update() : check()));
  setInterval(update, 20_000);
  library.watch(update);
}

function verdict({ shares, sharesUp: up, sharesNeeded: needed, nodes }: LibraryStatus) {
  const spare = up - needed;
  const down = `${shares - up} of ${shares} shares ${shares - up === 1 ? "is" : "are"} down`;
  if (spare < 0) {
    const until = `${-spare} more ${spare === -1 ? "returns" : "return"}`;
    const detail = `${down}, and ${needed} must answer. Search by name still works. Opening, searching the text and adding are refused until ${until}.`;
    return { tone: "bad" as Tone, title: "The library cannot answer", detail };
  }
  const isWritable = nodes.some(({ role, state }) => role === "librarian" && state !== "down");
  if (up < shares || !isWritable) {
    const margin = spare ? `It can lose ${spare} more.` : "If one more fails, opening will be refused.";
    const sentences = [up < shares && `${down}.`, "Documents still open, as privately as ever.", up < shares && margin];
    const detail = [...sentences, !isWritable && "Changes are refused for now."].filter(Boolean).join(" ");
    return { tone: "warn" as Tone, title: "The library is degraded", detail };
  }
  const detail = `Any ${needed} of its ${shares} shares are enough to open a document.`;
  return { tone: "good" as Tone, title: "The library is healthy", detail };
}

function showHealth(tone: Tone, line: string, banner?: string) {
  byId("health").dataset.tone = tone;
  byId("banner").dataset.tone = tone === "good" ? "warn" : tone;
  byId("banner").hidden = !banner;
  setText("health", line);
  setText("banner", banner ?? "");
}

function showUnknown(line: string, banner: string) {
  showHealth("bad", line, banner);
  setText("status-title", line);
  for (const id of ["status-lead", "checked", "figures", "shares", "services"]) setText(id, "");
}

function draw(status: LibraryStatus, documents?: number) {
  const { tone, title, detail } = verdict(status);
  setText("status-title", title);
  setText("status-lead", detail);
  const figure = (label: string, value: string, tone?: Tone) =>
    make("div", { "data-tone": tone }, make("dt", {}, label), make("dd", {}, value));
  byId("figures").replaceChildren(
    figure("Shares up", `${status.sharesUp} of ${status.shares}`),
    figure("More failures it can take", `${Math.max(0, status.sharesUp - status.sharesNeeded)}`, tone),
    figure("Documents", documents === undefined ? "Unknown" : number(documents)),
    figure("Newest snapshot", status.snapshot ? number(status.snapshot) : "Unknown"),
  );
  const serverOf = (share: number) => status.nodes.find((node) => node.share === share);
  byId("shares").replaceChildren(...Array.from({ length: status.shares }, (_, share) => tile(share, serverOf(share))));
  byId("services").replaceChildren(...status.nodes.filter(({ role }) => role !== "server").map(service));
}

function tile(share: number, server?: NodeStatus) {
  const [tone, label] = STATES[server?.state ?? "down"];
  const title = [server?.operator, server?.address, server?.trouble].filter(Boolean).join(", ");
  return make(
    "li",
    { "data-tone": tone, title },
    make("b", {}, make("span", { class: "unseen" }, "Share "), `${share} `),
    label,
  );
}

function service({ role, index, state, address }: NodeStatus) {
  const [tone, label] = STATES[state];
  const name = `${role === "relay" ? "Relay" : "Librarian"} ${index} `;
  return make("li", { title: address }, name, make("span", { "data-tone": tone }, label));
}
