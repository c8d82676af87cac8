/** What can be done with the open document: going to a page, zooming, finding, linking, printing and saving. */

import { announce, byId, input, make, number, onClick, setText } from "./dom.ts";
import { linkTo } from "./links.ts";
import type { Listeners, Shown } from "./viewer/index.ts";

const ZOOMS = [0.6, 0.8, 1, 1.25, 1.5, 2, 3];
const COPIED_MS = 2500;

/** A verified document. For the text of a long PDF, `linked` is the PDF. */
interface Held {
  name: string;
  linked: string;
  bytes: Uint8Array<ArrayBuffer>;
}

export class Toolbar {
  page = 1;
  #held?: Held;
  #shown?: Shown;
  #zoom = 1;
  #printing?: AbortController;
  /** Whether `#paper` holds every page. */
  #isOnPaper = false;

  readonly listeners: Listeners = {
    onPage: (page) => {
      this.page = page;
      input("page").value = `${page}`;
    },
    onMatches: (current, total) => {
      const count = total === 0 ? "Not found" : `${number(current)} of ${number(total)}`;
      setText("find-count", input("find-query").value.trim() ? count : "");
    },
  };

  constructor() {
    const [page, query] = [input("page"), input("find-query")];
    page.addEventListener("focus", () => page.select());
    page.addEventListener("change", () => this.#goTo(Number(page.value)));
    onClick("smaller", () => this.#stepZoom(-1));
    onClick("larger", () => this.#stepZoom(1));
    onClick("find", () => this.#showFinding(Boolean(byId("finding").hidden)));
    onClick("find-close", () => (this.#showFinding(false), byId("sheets").focus()));
    onClick("find-next", () => this.#shown?.find(query.value, 1));
    onClick("find-previous", () => this.#shown?.find(query.value, -1));
    query.addEventListener("input", () => this.#shown?.find(query.value, 0));
    query.addEventListener("keydown", ({ key, shiftKey }) => {
      if (key === "Enter") this.#shown?.find(query.value, shiftKey ? -1 : 1);
      if (key === "Escape") byId("find-close").click();
    });
    onClick("link", () => this.#copyLink());
    onClick("save", () => this.#save());
    onClick("print", () => this.#print());
    onClick("preparing-cancel", () => this.#printing?.abort());
    byId("preparing").addEventListener("cancel", () => this.#printing?.abort());
    addEventListener("beforeprint", () => {
      if (this.#isOnPaper) return;
      const advice = "To print a document, open it and choose Print in the reading room.";
      byId("paper").replaceChildren(...(this.#shown?.paperNow?.() ?? [make("p", {}, advice)]));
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
    this.attach(undefined);
  }

  /** Offers the rest. */
  attach(shown: Shown | undefined, page = 1) {
    this.#printing?.abort();
    this.#clearPaper();
    this.#shown = shown;
    this.#showFinding(false);
    input("find-query").value = "";
    byId("viewing").hidden = byId("print").hidden = !shown;
    this.listeners.onPage(1);
    if (!shown) return;
    setText("pages", `of ${number(shown.pages)}`);
    shown.zoom(this.#zoom);
    if (page > 1) this.#goTo(page);
  }

  #goTo(asked: number) {
    const page = Number.isInteger(asked) ? Math.max(1, Math.min(asked, this.#shown!.pages)) : this.page;
    this.#shown!.goTo(page);
    this.listeners.onPage(page);
  }

  #stepZoom(step: number) {
    this.#zoom = ZOOMS[ZOOMS.indexOf(this.#zoom) + step] ?? this.#zoom;
    this.#shown?.zoom(this.#zoom);
    announce(`Zoom ${Math.round(this.#zoom * 100)}%`);
  }

  #showFinding(isShown: boolean) {
    const [query, wasShown] = [input("find-query"), !byId("finding").hidden];
    byId("finding").hidden = !isShown;
    byId("find").ariaExpanded = `${isShown}`;
    if (isShown !== wasShown) this.#shown?.find(isShown ? query.value : "", 0);
    if (isShown) (query.focus(), query.select());
    else setText("find-count", "");
  }

  async #copyLink() {
    const copying = navigator.clipboard.writeText(linkTo({ name: this.#held!.linked, page: this.page }));
    const outcome = await copying.then(
      () => "Link copied",
      () => "Could not copy",
    );
    setText("link-label", outcome);
    announce(`${outcome}. Anyone who sees the link can tell which document it is.`);
    byId("link-label").classList.remove("wide");
    setTimeout(() => (setText("link-label", "Copy link"), byId("link-label").classList.add("wide")), COPIED_MS);
  }

  #save() {
    const { name, bytes } = this.#held!;
    const href = URL.createObjectURL(new Blob([bytes], { type: "application/octet-stream" }));
    make("a", { href, download: name.split("/").pop() }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  }

  async #print() {
    const [shown, dialog] = [this.#shown!, byId<HTMLDialogElement>("preparing")];
    if (dialog.open) return;
    if (shown.paperPage && !this.#isOnPaper) {
      const { signal } = (this.#printing = new AbortController());
      const progress = Object.assign(byId<HTMLProgressElement>("preparing-progress"), { max: shown.pages, value: 0 });
      signal.addEventListener("abort", () => dialog.close());
      this.#clearPaper();
      dialog.showModal();
      for (let page = 1; page <= shown.pages; progress.value = page++) {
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
