/**
 * Everything that the page sends to the library starts here.
 *
 * There are three causes: the clock, a person's request for a status, a write or a search of the text, and an opening,
 * which is one retrieval and nothing else. None looks at a name that is read, or at how a retrieval ended. This thread also draws,
 * so the clock's work is done in the reader's worker, and only its results come here.
 */

import {
  type Check,
  type Config,
  type Details,
  type Fetch,
  type LibraryStatus,
  type ListingUpdate,
  type Options,
  type Progress,
  type PutOptions,
  type Retrieved,
  type Session,
  type Slots,
  type Subject,
  type TextDelivery,
  fetchFromHolderOf,
  Listing,
  Reader,
  ReaderError,
} from "@lanternfold/reader";
import { type Remote, transfer, wrap } from "comlink";
import { sleep } from "./dom.ts";
import { type Programs, showDelay } from "./loading.ts";
import { type Collection, type Hit, type Place, type Query, type Version, keyOf, requestOf } from "./search/index.ts";
import { type TextPage, textPageOf } from "./search/text.ts";
import type { Catalog } from "./search/worker.ts";
import { startWorker } from "./workers.ts";

/** What a search of the text found, and how many documents it may have had to pass over. */
export interface Found {
  hits: Hit[];
  unsearched: number;
  notUnderstood?: string[];
  cutShort?: boolean;
  /** How many there are in all. In a large library, `more` takes another search for the next of them. */
  total: number;
  more?: () => Promise<Found | ReaderError>;
}

const REFRESH_SECONDS = 300;
/** The first pages of an ordinary document are drawn well within this time, in which nothing is sent. A file that lies still so long has been saved. */
export const QUIET_MS = 1000;
const COMMAND_POLL_MS = 1000;
/** For what needs only this computer: starting workers, opening the browser's storage, and asking the command. */
const LOCAL_PATIENCE_MS = 15_000;
/**
 * In WebKit a worker's requests wait for this thread, so any that the clock sent would show a relay how long a document
 * holds it. There the page asks for no news, and for no refresh while a document is on the desk.
 */
const IS_WEBKIT = navigator.vendor.startsWith("Apple");

/** What the page knows without asking anyone. */
export interface Overview {
  catalog?: Awaited<ReturnType<Catalog["update"]>>;
  /** The one that the catalog covers beside everybody's. */
  collection?: Collection;
  /** Whether a refresh of this visit has succeeded. Until then, all that is known of the library may be old. */
  hasRefreshed?: boolean;
  download?: Progress;
  refreshProblem?: ReaderError;
  status?: LibraryStatus & { asked: number };
  statusProblem?: ReaderError;
  /** Whether the last opening was refused, with no status since. It changes what is shown, and never what is sent. */
  wasRefused?: boolean;
  hasExpired?: boolean;
  /** What the tenant has declared lost of what this computer has seen. Nothing is read until the person accepts it. */
  loss?: string;
  /** Of `lanternfold open`, if that serves the page: whether it has ended, and what it knows of the library's history. */
  command?: { hasStopped: boolean; objection?: string };
}

const changedSinceOpening = () =>
  new ReaderError("input", "this document has changed since you opened it; open it again");

