/** What can be done with the open document: going to a page, zooming, finding, quoting, linking, printing and saving. */

import type { Details } from "@lanternfold/reader";
import { announce, byId, input, make, number, onClick, setText } from "./dom.ts";
import { linkTo } from "./links.ts";
import { fileName } from "./names.ts";
import { bareCitation, quotation } from "./quoting.ts";
import type { Sought } from "./viewer/finding.ts";
import type { Shown } from "./viewer/index.ts";
import { ABOVE_A_PAGE_PX, type Form, type Listeners, pageAt } from "./viewer/layout.ts";

const ZOOMS = [0.6, 0.8, 1, 1.25, 1.5, 2, 3];
const COPIED_MS = 4000;

/** A verified document. For the text of a long PDF, `linked` is the PDF. */
interface Held {
  name: string;
  linked: string;
  collection: string | null;
  details?: Details;
  bytes: Uint8Array<ArrayBuffer>;
  /** Shows it again in another form. */
  onForm(form: Form): void;
  onSave(): void;
}

/** The page at the top of the desk, and the part of it that has been scrolled past. It holds in either form and at any width. */
export interface Position {
  page: number;
  part: number;
  /** The part of the desk's contents that has been scrolled past sideways. */
  across?: number;
}

export class Toolbar {
  page = 1;
  #held?: Held;
  #shown?: Shown;
  /** Whether the desk is at the place where reading was to begin, so that any move is the person's. */
  #hasArrived = false;
  #sought?: Sought;
  /** The words of the search that led here. While the box has them, they are meant as that search meant them. */
  #searched?: string;
  #onSeek: (sought: Sought | undefined) => void;
  #zoom = 1;
  #toastTimer?: ReturnType<typeof setTimeout>;
  #printing?: AbortController;
  /** Whether `#paper` holds every page. */
  #isOnPaper = false;

