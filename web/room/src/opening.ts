/**
 * The open document. An opening is one retrieval, and showing, printing and saving use the bytes that it brought.
 * Nothing here asks the library anything else, least of all after a failure: only a person may try again.
 */

import { ReaderError, type Slots } from "@lanternfold/reader";
import {
  type Child,
  type Tone,
  announce,
  button,
  byId,
  confirm,
  icon,
  make,
  number,
  onClick,
  setText,
  showView,
  size,
  sleep,
} from "./dom.ts";
import { type Library, isRefusal } from "./library.ts";
import type { Link } from "./links.ts";
import { describe } from "./names.ts";
import type { Hit } from "./search/index.ts";
import { Toolbar } from "./toolbar.ts";
import { type Viewer, isPdf } from "./viewer/index.ts";

/** The same for every long document, or the number would tell of its length. */
const LONG_SLOTS = 16;
/** A link's retrieval leaves this long after its name is looked up, so that the lookup's own time does not show. */
const LINK_DELAY_MS = 150;
const WHAT_THE_ORIGINAL_SHOWS =
  "The library’s servers will be able to tell that you asked for a long document, though not which one. " +
  "Long documents are a small part of most libraries, so that narrows down what you may be reading.";

/** What is known of a document before it is retrieved. */
type Choice = Pick<Hit, "name"> & Partial<Hit>;

interface Opening {
  choice: Choice;
  slots: Slots;
  page: number;
  /** Aborts when another document takes its place. */
  ended: AbortController;
}

interface Notice {
  tone?: Tone;
  symbol?: string;
  title: string;
  detail: string;
  cause?: string;
  actions?: Child[];
}

export class Openings {
  onChange = () => {};
  #library: Library;
  #viewer: Promise<Viewer>;
  #toolbar = new Toolbar();
  #current?: Opening;