export class Library {
  readonly search = async (query: Query) => (await this.#catalog).search(query);
  readonly searchOwn = async (query: Query) => (await this.#catalog).searchOwn(query);
  /** Sends nothing, so a search's blocks can be ranked again for other filters or a further page. */
  readonly rank = async (...asked: Parameters<Catalog["rank"]>) => (await this.#catalog).rank(...asked);
  /** The one that is chosen, for what is listed and searched. A write names its own. */
  collection: Collection = null;
  /** Whether the person has chosen it in this visit. */
  hasChosen = false;
  /** Calls to a worker that has failed are never answered. */
  readonly searchFailed: Promise<unknown>;
  overview: Overview = {};
  /** Until then only names can be searched. */
  readonly connected: Promise<void>;
  #catalog!: Promise<Remote<Catalog>>;
  #reader!: Reader;
  #watchers: (() => void)[] = [];
  #listingUpdates: Promise<unknown> = Promise.resolve();
  #fetches: Promise<unknown>;
  #nextRefresh?: Promise<ReaderError | undefined>;
  /** The snapshot of the listing that the device has. The catalog follows later, and later still in a large collection. */
  #fetched?: number;
  /** Whether the catalog has been given a collection to open, which takes longer the larger that is. */
  #opensCollections = false;
  /** The reader's choice: the person's, for as long as they are a member. */
  #listedCollection: Collection = null;

  constructor(config: Config & { refreshSeconds?: number }, session: Session, programs: Programs) {
    this.searchFailed = new Promise((failed) => (this.#catalog = openCatalog(programs, failed)));
    this.#fetches = this.connected = this.#connect(config, session, programs);
    // A catalog kept from last time can be searched while the library is out of reach.
    this.#inTurn(async () => {
      const stored = this.connected.then(() => this.#stored());
      // `lanternfold open` has a new address each time, where nothing that was kept would be found again.
      const label = `${programs.version} ${config.library}`;
      const restored = config.via || this.#catalog.then((catalog) => catalog.restore(label, programs.module));
      const [update] = await Promise.all([stored, restored]);
      this.#fetched ??= update?.snapshot;
      await this.#index(update);
    }).catch(() => {});
  }

  async #connect(config: Config & { refreshSeconds?: number }, session: Session, programs: Programs) {
    const onProgress = (progress: Progress) => {
      if (progress.of === "listing") this.#note({ download: progress });
      if (progress.of === "download") this.onDownload(progress);
      if (progress.of === "upload") this.onUpload(progress);
    };
    // Under `lanternfold open` the command keeps what must last. No later start could renew or remove what the page kept.
    const state = config.via ? null : undefined;
    this.#reader = await openReader({ config, session, state, onProgress, quietMs: QUIET_MS }, programs);
    const everyMs = 1000 * (config.refreshSeconds ?? REFRESH_SECONDS);
    await this.#reader.keepCurrent(everyMs, (check) => this.#noteCheck(check));
    if (!IS_WEBKIT) await this.#reader.follow();
    if (config.viaSecret) {
      const send = fetchFromHolderOf(config.viaSecret);
      await this.#askCommand(send);
      setInterval(() => this.#askCommand(send), COMMAND_POLL_MS);
    }
  }

  get about() {
    return this.#reader.about;
  }

  /** Then this device holds no listing, and each search is sent. */
  get isLarge() {
    return Boolean(this.#reader?.about.isLarge);
  }

  get canWrite() {
    return this.#reader.canWrite;
  }

  /** The snapshot that names are looked up in, or an earlier one. */
  get listedAt() {
    return this.overview.catalog?.snapshot ?? 0;
  }

  /** No retrieval is of an earlier snapshot. Unlike `listedAt`, it does not lag by the size of the chosen collection. */
  get fetchedAt() {
    return this.#fetched ?? 0;
  }

  /** As of the last call to the library. */
  isMember(collection: Collection) {
    return collection === null || this.about.collections.includes(collection.normalize());
  }

  /** It sends nothing. */
  choose(collection: Collection): Promise<void> {
    this.collection = this.#listedCollection = collection;
    this.hasChosen = this.#opensCollections = true;
    const chosen = this.#reader.choose(collection);
    return this.#inTurn(async () => {
      await chosen;
      await this.#index(await this.#stored());
      this.#note({ collection });
    });
  }

  /** Calls `watcher` now, and whenever the overview changes. */
  watch(watcher: () => void) {
    this.#watchers.push(watcher);
    watcher();
  }

  /** Resolves once a document may be asked for or drawn. It sends nothing. */
  async noteDesk(isTaken: boolean) {
    if (IS_WEBKIT) await this.connected.then(() => this.#reader.holdClock(isTaken)).catch(() => {});
  }

  /** Told how many bytes of the long retrievals under way have come. */
  onDownload: (progress: Progress) => void = () => {};
  /** The same for long uploads. */
  onUpload: (progress: Progress) => void = () => {};

  /** It sends nothing. */
  classes() {
    return this.#reader.classes();
  }

  async retrieve(
    { name, collection, hint }: Pick<Hit, "name" | "collection" | "hint">,
    slots: Slots,
    orText: boolean,
  ): Promise<Retrieved | ReaderError> {
    const { objection } = this.overview.command ?? {};
    if (objection) return new ReaderError("verification", objection);
    const outcome = await this.#attempt(this.#reader.get(name, { slots, orText, hint, collection }));
    this.#note({ wasRefused: outcome instanceof ReaderError && isRefusal(outcome) });
    return outcome;
  }

  /** Those of the document that was retrieved at `at`, if they are known. It sends nothing, and waits for nothing. */
  detailsAt(
    { name, snapshot, since, details, collection }: Pick<Hit, "name"> & Partial<Hit>,
    at: number,
  ): Details | undefined {
    const listed = details && snapshot !== undefined ? { snapshot, since, details } : undefined;
    return this.#reader.detailsAt(name, at, listed, collection ?? null);
  }

  /** Whether what was listed as a long PDF's text still was that at `at`, if that is known. It sends nothing either. */
  isTextAt({ text, snapshot, since, collection }: Partial<Hit>, at: number): boolean | undefined {
    const listed = snapshot === undefined ? undefined : { snapshot, since };
    return this.#reader.isTextAt(text!, at, listed, collection ?? null);
  }

  /** The snapshots after `from`, and up to `to`, that wrote a place, if they are known. Nor does this send anything. */
  writtenBetween({ collection, name }: Place, from: number, to: number) {
    return this.#reader.writtenBetween(name, from, to, collection);
  }

  /** One private search of the text, whatever its subject. Its results come from `rank`. */
  async searchText(subject: Subject): Promise<TextDelivery | ReaderError> {
    const { objection } = this.overview.command ?? {};
    if (objection) return new ReaderError("verification", objection);
    // The listing must have the documents that the index has. Whether it does is public.
    const keepUp = async ({ switched }: { switched: number }) => {
      if ((this.#fetched ?? 0) < switched) await (this.refresh(), this.#fetches);
    };
    const search = async () => {
      await this.connected;
      const index = await this.#reader.textIndex();
      const fetching = this.#reader.fetchText(subject);
      await Promise.all([fetching.catch(() => {}), keepUp(index)]);
      // It may have met a newer index. Catching up only after a success would show that the blocks verified.
      const newest = await this.#reader.textIndex();
      if (newest.switched !== index.switched) await keepUp(newest);
      await this.#inTurn(async () => {});
      return fetching;
    };
    return this.#attempt(search());
  }

  /** One private search of a large library, for one page of results. A cited document must be the one that was `seen` then. */
  async searchLarge(subject: Subject, query: Omit<Query, "text">, seen = Infinity): Promise<TextPage | ReaderError> {
    const { objection } = this.overview.command ?? {};
    if (objection) return new ReaderError("verification", objection);
    const delivery = await this.#attempt(this.#reader.fetchText(subject, requestOf(query)));
    if (delivery instanceof ReaderError) return delivery;
    if (!delivery.found) return new ReaderError("unavailable", "this large library has not been indexed yet");
    const { page, hints, lacksCited, citedWritten = 0, described } = delivery.found;
    if (lacksCited || citedWritten > seen) return changedSinceOpening();
    const found = textPageOf(page, Listing.empty);
    return {
      ...found,
      documents: found.documents.map((hit, at) => ({
        ...hit,
        collection: hints![at].collection,
        hint: hints![at],
        snapshot: described!,
      })),
    };
  }

  /**
   * What the listing has at a place, whichever collection is chosen. It sends nothing, but no retrieval may wait for it.
   * It throws if it cannot tell.
   */
  async listed({ collection, name }: Place): Promise<Hit | undefined> {
    if (!this.isMember(collection)) throw new ReaderError("not-authorised", `you are not a member of ${collection}`);
    this.#opensCollections ||= collection !== null;
    return (await this.#catalog).get({ collection, name });
  }

  /**
   * For writers: what a place holds, as of no earlier snapshot than `from`, which the catalog must have reached. In a
   * large library it asks, in a way that shows whether the name exists. It throws if it cannot tell.
   */
  async holderOf({ collection, name }: Place, from = 0): Promise<Version | undefined> {
    const place = { collection, name };
    if (!this.isLarge) return this.listed(place);
    const snapshot = this.listedAt;
    const located = await this.#attempt(this.#reader.locate([name], { collection }));
    if (located instanceof ReaderError) throw located;
    if (!located[0].exists) return;
    const found = await this.searchLarge({ names: name, collection }, { limit: Infinity });
    const hit = found instanceof ReaderError ? undefined : found.documents.find((hit) => keyOf(hit) === keyOf(place));
    if (hit && !hit.outdated && hit.snapshot >= from) return hit;
    return { ...place, snapshot, bytes: 0, details: {}, outdated: true };
  }

  /** The caution for a long PDF whose text has had to give way to another document, if the listing shows that. */
  async displacedText({ collection, name }: Place) {
    await this.refresh();
    return this.isLarge ? undefined : (await this.#catalog).displacedText({ collection, name }).catch(() => undefined);
  }

  /** The documents that cite this one, those that do so most first. It takes one search of the text. */
  async citedBy(
    { name, collection, details }: Pick<Hit, "name" | "collection" | "details">,
    seen?: number,
  ): Promise<Found | ReaderError> {
    const subject = { citing: name, citations: details.citations, inCollection: Boolean(collection) };
    const found = await this.#found(subject, collection ?? this.collection, seen);
    if (found instanceof ReaderError || this.isLarge || !details.title) return found;
    // The index goes by the name, which may have gone to another case since this one was opened.
    const now = (await this.listed({ name, collection }).catch(() => undefined))?.details ?? details;
    const isSame = now.title === details.title || details.citations?.some((it) => now.citations?.includes(it));
    return isSame ? found : changedSinceOpening();
  }

  /** In a large library, the cases of this name or citation. It takes one search. */
  named(names: string): Promise<Found | ReaderError> {
    return this.#found({ names });
  }

  /** The case that other documents cite in this way, if the library has it. It takes one search of the text. */
  async inferCitation(citation: string): Promise<Found | ReaderError> {
    const found = await this.#found({ text: citation });
    return found instanceof ReaderError ? found : { ...found, hits: found.hits.filter(({ inferred }) => inferred) };
  }

  /** A search covers only the collection that is chosen, so it must be the one that is meant. */
  async #found(
    subject: Subject,
    meant = this.collection,
    seen?: number,
    after?: string,
    earlier: Hit[] = [],
  ): Promise<Found | ReaderError> {
    if (meant !== this.collection)
      return new ReaderError("input", `choose the collection ${meant ?? "Everybody’s"} first`);
    if (this.isLarge) {
      const page = await this.searchLarge(subject, { after, limit: Infinity }, seen);
      if (page instanceof ReaderError) return page;
      const hits = [...earlier, ...page.documents];
      return { ...page, hits, more: page.next ? () => this.#found(subject, meant, seen, page.next, hits) : undefined };
    }
    const delivery = await this.searchText(subject);
    if (delivery instanceof ReaderError) return delivery;
    const { hasIndex, documents: hits, ...rest } = await this.rank(delivery, { limit: Infinity });
    if (!hasIndex) return new ReaderError("unavailable", "this library’s text has not been indexed yet");
    return { ...rest, hits, total: hits.length };
  }

  /** It fails as `changed` if the place has been written after the snapshot that was `seen`. */
  put({ collection, name }: Place, bytes: Uint8Array, options: PutOptions & ({ seen: number } | { onlyIfSame: true })) {
    return this.#attempt(this.#reader.put(name, bytes, { ...options, collection }));
  }

  settle(snapshot: number) {
    return this.#attempt(this.#reader.settle(snapshot));
  }

  describe({ collection, name, snapshot: seen }: Version, details: Details) {
    return this.#attempt(this.#reader.describe(name, details, { collection, seen, guessed: details.guessed }));
  }

  /** It fails as `exists` if that place is taken. */
  move({ collection, name, snapshot: seen }: Version, to: Place) {
    return this.#attempt(this.#reader.move(name, to.name, { collection, seen, toCollection: to.collection }));
  }

  delete({ collection, name, snapshot: seen }: Version) {
    return this.#attempt(this.#reader.delete(name, { collection, seen }));
  }

  /** Only once the person has been shown `overview.loss`. */
  acceptLoss() {
    return this.#attempt(this.#reader.acceptLoss());
  }

  /** Asks for the status and the newest catalog. */
  async check() {
    const askStatus = async () => {
      const status = await this.#attempt(this.#reader.status());
      this.#noteStatus(status);
    };
    await Promise.all([this.refresh(), askStatus()]);
  }

  /**
   * Resolves once search shows a snapshot no older than this call. Calls that wait together share one refresh. Its requests
   * never wait for the catalog, which may be opening a collection.
   */
  refresh(): Promise<ReaderError | undefined> {
    if (this.#nextRefresh) return this.#nextRefresh;
    const fetch = () => ((this.#nextRefresh = undefined), this.#attempt(this.#fetchNewest()));
    const fetched = (this.#fetches = this.#fetches.then(fetch, fetch));
    return (this.#nextRefresh = fetched.then((outcome) => this.#noteFetch(outcome)));
  }

  /**
   * Refreshes and looks a name up, for a retrieval that leaves after `pause`. Once a collection has been opened, the
   * catalog gets no longer than that.
   */
  async lookUpAfresh({ collection, name }: Place, pause: () => Promise<unknown>) {
    const refreshed = this.refresh();
    const listed = refreshed.then(async () =>
      this.isLarge ? undefined : (await this.#catalog).getIfAtHand({ collection, name }),
    );
    const paused = (this.#opensCollections ? this.#fetches : refreshed).then(pause);
    const inTime = this.#opensCollections ? Promise.race([listed, paused.then(() => undefined)]) : listed;
    return (await Promise.all([inTime, paused]))[0];
  }

  async #fetchNewest(): Promise<number> {
    // A new device has yet to learn how large the library is.
    const snapshot = this.isLarge || this.#fetched === undefined ? await this.#reader.refresh() : 0;
    if (this.isLarge) return snapshot;
    const listed = this.#listedCollection;
    return this.#reader.refreshListing().catch((error: ReaderError) => {
      // It has fetched the listing all the same. Asking again would show which collection was chosen.
      if (error.kind === "not-authorised" && !this.isMember(listed)) return this.#fetched ?? 0;
      throw error;
    });
  }

  #noteCheck(check: Check) {
    const problem = check.problem && new ReaderError(check.problem.kind, check.problem.message);
    this.#noteProblem(problem);
    if (check.of === "status") this.#noteStatus(problem ?? check.status!);
    else this.#noteFetch(problem ?? check.snapshot!);
  }

  #noteFetch(outcome: number | ReaderError): Promise<ReaderError | undefined> {
    const problem = outcome instanceof ReaderError ? outcome : void (this.#fetched = outcome);
    return this.#inTurn(async () => {
      const failed = (error: Error) => new ReaderError("unavailable", `the list of names cannot be read: ${error}`);
      const refreshProblem = problem ?? (await this.#index(await this.#stored()).then(() => undefined, failed));
      this.#note({ refreshProblem, download: undefined, hasRefreshed: this.overview.hasRefreshed || !refreshProblem });
      return refreshProblem;
    });
  }

  #noteStatus(status: LibraryStatus | ReaderError) {
    if (status instanceof ReaderError) this.#note({ status: undefined, statusProblem: status });
    else this.#note({ status: { ...status, asked: Date.now() }, statusProblem: undefined, wasRefused: false });
  }

  #noteProblem(problem: ReaderError | undefined) {
    if (problem?.kind === "loss") this.#note({ loss: problem.message });
    if (problem?.kind === "sign-in-expired") this.#note({ hasExpired: true });
    else if (!problem && this.overview.hasExpired) this.#note({ hasExpired: false });
  }

  /** The command may find a fork before the page does. Asking it sends nothing further. */
  async #askCommand(send: Fetch) {
    const overview = await send("v1/overview", { signal: AbortSignal.timeout(LOCAL_PATIENCE_MS) })
      .then((reply) => (reply.ok ? reply.json() : null))
      .catch(() => null);
    const problem = overview?.refresh_problem;
    const objection = problem?.error === "verification" ? problem.message : undefined;
    const command = { hasStopped: !overview, objection };
    if (JSON.stringify(command) !== JSON.stringify(this.overview.command)) this.#note({ command });
  }

  /** Sends nothing. A collection that the person has lost stays chosen, but only everybody's documents can be listed. */
  async #stored(): Promise<ListingUpdate | undefined> {
    const listed = this.isMember(this.collection) ? this.collection : null;
    if (listed !== this.#listedCollection) await this.#reader.choose((this.#listedCollection = listed));
    return this.#reader.updateListing({ stored: true }).catch(() => undefined);
  }

  /** Of a large library there is only the number of a snapshot. */
  async #index(update: ListingUpdate | undefined) {
    if (this.isLarge) {
      this.#catalog.then((catalog) => catalog.stopKeeping()).catch(() => {});
      this.#note({ catalog: { snapshot: this.#fetched ?? 0, documents: 0, courts: [] } });
    } else if (update) {
      const catalog = await (await this.#catalog).update(transfer(update, update.transfer));
      this.#note({ catalog });
    }
  }

  /** Each update of the listing builds on the one before. */
  #inTurn<T>(step: () => Promise<T>): Promise<T> {
    return (this.#listingUpdates = this.#listingUpdates.then(step, step));
  }

  async #attempt<T>(call: Promise<T>): Promise<T | ReaderError> {
    try {
      const value = await call;
      this.#noteProblem(undefined);
      return value;
    } catch (error) {
      if (!(error instanceof ReaderError)) throw error;
      this.#noteProblem(error);
      return error;
    }
  }

  #note(news: Overview) {
    this.overview = { ...this.overview, ...news };
    for (const watcher of this.#watchers) watcher();
  }
}

/** Starts the reader's workers anew for as long as they neither answer nor fail. They have sent nothing by then. */
async function openReader(options: Options, { network }: Programs): Promise<Reader> {
  for (let patience = LOCAL_PATIENCE_MS; ; patience *= 2) {
    const workers: Worker[] = [];
    const worker = () => (workers.push(startWorker(network)), workers.at(-1)!);
    const reader = await Promise.race([Reader.open({ ...options, worker }), sleep(patience)]);
    if (!reader || patience > LOCAL_PATIENCE_MS)
      showDelay(reader ? undefined : "The browser has not started the page’s workers, or not opened its storage.");
    if (reader) return reader;
    for (const silent of workers) silent.terminate();
  }
}

/** Likewise the worker that searches. */
async function openCatalog({ search }: Programs, onFailure: (event: Event) => void): Promise<Remote<Catalog>> {
  for (let patience = LOCAL_PATIENCE_MS; ; patience *= 2) {
    const worker = Object.assign(startWorker(search), { onerror: onFailure });
    const catalog = wrap<Catalog>(worker);
    const answers = await Promise.race([
      catalog.getIfAtHand({ collection: null, name: "" }).then(() => true),
      sleep(patience),
    ]);
    if (!answers || patience > LOCAL_PATIENCE_MS)
      showDelay(answers ? undefined : "The browser has not started the worker that searches.");
    if (answers) return catalog;
    worker.terminate();
  }
}

export const isRefusal = ({ kind }: ReaderError) => ["overload", "throttled", "deadline", "unavailable"].includes(kind);
