// The library's health: a line in the masthead, a banner when it is degraded, and the status view.

import * as api from "./api.js";
import { announce, byId, counted, make, number, setText } from "./dom.js";

const STATES = {
  ready: ["good", "Up"],
  starting: ["warn", "Starting"],
  "catching-up": ["warn", "Catching up"],
  blocked: ["bad", "Needs help"],
  lying: ["bad", "Answers wrongly"],
  down: ["bad", "Down"],
};
const look = (state) => STATES[state] ?? ["warn", state];
let drawn;
let checking = false;
let doubtful = false;
let lastAge = 0;

/** A refusal casts doubt on an older status. It only changes what is shown: no opening may cause a check. */
export function noteOpening(refused) {
  doubtful = refused;
}

function verdict({ shares, shares_up: up, shares_needed: needed, spare_failures: spareForWrites, nodes }) {
  const spare = up - needed;
  const down = `${shares - up} of ${shares} shares ${shares - up === 1 ? "is" : "are"} down`;
  if (spare < 0) {
    const detail = `${down}, and ${needed} must answer. Search still works; opening and adding are refused until ${-spare} more ${spare === -1 ? "returns" : "return"}.`;
    return { tone: "bad", title: "The library cannot answer", detail };
  }
  const writable = spareForWrites >= 0 && nodes.some(({ role, state }) => role === "librarian" && state !== "down");
  if (up < shares || !writable) {
    const margin = spare ? `It can lose ${spare} more.` : "If one more fails, opening will be refused.";
    const sentences = [up < shares && `${down}.`, "Documents still open, as privately as ever.", up < shares && margin];
    const detail = [...sentences, !writable && "Changes are refused for now."].filter(Boolean).join(" ");
    return { tone: "warn", title: "The library is degraded", detail };
  }
  return { tone: "good", title: "The library is healthy", detail: `Any ${needed} of its ${shares} shares are enough to open a document.` };
}

function showHealth(tone, line, banner) {
  byId("health").dataset.tone = byId("banner").dataset.tone = tone;
  byId("banner").hidden = !banner || (!byId("status").hidden && Boolean(drawn));
  setText("health", line);
  setText("banner", banner || "");
}

function showUnknown(line, banner) {
  drawn = null;
  showHealth("bad", line, banner);
  setText("status-title", line);
  for (const id of ["status-lead", "checked", "figures", "shares", "services"]) setText(id, "");
}

export const showClosed = () => showUnknown("Not running", "The reading room has stopped. Start Lanternfold again to go on.");

export function update({ status, status_age_seconds: age, catalog, refresh_problem, test }) {
  for (const caveat of document.querySelectorAll(".for-tests")) caveat.hidden = !test;
  if (!status) {
    if (refresh_problem) showUnknown("Not connected", `The library did not say how it is: ${refresh_problem.message}`);
    return;
  }
  const { tone, title, detail } = verdict(status);
  const stale = catalog && refresh_problem && `The list of names may be out of date: ${refresh_problem.message}`;
  if (age < lastAge) doubtful = false;
  lastAge = age;
  if (doubtful && tone !== "bad") showHealth("warn", "The last opening was refused");
  else showHealth(tone, `${status.shares_up} of ${status.shares} shares up`, tone === "good" ? stale : `${title}. ${detail}`);
  if (!checking) setText("checked", age < 60 ? "Checked less than a minute ago" : `Checked ${counted(Math.floor(age / 60), "minute")} ago`);

  const state = JSON.stringify([status, catalog]);
  if (state === drawn) return;
  drawn = state;
  setText("status-title", title);
  setText("status-lead", detail);
  const figure = (label, value, tone) => make("div", { "data-tone": tone }, make("dt", {}, label), make("dd", {}, value));
  byId("figures").replaceChildren(
    figure("Shares up", `${status.shares_up} of ${status.shares}`),
    figure("More failures it can take", `${Math.max(0, status.shares_up - status.shares_needed)}`, tone),
    figure("Documents", catalog ? number(catalog.documents) : "Unknown"),
    figure("Newest snapshot", status.snapshot ? number(status.snapshot) : "Unknown"),
  );
  const tiles = Array.from({ length: status.shares }, (_, share) => tile(share, status.nodes.filter((node) => node.share === share)));
  byId("shares").replaceChildren(...tiles);
  byId("services").replaceChildren(...status.nodes.filter(({ role }) => role !== "server").map(service));
}

/** A share has one server in each cell. */
function tile(share, servers) {
  const up = servers.filter(({ state }) => state === "ready").length;
  const mixed = servers.some(({ state }) => state !== servers[0].state);
  const [tone, label] = mixed ? ["warn", `${up} of ${servers.length} up`] : look(servers[0].state);
  const title = servers.map(({ operator, address, trouble }) => [operator, address, trouble].filter(Boolean).join(", ")).join("\n");
  return make("li", { "data-tone": tone, title }, make("b", {}, make("span", { class: "unseen" }, "Share "), `${share} `), label);
}

function service({ role, index, state, address }) {
  const [tone, label] = look(state);
  return make("li", { title: address }, `${role === "relay" ? "Relay" : "Librarian"} ${index} `, make("span", { "data-tone": tone }, label));
}

/** Only ever because a person asked. The room keeps what it learns, and the next overview brings it here. */
async function check() {
  if (checking) return;
  checking = true;
  setText("checked", "Checking…");
  const [status] = await Promise.allSettled([api.status(), api.refresh()]);
  checking = doubtful = false;
  if (status.value) announce(verdict(status.value).title);
}

byId("check").addEventListener("click", check);
byId("status").addEventListener("shown", check);
