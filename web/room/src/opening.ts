/**
 * The open document. An opening is one retrieval, and showing, printing and saving use the bytes that it brought.
 * So do Back and Forward. Nothing here asks the library anything else, least of all after a failure: only a person may try again.
 */

import { type Details, hex, ReaderError, type Retrieved, sha256, type Slots } from "@lanternfold/reader";
import { classChooser } from "./classes.ts";
import { announce, button, byId, confirm, make, number, onClick, setText, showView, size, sleep } from "./dom.ts";
import { type Library, isRefusal } from "./library.ts";
import type { Link } from "./links.ts";
import { describe } from "./names.ts";
import { cannotShow, failure, noMember, notify, recovered } from "./notices.ts";
import { type Case, citedAs } from "./same-case.ts";
import { type Hit, type Place, keyOf } from "./search/index.ts";
import { type Position, Toolbar } from "./toolbar.ts";
import { Trail } from "./trail.ts";
import type { Sought } from "./viewer/finding.ts";
import { type Viewer, isPdf } from "./viewer/index.ts";
import type { Form } from "./viewer/layout.ts";
import type { OnCitation } from "./viewer/nodes.ts";
import { isScan, pagesOf } from "./viewer/source.ts";

/** A link's retrieval leaves this long after its name is looked up, so that the lookup's own time does not show. */
const LINK_DELAY_MS = 150;
const WHAT_THE_ORIGINAL_SHOWS =
  "The library’s servers will be able to tell that you asked for a long document, though not which one. " +
  "Long documents are a small part of most libraries, so that narrows down what you may be reading.";
const NOT_ALLOWED = "This library keeps long documents, but its owner has not allowed fetching them.";
const TOO_SMALL = "It is longer than the size that you asked for.";
const CHANGED = "This document has changed since the list of names was made. Check that it is the one that you wanted.";
const UNLISTED = "The list of names is out of date, so only this document’s name is shown. Check its heading.";
const UNSURE_TEXT =
  "The list of names does not vouch for this, so it may be another upload and not the PDF’s own text.";

/** For so long a relay's status may not yet show the outage that it has refused a retrieval for. */
const LEARNING_MS = 10_000;

/** As in read.css. */
const PHONE = "(max-width: 44rem), (max-height: 26rem)";

/** So many documents stay open for Back and Forward. */
const MOST_OPEN = 12;

/** What is known of a document before it is retrieved. */
type Choice = Place & Partial<Hit>;

/** Where to begin reading. Without either, it is where the person last left this document. */
interface Start {
  page?: number;
  find?: Sought;
  /** The case whose citation is to be found. */
  cites?: Case;
}

interface Opening extends Start {
  choice: Choice;
  slots: Slots;
  /** It is absent before the retrieval has been sent, and once too many other documents have been opened. */
  outcome?: Promise<Retrieved | ReaderError>;
  position?: Position;
  /** While a long PDF is fetched: the opening of its text, which comes back if that fails. */
  ofText?: Opening;
  /** Why the original did not take this text's place. */
  setback?: string;
  /** How the list of names differed from what was retrieved, if it did. */
  caution?: string;
  /** The retrieval that `choice` has been held against. */
  dated?: Retrieved;
  /** `choice` as it was before any was. */
  listed?: Choice;
  /** Whether that retrieval brought another upload, which has taken the name of the PDF's text. */
  isOtherUpload?: boolean;
  /** Whether a link led to it, and the list that was at hand before its retrieval lacked it. */
  isUnlisted?: boolean;
  /** Called when it is next shown. */
  onReturn?(): void;
}

/** A version that has been on the desk. */
export interface Opened extends Place {
  snapshot: number;
  /** In a large library, that of its bytes, which are those of a long PDF's text if it `isText`. */
  hash?: string;
  isText: boolean;
}

