/** What stands on the desk in place of a document. */

import type { ReaderError } from "@lanternfold/reader";
import { type Child, type Tone, announce, button, byId, icon, make, showView } from "./dom.ts";
import { isRefusal } from "./library.ts";
import { isPdf } from "./viewer/index.ts";

interface Notice {
  tone?: Tone;
  symbol?: string;
  title: string;
  detail: string;
  cause?: string;
  actions?: Child[];
}

export function notify({ tone, symbol = "alert", title, detail, cause, actions }: Notice) {
  const sheets = byId("sheets");
  // Focus on something that is about to go would be lost to the top of the page.
  if (sheets.contains(document.activeElement)) sheets.focus({ focusVisible: false } as FocusOptions);
  const parts = [icon(symbol), make("h3", {}, title), make("p", {}, detail), cause && make("small", {}, cause)];
  const buttons = actions && make("div", { class: "actions" }, ...actions);
  sheets.replaceChildren(make("div", { class: "notice", "data-tone": tone }, ...parts, buttons));
  announce(`${title}. ${detail}`);
}

export function cannotShow(bytes: Uint8Array): Notice {
  if (bytes.length === 0) {
    return { symbol: "search", title: "This document is empty", detail: "It arrived intact, and holds nothing." };
  }
  const why = isPdf(bytes)
    ? "This PDF is damaged, locked or too complex to draw."
    : "The reading room shows PDFs and plain text.";
  return {
    symbol: "save",
    title: "This document cannot be shown here",
    detail: `${why} It arrived intact, and you can save it.`,
  };
}

/** `hasStopped` is about `lanternfold open`, if that serves the page. */
export function failure(error: ReaderError, hasStopped: boolean, tryAgain: () => unknown): Notice {
  const retry = button("Try again", tryAgain, "primary");
  const [cause, actions] = [error.message, [retry, button("See the library’s status", () => showView("status"))]];
  if (hasStopped) {
    return {
      tone: "bad",
      title: "The reading room has stopped",
      detail: "Start Lanternfold again to go on reading.",
    };
  }
  if (error.kind === "throttled") {
    const detail = "You have opened many documents in a short time. Wait a moment.";
    return { tone: "warn", title: "The library asks you to slow down", detail, actions: [retry] };
  }
  if (isRefusal(error) && !navigator.onLine) {
    const detail =
      "Check its connection, unless the library runs on this device. The attempt revealed nothing about what you wanted.";
    return { tone: "warn", title: "This device is offline", detail, cause, actions };
  }
  if (isRefusal(error)) {
    const detail =
      "Too few servers answered, they are too busy, or your connection failed. The attempt revealed nothing about what you wanted.";
    return { tone: "warn", title: "The library cannot answer right now", detail, cause, actions };
  }
  if (error.kind === "verification") {
    // No button: whoever spoiled the answer could learn from a prompt second try that it mattered.
    const detail =
      "What came back does not match what the library signed, so none of it is shown. Tell whoever runs your library.";
    return { tone: "bad", title: "The answer failed verification", detail, cause };
  }
  if (error.kind === "loss") {
    const detail = "Read the notice at the top of the page, and accept it to go on.";
    return { tone: "bad", title: "The library has lost something that this computer has seen", detail };
  }
  if (error.kind === "sign-in-expired") {
    return {
      tone: "warn",
      symbol: "lock",
      title: "Your sign-in has ended",
      detail: "Sign in again to go on reading.",
      actions: [retry],
    };
  }
  if (error.kind === "not-authorised") {
    return {
      tone: "bad",
      symbol: "lock",
      title: "The library does not let you in",
      detail: "Ask whoever runs it for access.",
      cause,
    };
  }
  return { tone: "bad", title: "This document could not be opened", detail: cause, actions };
}

export const noMember = (collection: string): Notice => ({
  tone: "bad",
  symbol: "lock",
  title: `You are not a member of ${collection}`,
  detail: "Ask whoever runs the library for access to that collection.",
});

export const recovered = (tryAgain: () => unknown): Notice => ({
  symbol: "split",
  title: "This document was refused earlier",
  detail: "Enough servers are up now.",
  actions: [button("Try again", tryAgain, "primary")],
});
