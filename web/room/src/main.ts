/** Signs the person in, and starts the page's parts on the library. */

import { type Config, Session, loadConfig } from "@lanternfold/reader";
import { byId, input, onClick, setText, showView } from "./dom.ts";
import { startFinder } from "./finder.ts";
import { Library } from "./library.ts";
import { keepLink, takeLink } from "./links.ts";
import { Openings } from "./opening.ts";
import { startStatus } from "./status.ts";
import { loadViewer } from "./viewer/index.ts";
import { startWriter } from "./writer.ts";

const arrivedBy = takeLink();

try {
  if (!isSecureContext) throw new Error("The page must be served over HTTPS.");
  const config = await loadConfig("config.json");
  const session = await Session.resume(config).catch((refusal: Error) => refusal);
  if (session instanceof Session) await enter(config, session);
  else askToSignIn(config, session);
} catch (problem) {
  showGate("The reading room cannot start", "Tell whoever runs your library.", problem as Error);
}

async function enter(config: Config, session: Session) {
  const viewer = loadViewer();
  const library = await Library.open(config, session);
  const openings = new Openings(library, viewer);
  startFinder(library, openings);
  startStatus(library);
  startWriter(library, viewer);
  if (!config.via) startAccount(config, session, library);

  for (const name of ["read", "write", "status"] as const) {
    document.querySelector(`[data-view=${name}]`)!.addEventListener("click", () => showView(name));
  }
  addEventListener("keydown", (event) => {
    const isTyping = event.target instanceof HTMLInputElement || document.querySelector("dialog[open]");
    if (event.key !== "/" || isTyping || event.ctrlKey || event.metaKey) return;
    event.preventDefault();
    showView("read");
    input("query").select();
  });
  addEventListener("hashchange", () => {
    const link = takeLink();
    if (link) openings.follow(link);
    else if (location.hash.startsWith("#key=")) location.reload();
  });
  if (arrivedBy) openings.follow(arrivedBy);
}

function startAccount(config: Config, session: Session, library: Library) {
  const otherTabs = new BroadcastChannel(`lanternfold sign-out ${config.library}`);
  // Reloading ends the workers, and with them every copy of the key and of what was open.
  const signOut = () => session.signOut().finally(() => location.reload());
  otherTabs.onmessage = signOut;
  onClick("sign-out", () => (otherTabs.postMessage(null), signOut()));
  onClick("sign-in-again", () => (config.signIn ? signIn(config) : signOut()));
  setText("person", session.person ?? "");
  byId("account").hidden = false;
  const showExpiry = () => (byId("expired").hidden = !library.overview.hasExpired && !session.ended);
  session.addEventListener("change", showExpiry);
  library.watch(showExpiry);
}

function askToSignIn(config: Config, refusal?: Error) {
  if (!config.signIn) {
    const detail = "This library has no sign-in provider. Use the whole address that you were given.";
    return showGate("You are not signed in", detail, refusal);
  }
  const purpose = arrivedBy ? "open the document that your link leads to" : "search and read";
  showGate("No server learns what you read.", `Sign in with your work account to ${purpose}.`, refusal);
  offerSignIn(config);
}

function offerSignIn(config: Config) {
  byId("sign-in").hidden = false;
  byId("sign-in").focus();
  byId("sign-in").onclick = () => (arrivedBy && keepLink(arrivedBy), signIn(config));
}

function signIn(config: Config) {
  Session.signIn(config).catch((problem: Error) => {
    showGate("Signing in did not work", "Try again in a moment.", problem);
    offerSignIn(config);
  });
}

function showGate(title: string, detail: string, problem?: Error) {
  for (const id of ["views", "health", "read", "write", "status", "sign-in"]) byId(id).hidden = true;
  byId("gate").hidden = false;
  setText("gate-title", title);
  setText("gate-detail", detail);
  setText("gate-problem", problem?.message ?? "");
  // An address that differs only in its fragment does not load the page again.
  addEventListener("hashchange", () => location.reload());
}