  constructor(library: Library, viewer: Promise<Viewer>) {
    this.#library = library;
    this.#viewer = viewer;
    onClick("close", () => {
      this.#begin(undefined);
      // On a phone, focusing the search would cover the results with the keyboard.
      byId(matchMedia("(pointer: coarse)").matches ? "listed" : "query").focus();
    });
    onClick("original", async () => {
      const opening = this.#current!;
      const agrees = await confirm("Get the original PDF?", WHAT_THE_ORIGINAL_SHOWS, "Get the original", "primary");
      if (agrees && opening === this.#current) this.open(opening.choice, LONG_SLOTS, this.#toolbar.page);
    });
  }

  get name() {
    return this.#current?.choice.name;
  }

  /** A long PDF opens as its text, which is a retrieval like any other, until a person asks for more `slots`. */
  async open(choice: Choice, slots: Slots = 1, page = 1) {
    const opening = this.#begin({ choice, slots, page, ended: new AbortController() })!;
    const { signal } = opening.ended;
    this.#showWaiting();
    // Whatever the document is, so that nothing has to be loaded because of what it turns out to be.
    const viewer = await this.#viewer;
    if (signal.aborted) return;
    const retrieved = await this.#library.retrieve(choice.name, slots, slots === 1 && Boolean(choice.text));
    if (signal.aborted) return;
    // Only now. Some titles take 20 ms longer than others to lay out, which would show in when the retrieval left.
    showCaption(choice);
    if (retrieved instanceof ReaderError) return notify(this.#failure(retrieved, opening));
    if (retrieved.outcome === "missing") {
      const detail = "It has been deleted, or never was there. To the servers this looked like any other retrieval.";
      return notify({ symbol: "search", title: "This document is not in the library", detail });
    }
    if (retrieved.outcome === "long") {
      const detail = `It has no text of its own to read instead. You can get the whole of it. ${WHAT_THE_ORIGINAL_SHOWS}`;
      const whole = button("Get the whole document", () => this.open(choice, LONG_SLOTS, page), "primary");
      return notify({ symbol: "split", title: "This is a long document", detail, actions: [whole] });
    }

    const { bytes, snapshot, isText } = retrieved;
    const name = isText ? choice.text! : choice.name;
    performance.mark("verified");
    const { title, facts } = describe(choice.name, choice.details);
    showFacts([...facts, name, size(bytes.length)]);
    setText("verified", `Verified at snapshot ${number(snapshot)}.`);
    byId("seal").hidden = false;
    byId("as-text").hidden = name === choice.name;
    byId("seal-long").hidden = slots === 1;
    this.#toolbar.hold({ linked: choice.name, name, bytes });
    const onTrouble = () => {
      if (signal.aborted) return;
      this.#toolbar.attach(undefined);
      notify(cannotShow(bytes));
    };
    const shown = await viewer.show(bytes, { desk: byId("sheets"), signal, onTrouble, ...this.#toolbar.listeners });
    if (signal.aborted) return;
    if (!shown) return onTrouble();
    this.#toolbar.attach(shown, page);
    const doubt = choice.unconfirmed ? " The citation that you typed is not confirmed." : "";
    announce(`${title} is open, verified at snapshot ${snapshot}.${doubt}`);
  }

  /** Waits for the catalog, which knows the title and whether the document is long. */
  async follow({ name, page }: Link) {
    showView("read");
    const opening = this.#begin({ choice: { name }, slots: 1, page, ended: new AbortController() });
    this.#showWaiting();
    await Promise.all([this.#viewer, this.#library.refresh()]);
    const [listed] = await Promise.all([this.#library.lookUp(name), sleep(LINK_DELAY_MS)]);
    if (opening === this.#current) this.open(listed ?? { name }, 1, page);
  }

  #begin(opening: Opening | undefined) {
    this.#current?.ended.abort();
    this.#current = opening;
    setText("title", opening ? "Opening…" : "");
    showFacts([]);
    byId("sheets").replaceChildren();
    byId("read").classList.toggle("reading", Boolean(opening));
    byId("welcome").hidden = Boolean(opening);
    byId("heading").hidden = byId("desk").hidden = !opening;
    byId("seal").hidden = byId("as-text").hidden = true;
    byId("unconfirmed").hidden = !opening?.choice.unconfirmed;
    this.#toolbar.hold(undefined);
    this.onChange();
    return opening;
  }

  #showWaiting() {
    const detail = "Every server is working through its share. None of them knows what for.";
    notify({
      symbol: "split",
      title: "Retrieving privately",
      detail,
      actions: [make("progress", { "aria-label": "Retrieving" })],
    });
  }

  #failure(error: ReaderError, { choice, slots, page }: Opening): Notice {
    const retry = button("Try again", () => this.open(choice, slots, page), "primary");
    const [cause, actions] = [error.message, [retry, button("See the library’s status", () => showView("status"))]];
    if (this.#library.overview.command?.hasStopped) {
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
    if (isRefusal(error)) {
      const detail =
        "Too few servers answered, or they are too busy. The attempt revealed nothing about what you wanted.";
      return { tone: "warn", title: "The library cannot answer right now", detail, cause, actions };
    }
    if (error.kind === "verification") {
      // No button: whoever spoiled the answer could learn from a prompt second try that it mattered.
      const detail =
        "What came back does not match what the library signed, so none of it is shown. Tell whoever runs your library.";
      return { tone: "bad", title: "The answer failed verification", detail, cause };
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
}

function showCaption({ name, details }: Choice) {
  const { title, facts } = describe(name, details);
  setText("title", title);
  showFacts([...facts, name]);
}

function showFacts(facts: string[]) {
  setText("details", (byId("details").title = facts.join(" · ")));
}

function notify({ tone, symbol = "alert", title, detail, cause, actions }: Notice) {
  const sheets = byId("sheets");
  // Focus on something that is about to go, or that a phone has hidden, would be lost to the top of the page.
  const focused = document.activeElement as HTMLElement;
  if (!focused.offsetParent || sheets.contains(focused)) sheets.focus({ focusVisible: false } as FocusOptions);
  const parts = [icon(symbol), make("h3", {}, title), make("p", {}, detail), cause && make("small", {}, cause)];
  const buttons = actions && make("div", { class: "actions" }, ...actions);
  sheets.replaceChildren(make("div", { class: "notice", "data-tone": tone }, ...parts, buttons));
  announce(`${title}. ${detail}`);
}

function cannotShow(bytes: Uint8Array): Notice {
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