  readonly listeners: Listeners = {
    onPage: (page) => {
      this.page = page;
      input("page").value = `${page}`;
    },
    onMatches: (current, total, areSimilar) => {
      if (this.#sought && total > 0) this.#sought.current = current - 1;
      const count = total === 0 ? "Not found" : `${number(current)} of ${number(total)}${areSimilar ? " similar" : ""}`;
      setText("find-count", input("find-query").value.trim() ? count : "");
    },
  };

  constructor(onMove: (position: Position) => void, onSeek: (sought: Sought | undefined) => void) {
    this.#onSeek = onSeek;
    const [page, query] = [input("page"), input("find-query")];
    page.addEventListener("focus", () => page.select());
    page.addEventListener("change", () => this.#goTo({ page: Number(page.value), part: 0 }));
    onClick("smaller", () => this.#stepZoom(-1));
    onClick("larger", () => this.#stepZoom(1));
    onClick("find", () => this.#showFinding(Boolean(byId("finding").hidden)));
    onClick("find-close", () => (this.#showFinding(false), byId("sheets").focus()));
    onClick("find-next", () => this.#find(1));
    onClick("find-previous", () => this.#find(-1));
    query.addEventListener("input", () => this.#find(0));
    query.addEventListener("keydown", ({ key, shiftKey }) => {
      if (key === "Enter") this.#find(shiftKey ? -1 : 1);
      if (key === "Escape") byId("find-close").click();
    });
    byId("sheets").addEventListener(
      "scroll",
      () => this.#hasArrived && !byId("read").hidden && onMove(this.#position()),
    );
    onClick("form", () => this.#held!.onForm(this.#shown!.layout.form === "original" ? "reflowed" : "original"));
    // Pressing a button would otherwise end the selection that is to be quoted.
    byId("quote").addEventListener("mousedown", (event) => event.preventDefault());
    onClick("quote", () => this.#quote());
    onClick("link", () => {
      const link = linkTo({ name: this.#held!.linked, collection: this.#held!.collection, page: this.page });
      this.#copy(link, "Link copied. Anyone who sees it can tell which document it is.");
    });
    onClick("save", () => this.#save());
    onClick("print", () => this.#print());
    onClick("preparing-cancel", () => this.#printing?.abort());
    byId("preparing").addEventListener("cancel", () => this.#printing?.abort());
    addEventListener("beforeprint", () => {
      if (this.#isOnPaper) return;
      const advice = "To print a document, open it and choose Print in the reading room.";
      byId("paper").replaceChildren(...(this.#shown?.layout.paperNow?.() ?? [make("p", {}, advice)]));
    });
    // The browser's own finding and printing see only the pages that are on the screen.
    addEventListener("keydown", (event) => {
      const isOurs = (event.ctrlKey || event.metaKey) && !event.altKey && this.#shown && !byId("read").hidden;
      if (!isOurs || !["f", "p"].includes(event.key)) return;
      event.preventDefault();
      if (event.key === "f") this.#showFinding(true);
      else this.#print();
    });
  }

  /** Offers what needs only the bytes. */
  hold(held: Held | undefined) {
    this.#held = held;
    byId("toolbar").hidden = !held;
    // What is saved or printed is then not the PDF.
    const isText = held?.name !== held?.linked;
    setText("save-label", isText ? "Save text" : "Save");
    setText("print-label", isText ? "Print text" : "Print");
    this.attach(undefined);
  }

  /** Offers the rest, marks what is sought, and goes to a position or else to that. */
  async attach(shown: Shown | undefined, position?: Position, sought?: Sought) {
    this.#printing?.abort();
    this.#clearPaper();
    [this.#shown, this.#hasArrived, this.#sought] = [shown, false, undefined];
    this.#searched = sought?.isOfSearch ? sought.query : undefined;
    this.#showFinding(false);
    input("find-query").value = "";
    for (const id of ["viewing", "quote", "print"]) byId(id).hidden = !shown;
    this.listeners.onPage(1);
    if (!shown) return;
    const { sheets, form } = shown.layout;
    setText("pages", `of ${number(sheets.length)}`);
    setText("form-label", form === "original" ? "Reflow text" : "Original layout");
    byId("form").title = form === "original" ? "Show the text to fit the screen" : "Show the original layout";
    shown.layout.zoom(this.#zoom);
    if (position) await this.#goTo(position);
    if (shown !== this.#shown) return;
    if (sought) {
      input("find-query").value = sought.query;
      this.#showFinding(true);
      // On a phone the keyboard would cover them.
      byId("sheets").focus({ focusVisible: false } as FocusOptions);
    }
    [this.#hasArrived, this.#sought] = [true, sought];
    if (sought) await shown.finding.start(sought, Boolean(position));
  }

  #position(): Position {
    const [{ sheets }, { scrollTop, scrollLeft, scrollWidth }] = [this.#shown!.layout, byId("sheets")];
    const at = pageAt(sheets, scrollTop + ABOVE_A_PAGE_PX);
    const part = Math.max(0, (scrollTop - sheets[at].offsetTop) / (sheets[at].offsetHeight || 1));
    return { page: at + 1, part, across: scrollLeft / scrollWidth };
  }

  async #goTo({ page: asked, part, across }: Position) {
    const [shown, desk] = [this.#shown!, byId("sheets")];
    const { sheets, complete } = shown.layout;
    const page = Number.isInteger(asked) ? Math.max(1, Math.min(asked, sheets.length)) : this.page;
    if (complete && page > 1) await complete();
    if (shown !== this.#shown) return;
    shown.goTo(page);
    const { offsetTop, offsetHeight } = sheets[page - 1];
    if (part > 0) desk.scrollTop = offsetTop + part * offsetHeight;
    if (across !== undefined) desk.scrollLeft = across * desk.scrollWidth;
    this.listeners.onPage(page);
  }

  #find(step: 0 | 1 | -1) {
    if (step !== 0) return this.#shown?.finding.step(step);
    const query = byId("finding").hidden ? "" : input("find-query").value;
    this.#sought = { query, isOfSearch: query.trim() === this.#searched?.trim() };
    this.#onSeek(this.#sought.query ? this.#sought : undefined);
    this.#shown?.finding.start(this.#sought);
  }

  #stepZoom(step: number) {
    this.#zoom = ZOOMS[ZOOMS.indexOf(this.#zoom) + step] ?? this.#zoom;
    this.#shown?.layout.zoom(this.#zoom);
    announce(`Zoom ${Math.round(this.#zoom * 100)}%`);
  }

  #showFinding(isShown: boolean) {
    const [query, wasShown] = [input("find-query"), !byId("finding").hidden];
    byId("finding").hidden = !isShown;
    byId("find").ariaExpanded = `${isShown}`;
    if (isShown !== wasShown && this.#hasArrived) this.#find(0);
    if (isShown) (query.focus(), query.select());
    else setText("find-count", "");
  }

  async #quote() {
    const [{ linked, details }, shown] = [this.#held!, this.#shown!];
    const passage = await shown.passage();
    if (shown !== this.#shown) return;
    const doubts = passage?.hasDoubts ? " Check each place that has a question mark in brackets." : "";
    if (passage) this.#copy(quotation(linked, details, passage), `Quotation copied, with its citation.${doubts}`);
    else this.#copy(bareCitation(linked, details), "Citation copied. Select some words first to quote them with it.");
  }

  async #copy(text: string, done: string) {
    const outcome = await navigator.clipboard.writeText(text).then(
      () => done,
      () => "The browser did not allow copying.",
    );
    setText("toast", outcome);
    clearTimeout(this.#toastTimer);
    this.#toastTimer = setTimeout(() => setText("toast", ""), COPIED_MS);
  }

  #save() {
    const { name, details, bytes, onSave } = this.#held!;
    onSave();
    const href = URL.createObjectURL(new Blob([bytes], { type: "application/octet-stream" }));
    make("a", { href, download: fileName(name, details) }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  }

  async #print() {
    const [shown, dialog] = [this.#shown!, byId<HTMLDialogElement>("preparing")];
    if (dialog.open) return;
    await shown.layout.complete?.();
    if (shown !== this.#shown) return;
    if (shown.paperPage && !this.#isOnPaper) {
      const { signal } = (this.#printing = new AbortController());
      const progress = Object.assign(byId<HTMLProgressElement>("preparing-progress"), {
        max: shown.layout.sheets.length,
        value: 0,
      });
      signal.addEventListener("abort", () => dialog.close());
      this.#clearPaper();
      dialog.showModal();
      for (let page = 1; page <= shown.layout.sheets.length; progress.value = page++) {
        const failed = () => make("p", {}, `Page ${page} could not be drawn.`);
        const sheet = await shown.paperPage(page).catch(failed);
        if (signal.aborted) return;
        byId("paper").append(sheet);
      }
      dialog.close();
      this.#isOnPaper = true;
    }
    print();
  }

  #clearPaper() {
    for (const { src } of byId("paper").querySelectorAll("img")) URL.revokeObjectURL(src);
    byId("paper").replaceChildren();
    this.#isOnPaper = false;
  }
}
