/** Signs the person in, and starts the page's parts on the library. */

import { type Config, Session, loadConfig } from "@lanternfold/reader";
import { OLDEST_BROWSERS, isTooOld } from "./browsers.ts";
import { startCiting } from "./citing.ts";
import { startCollections } from "./collections.ts";
import { byId, input, onClick, setText, showView, sleep } from "./dom.ts";
import { noteEarlyEnter, startFinder } from "./finder.ts";
import { Library } from "./library.ts";
import { takeLink } from "./links.ts";
import { type Programs, loadPrograms, loadViewerFiles, showDelay, tryAFewTimes } from "./loading.ts";
import { startLoss } from "./loss.ts";
import { Openings } from "./opening.ts";
import { startStatus } from "./status.ts";
import { loadViewer } from "./viewer/index.ts";
import { finishChanges, startWriter, tellOfUnfinished } from "./writer/index.ts";

/** Signing out waits no longer than this for the browser to empty the clipboard. */
const CLIPBOARD_PATIENCE_MS = 10_000;

const arrivedBy = takeLink();
const earlyEnter = noteEarlyEnter();
const reload = () => location.reload();
let hasGivenUp = false;
let viewerFiles: Promise<ArrayBuffer> | undefined;
const fetchViewer = () => (viewerFiles ??= loadViewerFiles());

// A browser may keep a page that was left, with its sign-in and its open document, for whoever presses Back next.
addEventListener("pagehide", ({ persisted }) => persisted && (document.body.style.display = "none"));
addEventListener("pageshow", ({ persisted }) => persisted && reload());
// A tab that finishes changes after signing out still has the key. These come first, so that nothing new is begun with it.
for (const type of ["dragenter", "dragover", "drop", "hashchange", "popstate"]) {
  addEventListener(type, (event) => {
    if (byId("signing-out").hidden) return;
    event.preventDefault();
    event.stopImmediatePropagation();
  });
}

try {
  showDelay(undefined);
  if (!isSecureContext) throw new Error("The page must be served over HTTPS.");
  if (Session.handBack())
    showGate("You can close this window", "The reading room is in the window that you came from.");
  else if (await isTooOld())
    showGate("This browser is too old", `The reading room needs ${OLDEST_BROWSERS}, or later.`);
  else await start();
} catch (problem) {
  giveUp(problem as Error);
}

function giveUp(problem: Error) {
  hasGivenUp = true;
  showGate("The reading room cannot start", "Reload it. If that fails, tell whoever runs your library.", problem);
}

async function start() {
  tellOfUnfinished();
  // A credential is read by the module, which must be the one that is checked against its hash.
  const [programs, [config, session]] = await Promise.all([loadPrograms(), signIn()]);
  await enter(config, session, programs);
}

async function signIn(): Promise<[Config, Session]> {
  const config = await tryAFewTimes(() => loadConfig("config.json"));
  const session = await Session.resume(config).catch((refusal: Error) => refusal);
  if (session instanceof Session) return [config, session];
  // A tab may wait here until the host has another version of the page.
  if (config.signIn) void fetchViewer();
  return [config, await askToSignIn(config, session)];
}

async function enter(config: Config, session: Session, programs: Programs) {
  const library = new Library(config, session, programs);
  void library.searchFailed.then(() => giveUp(new Error("the worker that searches has failed")));
  // The viewer is 2 MB, so it leaves the line and the processor to the catalog first.
  const hasTried = new Promise<void>((done) =>
    library.watch(() => (library.overview.catalog ?? library.overview.refreshProblem) && done()),
  );
  const viewer = Promise.all([library.connected, hasTried]).then(fetchViewer).then(loadViewer);
  viewer.catch(giveUp);
  const openings = new Openings(library, viewer);
  startFinder(library, openings, earlyEnter());
  startCiting(library, openings, viewer);
  await library.connected;
  startStatus(library);
  startLoss(library);
  startCollections(library);
  if (!config.via) startAccount(config, session, library);
  startWriter(library, session, viewer, openings);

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
    if (link) openings.follow(link, true);
    else if (location.hash.startsWith("#key=")) location.reload();
  });
  if (arrivedBy) openings.follow(arrivedBy, true);
}

function startAccount(config: Config, session: Session, library: Library) {
  const otherTabs = new BroadcastChannel(`lanternfold sign-out ${config.library}`);
  /** A browser drops a write to the clipboard that a reload overtakes. */
  let emptying: Promise<void> | undefined;
  // Reloading ends the workers, and with them every copy of the key and of what was open.
  const signOut = () => {
    if (!byId("signing-out").hidden) return;
    // The provider may take seconds to answer, and the person has walked away by then.
    document.body.classList.add("signed-out");
    for (const dialog of document.querySelectorAll("dialog")) dialog.close();
    byId("signing-out").hidden = false;
    byId("close").click();
    void finishChanges()
      .then(() => session.signOut())
      .finally(() => emptying)
      .finally(reload);
  };
  // It comes before the writer's, which would let whoever sits down next cancel the reload.
  addEventListener("beforeunload", (event) => byId("signing-out").hidden || event.stopImmediatePropagation());
  otherTabs.onmessage = signOut;
  onClick("sign-out", () => {
    // It may hold a quotation or a link. A page cannot look, and may write only while it has the focus.
    emptying = Promise.race([navigator.clipboard.writeText("").catch(() => {}), sleep(CLIPBOARD_PATIENCE_MS)]);
    otherTabs.postMessage(null);
    signOut();
  });
  onClick("sign-in-again", signOut);
  setText("person", session.person ?? "Signed in");
  byId("account").hidden = false;
  const showExpiry = () => (byId("expired").hidden = !library.overview.hasExpired && !session.ended);
  session.addEventListener("change", showExpiry);
  library.watch(showExpiry);
}

/** Resolves once the person has signed in, after however many tries. */
function askToSignIn(config: Config, refusal?: Error): Promise<Session> {
  return new Promise((resolve) => {
    if (hasGivenUp) return;
    if (!config.signIn) {
      const detail = "This library has no sign-in provider. Use the whole address that you were given.";
      return showGate("You are not signed in", detail, refusal);
    }
    const purpose = arrivedBy ? "open the document that your link leads to" : "search and read";
    showGate("No server learns what you read.", `Sign in with your work account to ${purpose}.`, refusal);
    const letIn = (session: Session) => {
      if (!hasGivenUp) hideGate();
      resolve(session);
    };
    const showProblem = (problem: Error) => setText("gate-problem", problem.message);
    byId("sign-in").onclick = () => Session.signIn(config).then(letIn, showProblem);
    byId("sign-in").hidden = false;
    byId("sign-in").focus();
  });
}

function hideGate() {
  removeEventListener("hashchange", reload);
  byId("gate").hidden = true;
  for (const id of ["views", "health"]) byId(id).hidden = false;
  showView("read");
  input("query").focus();
}

function showGate(title: string, detail: string, problem?: Error) {
  for (const id of ["views", "health", "read", "write", "status", "sign-in"]) byId(id).hidden = true;
  byId("gate").hidden = false;
  setText("gate-title", title);
  setText("gate-detail", detail);
  setText("gate-problem", problem?.message ?? "");
  // An address that differs only in its fragment does not load the page again.
  addEventListener("hashchange", reload);
}