export class Openings {
  onChange = () => {};
  onAsked = () => {};
  onOpened: (opened: Opened, isSaved: boolean) => void = () => {};
  onCitation: OnCitation = () => {};
  #library: Library;
  #viewer: Promise<Viewer>;
  #toolbar = new Toolbar(
    (position) => this.#notePosition(position),
    (find) => this.#current && Object.assign(this.#current, { find, cites: undefined }),
  );
  #trail = new Trail<Opening>((opening) => this.#return(opening));
  #current?: Opening;
  /** Aborts when something else takes the desk. */
  #showing = new AbortController();
  #deskNoted?: Promise<void>;
  /** Those that hold their bytes, with the most recently shown last. */
  #open: Opening[] = [];
  /** Where each document of this visit was left. */
  #positions = new Map<string, Position>();
  /** The form that the person last chose, for PDFs and for texts. */
  #forms: { pdf?: Form; text?: Form } = {};
  #onOverview = () => {};

  constructor(library: Library, viewer: Promise<Viewer>) {
    this.#library = library;
    this.#viewer = viewer;
    library.watch(() => this.#onOverview());
    onClick("close", () => {
      this.#trail.close();
      this.#begin(undefined);
    });
    onClick("back", () => history.back());
    onClick("original", async () => {
      const opening = this.#current!;
      const classes = await library.classes();
      if (opening !== this.#current) return;
      if (classes.length === 0) return void (setText("caution", NOT_ALLOWED), (byId("caution").hidden = false));
      const { field, slots } = classChooser(classes);
      byId("confirm-detail").after(field);
      const agrees = await confirm("Get the original PDF?", WHAT_THE_ORIGINAL_SHOWS, "Get the original", "primary");
      field.remove();
      if (agrees && opening === this.#current) this.#again(opening, slots(), opening);
    });
  }

  /** The document on the desk. */
  get choice() {
    return this.#current?.choice;
  }

  isOpen(choice: Choice) {
    return this.choice !== undefined && keyOf(choice) === keyOf(this.choice);
  }

  /** Has something done when the person comes back to the document that is on the desk. */
  onReturn(action: () => void) {
    if (this.#current) this.#current.onReturn = action;
  }

  /** A long PDF opens as its text, which is a retrieval like any other, until a person asks for more slots. */
  open(choice: Choice, start: Start = {}) {
    const opening: Opening = { choice, slots: 1, ...start };
    if (this.isOpen(choice)) this.#trail.replace(opening);
    else this.#trail.add(opening);
    return this.#retrieve(opening);
  }

  /** Waits for the catalog, which knows the title and whether the document is long. */
  async follow({ name, collection, page }: Link, isInAddress: boolean) {
    showView("read");
    const opening: Opening = { choice: { name, collection }, slots: 1, page };
    // The browser has already made an entry for a link in the address.
    if (isInAddress) this.#trail.replace(opening);
    else this.#trail.add(opening);
    const signal = this.#begin(opening);
    this.#showWaiting();
    const pause = () => this.#viewer.then(() => sleep(LINK_DELAY_MS));
    const listed = await this.#library.lookUpAfresh({ name, collection }, pause);
    // One that is not in the list may be long, and must not be the cause of a long retrieval if it has a text.
    opening.choice = { ...(listed ?? { text: `${name}.txt` }), ...opening.choice };
    opening.isUnlisted = !listed && !this.#library.isLarge;
    if (!signal.aborted) this.#retrieve(opening);
  }

  #again(earlier: Opening, slots: Slots, ofText?: Opening) {
    const opening = { ...earlier, slots, outcome: undefined, ofText, setback: undefined };
    this.#trail.replace(opening);
    return this.#retrieve(opening);
  }

  async #retrieve(opening: Opening) {
    const { choice, slots } = opening;
    const signal = this.#begin(opening);
    this.#showWaiting();
    // Whatever the document is, so that nothing has to be loaded because of what it turns out to be.
    await Promise.all([this.#viewer, this.#deskNoted]);
    if (signal.aborted) return;
    this.onAsked();
    opening.outcome = this.#library.retrieve(choice, slots, slots === 1 && Boolean(choice.text));
    await this.#present(opening, signal);
  }

  /** After Back or Forward, which send nothing. */
  #return(opening: Opening | undefined) {
    showView("read");
    const signal = this.#begin(opening);
    if (!opening) return;
    if (opening.outcome) return (this.#showWaiting(), this.#present(opening, signal));
    showCaption(opening.choice);
    const detail = `The room keeps the last ${MOST_OPEN} documents open. Opening it again is one more retrieval.`;
    const again = button("Open it again", () => this.#again(opening, 1), "primary");
    notify({ symbol: "search", title: "This document is no longer open", detail, actions: [again] });
  }

  async #present(opening: Opening, signal: AbortSignal): Promise<void> {
    const [retrieved] = await Promise.all([opening.outcome!, this.#deskNoted]);
    const isFound = !(retrieved instanceof ReaderError) && retrieved.outcome === "found";
    if (opening.ofText && !isFound && !signal.aborted) {
      const text = Object.assign(opening.ofText, {
        setback: `The original was not fetched. ${this.#whyNot(retrieved)}`,
      });
      this.#trail.replace(text);
      return this.#present(text, this.#begin(text));
    }
    const hash = isFound && this.#library.isLarge ? hex(await sha256(retrieved.bytes)) : undefined;
    if (opening.isUnlisted && !(retrieved instanceof ReaderError)) await this.#lookUpLate(opening, retrieved);
    if (signal.aborted) return;
    if (!(retrieved instanceof ReaderError) && retrieved.outcome !== "missing") {
      if (this.#library.isLarge) holdAgainstRecord(opening, retrieved, hash);
      else this.#date(opening, retrieved);
    }
    const { choice, slots } = opening;
    const caution = [opening.setback, opening.caution].filter(Boolean).join(" ");
    setText("caution", caution);
    byId("caution").hidden = !caution;
    // Only now. Some titles take 20 ms longer than others to lay out, which would show in when the retrieval left.
    showCaption(choice);
    this.#showWayBack();
    if (retrieved instanceof ReaderError) return this.#showFailure(retrieved, opening, signal);
    if (retrieved.outcome === "missing") {
      const detail = "It has been deleted, or never was there. To the servers this looked like any other retrieval.";
      return notify({ symbol: "search", title: "This document is not in the library", detail });
    }
    const hasNoText = retrieved.outcome === "long" || opening.isOtherUpload;
    if (hasNoText || (retrieved.isText && isScan(pagesOf(new TextDecoder().decode(retrieved.bytes))))) {
      const why = hasNoText ? "It has no text of its own" : "It is a scan, with almost no text";
      const classes = await this.#library.classes();
      if (signal.aborted) return;
      const title = "This is a long document";
      if (classes.length === 0) return notify({ symbol: "split", title, detail: NOT_ALLOWED });
      const next = slots > 1 ? TOO_SMALL : `${why} to read instead. You can get the whole of it.`;
      const detail = `${next} ${WHAT_THE_ORIGINAL_SHOWS}`;
      const chooser = classChooser(classes);
      const whole = button("Get the whole document", () => this.#again(opening, chooser.slots()), "primary");
      return notify({ symbol: "split", title, detail, actions: [chooser.field, whole] });
    }

    const { bytes, snapshot, isText } = retrieved;
    const name = isText ? choice.text! : choice.name;
    performance.mark("verified");
    const { title, facts } = describe(choice.name, choice.details);
    showFacts([...collectionOf(choice), ...facts, name, size(bytes.length)]);
    setText("verified", `Verified at snapshot ${number(snapshot)}.`);
    byId("seal").hidden = byId("cited-by").hidden = false;
    byId("as-text").hidden = name === choice.name;
    byId("seal-long").hidden = slots === 1;
    const kind = isPdf(bytes) ? "pdf" : "text";
    const onForm = (form: Form) => {
      this.#forms[kind] = form;
      this.#present(opening, this.#begin(opening));
    };
    const opened = { name: choice.name, collection: choice.collection, snapshot, hash, isText: Boolean(isText) };
    this.onOpened(opened, false);
    this.#toolbar.hold({
      linked: choice.name,
      collection: choice.collection,
      details: choice.details,
      name,
      bytes,
      onForm,
      onSave: () => this.onOpened(opened, true),
    });
    const onTrouble = () => {
      if (signal.aborted) return;
      this.#toolbar.attach(undefined);
      notify(cannotShow(bytes));
    };
    // A PDF's own pages are too small to read on a phone.
    const form = this.#forms[kind] ?? (kind === "pdf" && !isNarrow() ? "original" : "reflowed");
    const onGap = () => void (signal.aborted || (byId("gap").hidden = false));
    const place = {
      desk: byId("sheets"),
      signal,
      onTrouble,
      onGap,
      onCitation: this.onCitation,
      ...this.#toolbar.listeners,
    };
    const shown = await (await this.#viewer).show(bytes, place, form);
    if (signal.aborted) return;
    if (!shown) return onTrouble();
    byId("no-text").hidden = shown.layout.form === form;
    byId("only-text").hidden = kind !== "pdf" || shown.layout.form !== "reflowed";
    if (opening.cites) opening.find ??= { query: citedAs(opening.cites, await shown.citations()) };
    if (signal.aborted) return;
    const asked = opening.page ? { page: opening.page, part: 0 } : undefined;
    const position = opening.position ?? asked ?? (opening.find ? undefined : this.#positions.get(keyOf(choice)));
    await this.#toolbar.attach(shown, position, opening.find);
    const doubt = choice.unconfirmed || choice.inferred ? " Its citation is not confirmed." : "";
    if (signal.aborted) return;
    announce(opening.setback ?? `${title} is open, verified at snapshot ${snapshot}.${doubt}`);
    opening.onReturn?.();
    opening.onReturn = undefined;
  }

  #whyNot(retrieved: Retrieved | ReaderError) {
    if (!(retrieved instanceof ReaderError)) return retrieved.outcome === "long" ? TOO_SMALL : "It has been deleted.";
    const { title, detail } = failure(retrieved, Boolean(this.#library.overview.command?.hasStopped), () => {});
    return `${title}. ${detail}`;
  }

  /** A collection that is not chosen is opened only after the retrieval, whose leaving would show how large it is. */
  async #lookUpLate(opening: Opening, retrieved: Retrieved) {
    const listed = await this.#library.listed(opening.choice).catch(() => undefined);
    opening.isUnlisted = false;
    const isText = retrieved.outcome === "found" && retrieved.isText;
    if (listed && (listed.text || !isText)) opening.choice = listed;
  }

  /** The list of names is not of the retrieval's snapshot, and meanwhile the name may have gone to another case. */
  #date(opening: Opening, retrieved: Retrieved) {
    // Only once. By the time that a person goes back to it, its snapshot's number may be another's.
    if (opening.dated === retrieved) return;
    const [{ choice }, { snapshot }] = [opening, (opening.dated = retrieved)];
    const listed = (opening.listed ??= choice);
    const isOwn = retrieved.outcome === "found" && retrieved.isText ? this.#library.isTextAt(listed, snapshot) : true;
    opening.isOtherUpload = isOwn === false;
    const details = isOwn === undefined ? undefined : this.#library.detailsAt(choice, snapshot);
    const caption = (details?: Details) => JSON.stringify(describe(choice.name, details));
    if (!details) opening.caution = isOwn === undefined ? UNSURE_TEXT : UNLISTED;
    else if (!choice.details) opening.caution = undefined;
    else if (caption(details) !== caption(choice.details)) opening.caution = CHANGED;
    opening.choice = { ...choice, snapshot, details };
  }

  #notePosition(position: Position) {
    this.#current!.position = position;
    this.#positions.set(keyOf(this.choice!), position);
  }

  #showWayBack() {
    const earlier = this.#trail.previous?.choice;
    byId("back").hidden = !earlier;
    if (earlier)
      byId("back").title = byId("back").ariaLabel = `Back to ${describe(earlier.name, earlier.details).title}`;
  }

  /** Clears the desk for a document or for none. The signal aborts when that happens again. */
  #begin(opening: Opening | undefined): AbortSignal {
    this.#showing.abort();
    this.#showing = new AbortController();
    this.#current = opening;
    // The viewer comes after the first catalog, which a link in the address must not keep the clock from fetching.
    this.#deskNoted = this.#viewer.then(
      () => this.#library.noteDesk(Boolean(this.#current)),
      () => {},
    );
    this.#keepOpen(opening);
    this.#toolbar.hold(undefined);
    setText("title", opening ? "Opening…" : "");
    showFacts([]);
    byId("sheets").replaceChildren();
    byId("read").classList.toggle("reading", Boolean(opening));
    byId("welcome").hidden = Boolean(opening);
    byId("heading").hidden = byId("desk").hidden = !opening;
    for (const id of ["seal", "caution", "as-text", "no-text", "only-text", "gap", "cited-by", "back"])
      byId(id).hidden = true;
    byId("inferred").hidden = !opening?.choice.inferred;
    byId("unconfirmed").hidden = !opening?.choice.unconfirmed || !byId("inferred").hidden;
    // On a phone, focusing the search would cover the results with the keyboard.
    const list = matchMedia("(pointer: coarse)").matches ? "listed" : "query";
    byId(opening ? "sheets" : list).focus({ focusVisible: false } as FocusOptions);
    this.onChange();
    return this.#showing.signal;
  }

  #keepOpen(latest: Opening | undefined) {
    const { steps } = this.#trail;
    this.#open = this.#open.filter((one) => one !== latest && steps.includes(one));
    if (latest) this.#open.push(latest);
    if (this.#open.length > MOST_OPEN) this.#open.shift()!.outcome = undefined;
  }

  #showWaiting() {
    const detail = "Every server is working through its share. None of them knows what for.";
    const bar = make("progress", { "aria-label": "Retrieving" });
    notify({ symbol: "split", title: "Retrieving privately", detail, actions: [bar] });
    this.#library.onDownload = ({ done, total }) => total > 0 && Object.assign(bar, { max: total, value: done });
  }

  /** A refusal is taken back once a later status shows that it is past. Only the person tries again. */
  #showFailure(error: ReaderError, opening: Opening, signal: AbortSignal) {
    const retry = () => this.#again(opening, opening.slots);
    const { collection } = opening.choice;
    // Somebody whom the whole library shuts out knows of no collection either.
    if (error.kind === "not-authorised" && this.#library.overview.hasRefreshed && !this.#library.isMember(collection))
      return notify(noMember(collection!));
    let learnedBy = Date.now() + LEARNING_MS;
    notify(failure(error, Boolean(this.#library.overview.command?.hasStopped), retry));
    this.#onOverview = () => {
      const { status } = this.#library.overview;
      if (signal.aborted || !isRefusal(error) || !status) return;
      if (status.sharesUp < status.sharesNeeded) return void (learnedBy = Math.min(learnedBy, Date.now()));
      if (status.asked < learnedBy) return;
      this.#onOverview = () => {};
      notify(recovered(retry));
    };
  }
}

/** A device hears of no changes to a large library, but the index says which bytes its details are those of. */
function holdAgainstRecord(opening: Opening, retrieved: Retrieved, hash?: string) {
  const listed = (opening.listed ??= opening.choice);
  const isText = retrieved.outcome === "found" && retrieved.isText;
  const expected = isText ? listed.text_fingerprint : listed.fingerprint;
  // Nothing is shown of a long document until its bytes have come.
  const isSame = hash === undefined ? (listed.parts ?? 1) > 1 : expected !== undefined && hash.startsWith(expected);
  opening.caution = isSame ? undefined : isText ? UNSURE_TEXT : listed.details && UNLISTED;
  opening.choice = { ...listed, snapshot: retrieved.snapshot, details: isSame ? listed.details : undefined };
}

const isNarrow = () => byId("reader").clientWidth < 600;

const collectionOf = ({ collection }: Choice) => (collection ? [`In ${collection}`] : []);

function showCaption(choice: Choice) {
  const { title, facts } = describe(choice.name, choice.details);
  setText("title", title);
  showFacts([...collectionOf(choice), ...facts, choice.name]);
}

function showFacts(all: string[]) {
  // A phone may have room only for the first few.
  const isYear = (fact: string) => Number(/^\d{4}$/.test(fact));
  const facts = matchMedia(PHONE).matches ? all.toSorted((one, other) => isYear(other) - isYear(one)) : all;
  setText("details", (byId("details").title = facts.join(" · ")));
}
