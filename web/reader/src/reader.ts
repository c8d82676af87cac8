/** Where the caller meets the two halves. This file only carries messages between them, and decides nothing. */

import { checkName, checkOptions, checkSnapshot, checkTitle } from "./arguments.ts";
import type { Bytes } from "./bytes.ts";
import { inDoubt, ReaderError } from "./error.ts";
import type { Start } from "./halves.ts";
import { BLOCKS_IN_A_SEARCH, HEADING_BYTES, RESULTS_LOCATED } from "./limits.ts";
import { Listing, type ListingUpdate } from "./listing.ts";
import { inModule, loadModule, type ModuleSource, wasm } from "./module.ts";
import type { NetworkHalf, News } from "./network/half.ts";
import { sleep, withinPause } from "./network/waiting.ts";
import { type Commit, type DetailsAt, type ListedAt, RecentCommits } from "./recent.ts";
import { ranking, type SearchRequest, type TextDelivery } from "./search.ts";
import type { SecretHalf } from "./secret.ts";
import type { Session } from "./session/session.ts";
import { connect, type Remote } from "./threads.ts";
import type {
  About,
  BlockNumber,
  Check,
  Config,
  DescribeOptions,
  Details,
  GetOptions,
  Hint,
  InCollection,
  LibraryStatus,
  Listed,
  LongClass,
  Progress,
  MoveOptions,
  PutOptions,
  Receipt,
  Retrieved,
  Round,
  Subject,
  TextIndex,
  TextResults,
  WriteOptions,
} from "./types.ts";

/** The first choosing of blocks, whose code is not yet compiled, takes 4 to 11 ms (journal/measurements/attacking-the-search.md). */
const CHOOSING_MS = 50;
/** The pause that hides the making of a large library's page of results. */
const RANKING_MS = 25;
/** An index stays for many times as long as a search takes, so more than this would not be chance. */
const MOST_SEARCH_TRIES = 3;
/** A call to settle waits no longer than this for the one before. */
const SETTLINGS_APART_MS = 1000;

const WRITE_OPTIONS = ["collection", "seen"] as const;
const PUT_OPTIONS = [
  "details",
  "heading",
  "keepDetails",
  "clearDetails",
  "onlyIfSame",
  "isOneOfMany",
  "text",
  "provisional",
] as const;

/** What a reader needs of a worker. */
export interface Thread {
  postMessage(message: unknown, transfer: Transferable[]): void;
  terminate(): unknown;
  onerror: ((event: ErrorEvent) => unknown) | null;
}

export interface Options {
  config: Config;
  session: Session;
  /**
   * Where the newest head, the roster and the catalog are kept: in a page the start of a database's name, and in Node a
   * folder. With `null` they last only as long as the reader, which then cannot notice a rollback between two starts.
   */
  state?: string | null;
  /** Starts `@lanternfold/reader/worker`, for a program that bundles it under a name of its own. It is called twice. */
  worker?: () => Thread;
  /** The bytes of `reader.wasm`, for a page that has fetched them. Otherwise the file beside this script is fetched. */
  wasm?: ModuleSource;
  onProgress?: (progress: Progress) => void;
  /** When to refuse a retrieval, not counting the time that its bytes need to arrive. */
  deadlineMs?: number;
  // It gains privacy, not speed: the first page of 30 real opinions took 0.3 s at worst to draw, and a second hides
  // that. Off because it holds up other tabs, and a program that draws nothing has no use for it. Turn it on in any
  // page that draws. See journal/decisions/timing-a-page.md.
  /**
   * For a page that draws what it gets. Once its latest `get` has been answered or refused, no tab of this origin sends
   * anything to the library for about this long, so that no relay can time the drawing. Only the next `get` ends it early.
   */
  quietMs?: number;
  /** Decides which relay comes first. It is random, so that readers spread over them. */
  home?: number;
}

/** A reader of one library. It never accepts an older snapshot than one that it has seen. */
export class Reader {
  #about!: About;
  #retrievals = 0;
  #onCheck?: (check: Check) => void;
  #collection: string | null = null;
  #hasChosen = false;
  /** As they were when the last commit came. */
  #keys!: Bytes;
  readonly #openCommit = ({ sealed }: Commit, title: string | null) => wasm.changesIn(sealed, this.#keys, title);
  #recent = new RecentCommits(this.#openCommit);
  readonly #session: Session;
  readonly #network: Remote<NetworkHalf>;
  readonly #secret: Remote<SecretHalf>;
  readonly #module: WebAssembly.Module;
  /** For each put that is under way, what gives its document's text. */
  readonly #texts = new Map<number, () => void>();
  #puts = 0;
  /** The highest snapshot that a receipt has named. */
  #written = 0;
  #settling?: Promise<void>;
  #nextSettling?: { snapshot: number; done?: Promise<void> };
  readonly #ended = new AbortController();

  private constructor(module: WebAssembly.Module, options: Options) {
    const { config, session, state = "lanternfold", onProgress, worker, home, deadlineMs, quietMs = 0 } = options;
    const { signal } = this.#ended;
    const [toNetwork, toSecret, between] = Array.from({ length: 3 }, () => new MessageChannel());
    const start = (message: Start) => {
      const thread = worker?.() ?? new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
      thread.onerror = () => this.#ended.abort(new ReaderError("unavailable", "the reader's worker has failed"));
      thread.postMessage(message, [message.caller, message.other]);
      signal.addEventListener("abort", () => thread.terminate());
    };
    const { identity, renewable } = session;
    const setup = { config, identity, renewable, state: state ?? undefined, home, deadlineMs, quietMs };
    start({ half: "network", caller: toNetwork.port2, other: between.port1, module, setup });
    start({ half: "secret", caller: toSecret.port2, other: between.port2, module });
    // Otherwise a browser that is short of room may make the device forget what it has seen.
    if (state !== null && !config.via) globalThis.navigator?.storage?.persist?.().catch(() => {});

    [this.#session, this.#module] = [session, module];
    this.#secret = connect(toSecret.port1, signal);
    this.#network = connect<NetworkHalf, News>(toNetwork.port1, signal, (news) => {
      if ("about" in news) this.#about = news.about;
      if ("check" in news) this.#onCheck?.(news.check);
      if ("commits" in news) {
        if (news.since !== this.#recent.since) this.#recent = new RecentCommits(this.#openCommit, news.since);
        this.#keys = news.keys;
        for (const commit of news.commits) this.#recent.note(commit);
      }
      if ("progress" in news) onProgress?.(news.progress);
      if ("renewed" in news) session.note(config, news.renewed);
      if ("wantsText" in news) this.#texts.get(news.wantsText)?.();
    });
    const signOutIfDue = () => session.identity || this.#network.signOut().catch(() => {});
    session.addEventListener("change", signOutIfDue, { signal });
  }

  /** Starts a worker for each half. Sends nothing to the library yet. */
  static async open(options: Options): Promise<Reader> {
    checkOptions(options, [
      "config",
      "session",
      "state",
      "worker",
      "wasm",
      "onProgress",
      "deadlineMs",
      "quietMs",
      "home",
    ]);
    const reader = new Reader(await loadModule(options.wasm), options);
    try {
      // Both must have loaded all that they will ever need before any document is asked for.
      [reader.#about] = await Promise.all([reader.#network.about(), reader.#secret.ready()]);
      return reader;
    } catch (error) {
      reader.#ended.abort(error);
      throw error;
    }
  }

  /** What the newest roster that the reader knows says of the library. */
  get about(): About {
    return this.#about;
  }

  /** The title of the collection that is chosen, or `null` for everybody's. */
  get collection(): string | null {
    return this.#collection;
  }

  /**
   * Later calls read and write in this collection, and their listings and searches cover it and everybody's. It sends
   * nothing. The reads of somebody who is no member go out like any others, and then fail as `not-authorised`.
   * Until a member of any collection has chosen, even `null`, her writes fail as `input` unless they name one.
   */
  async choose(collection: string | null): Promise<void> {
    [this.#collection, this.#hasChosen] = [checkTitle(collection), true];
    await this.#network.choose(collection);
  }

  get canWrite(): boolean {
    return this.#session.role === "writer";
  }

  /**
   * Retrieves a document so that no coalition of servers within the library's limit learns which.
   *
   * A name that does not exist costs a retrieval like any other, and nothing is answered from a cache. The promise
   * settles at a moment that was set before decoding began. Peers see every call and its `slots`, so never retry,
   * prefetch, skip or lengthen one because of what an earlier one brought.
   */
  async get(name: string, options: GetOptions = {}): Promise<Retrieved> {
    const {
      slots = 1,
      orText = false,
      hint,
      ...rest
    } = checkOptions(options, ["collection", "slots", "orText", "hint"]);
    const { collection = this.#collection } = hint ?? rest;
    checkName(name);
    checkTitle(collection);
    if (![1, 4, 16, 64, 256, 1024].includes(slots)) {
      throw new ReaderError("input", "a retrieval fetches 1, 4, 16, 64, 256 or 1024 slots");
    }
    if (hint) checkHint(hint, name);
    if (rest.collection !== undefined && checkTitle(rest.collection)?.normalize() !== collection?.normalize())
      throw new ReaderError("input", "the hint is of another collection");
    const [number, parts] = [this.#retrievals++, slots === 1 ? hint?.parts : undefined];
    const [, { opened }] = await Promise.all([
      this.#network.retrieve(number, slots, parts?.[0]),
      this.#secret.want(number, { name, slots, orText, hint: parts, collection }),
    ]);
    if (opened!.outcome === "failed") throw new ReaderError(opened!.kind, opened!.why);
    return opened as Retrieved;
  }

  /**
   * Looks up to 12 names up privately, and gives a hint for each, also a missing one. Peers see the call, and neither the
   * names nor their number. They also see whether a `get` has a hint, so locate all of a search's results, always, and
   * nothing else. The promise settles as that of `get` does.
   */
  async locate(names: string[], options: InCollection = {}): Promise<Hint[]> {
    if (!Array.isArray(names)) throw new ReaderError("input", "names are given as an array");
    return this.#locate(
      [...names],
      Array(names.length).fill(this.#collectionIn(checkOptions(options, ["collection"]))),
    );
  }

  async #locate(names: string[], collections: (string | null)[]): Promise<Hint[]> {
    if (names.length > RESULTS_LOCATED) throw new ReaderError("input", "at most 12 names can be located at once");
    for (const name of names) checkName(name);
    const number = this.#retrievals++;
    const [, { opened }] = await Promise.all([
      this.#network.locate(number),
      this.#secret.want(number, { names, collections }),
    ]);
    if (opened!.outcome === "failed") throw new ReaderError(opened!.kind, opened!.why);
    const hints = opened!.outcome === "hints" ? opened!.hints : [];
    return names.map((name, at) => ({ name, collection: collections[at], ...hints[at] }));
  }

  /**
   * What a person should be told before choosing `slots`, as of the last `get` or `refresh`. It is empty if the tenant allows
   * no long retrievals: `get` then fetches one slot, whatever it is asked for. It sends nothing.
   */
  classes(): Promise<LongClass[]> {
    return this.#network.classes();
  }

  /**
   * The details that a document had in the snapshot that `get` found it in, given those in a listing of any snapshot, where
   * the name may have been another case's. It sends nothing, and gives `undefined` if the two are too far apart to tell.
   */
  detailsAt(name: string, snapshot: number, listed?: DetailsAt, collection = this.#collection): Details | undefined {
    return this.#recent.detailsAt(name.normalize(), snapshot, listed, collection);
  }

  /**
   * Likewise, whether a `NAME.txt` that was `listed` as a long PDF's text still was that in the snapshot that `get` found
   * it in. `orText` goes by the name alone, and another upload may have taken that.
   */
  isTextAt(name: string, snapshot: number, listed?: ListedAt, collection = this.#collection): boolean | undefined {
    return this.#recent.isTextAt(name.normalize(), snapshot, listed, collection);
  }

  /**
   * The snapshots after `from`, and up to `to`, in which a document was stored or described. It sends nothing, and gives
   * `undefined` if this reader has not taken in all of their commits.
   */
  writtenBetween(name: string, from: number, to: number, collection = this.#collection): number[] | undefined {
    return this.#recent.writtenBetween(name.normalize(), from, to, collection);
  }

  /**
   * Searches the documents' text privately: peers see that a search was made, and nothing of its subject. Documents that
   * `listing` lacks are left out, so keep it current. The promise settles at a moment that was set before ranking began.
   * `filter` is asked about every document of the listing. A large library needs no listing, so there `Listing.empty` will do,
   * and `filter` sees only the best 12. Give `fetchText` a `court` or a `year` instead.
   */
  async searchText(subject: Subject, listing: Listing, filter?: (listed: Listed) => boolean): Promise<TextResults> {
    if (!(listing instanceof Listing)) throw new ReaderError("input", "a search takes a listing, or `Listing.empty`");
    const delivery = await this.fetchText(subject);
    // Step 6 of a search.
    return withinPause(...ranking(delivery, listing, filter));
  }

  /**
   * All of `searchText` that the network sees, for a page that calls `rankText` in a worker and has set `quietMs`. In a
   * large library it brings the one page of `request`, and other filters or a further page take another search.
   */
  async fetchText(subject: Subject, request: SearchRequest = {}): Promise<TextDelivery> {
    checkOptions(subject, ["text", "names", "citing", "citations", "inCollection", "collection"]);
    checkOptions(request, ["q", "court", "year", "after", "offset", "limit"]);
    // They are used only once the header has come, and the caller may change its own meanwhile.
    const within = structuredClone({ ...subject, collection: this.#collectionIn(subject) });
    request = { ...request };
    // Its results are those of the listing, which is the chosen collection's.
    if (!("names" in subject) && within.collection !== this.#collection)
      throw new ReaderError("input", "choose a collection before you search its text");
    for (let tries = 1; ; tries++) {
      try {
        return await this.#fetchRounds(within, request);
      } catch (error) {
        if (!(error instanceof ReaderError && error.kind === "superseded") || tries === MOST_SEARCH_TRIES) throw error;
      }
    }
  }

  async #fetchRounds(subject: Subject & { collection: string | null }, request: SearchRequest): Promise<TextDelivery> {
    // Step 2 of a search: learn the header.
    const [index, searchable]: [TextIndex, Bytes] = await this.#network.textIndex();
    const { switched } = index;
    if (switched === 0) return { subject, switched };
    const search = inModule(() => new wasm.Search(searchable, undefined, subject, request));
    const hasRecords = search.hasRecords();
    if ("names" in subject && !hasRecords) return { subject, switched: 0 };

    // A round that does not verify changes nothing of what follows, and is told at the end.
    let blocks: Bytes[] | undefined = [];
    let failure: ReaderError | undefined;
    for (let next = search.next(); next;) {
      // Steps 3 to 5: choose the blocks, and fetch and verify them.
      const { round, pauseMs } = next;
      const numbers: BlockNumber[] = await withinPause(Math.max(CHOOSING_MS, pauseMs), () => search.step(blocks));
      next = search.next();
      const brought = await this.#fetchRound(index, round, numbers, !next && !hasRecords);
      [blocks, failure] = brought instanceof ReaderError ? [undefined, failure ?? brought] : [brought, failure];
    }
    if (!hasRecords) {
      search.free();
      if (failure) throw failure;
      const all = index.generations.reduce((sum, generation) => sum + generation.blocks, 0);
      const [directories, most] = [wasm.Search.directories(), Math.min(all, BLOCKS_IN_A_SEARCH)];
      return { subject, switched, fetched: { searchable, directories, blocks: blocks!, most } };
    }
    const { names, padded } = await withinPause(CHOOSING_MS, () => {
      const names: [name: string, isInCollection: boolean][] = search.takeRecords(blocks);
      return { names, padded: Array.from({ length: RESULTS_LOCATED }, (_, at) => names[at] ?? ["no result", false]) };
    });
    // The index may not know yet that one of them has been deleted.
    const located = await this.#locate(
      padded.map(([name]) => name),
      padded.map(([, isInCollection]) => (isInCollection ? subject.collection : null)),
    );
    const tally = await this.#network.tally();
    return withinPause(RANKING_MS, () => {
      if (failure) throw failure;
      const hints = located.slice(0, names.length).map((hint) => [...hint.parts]);
      const { ranked, places, written, described } = inModule(() => search.page(switched, tally, hints));
      const found = { ...ranked, described, hints: places.map((at: number) => located[at]) };
      return { subject, switched, found: "citing" in subject ? { ...found, citedWritten: written } : found };
    });
  }

  /** The index of the documents' text that readers search. Its `switched` is 0 if the library has none. */
  async textIndex(): Promise<TextIndex> {
    return (await this.#network.textIndex())[0];
  }

  /**
   * Fetches up to 16 of its blocks. Peers see that a search was made, and neither which blocks nor how many. A number
   * that is out of range gives an empty block. The promise settles as that of `get` does, and the same rules apply.
   * In an index of over about a million texts, a block also comes back empty if its two hands are needed for those before it.
   *
   * After the error `superseded`, which depends on no block, call `textIndex` and ask again.
   */
  async getBlocks(index: TextIndex, numbers: BlockNumber[]): Promise<Uint8Array<ArrayBuffer>[]> {
    if (numbers.length > BLOCKS_IN_A_SEARCH) throw new ReaderError("input", "a search fetches at most 16 blocks");
    const round = index.round ?? { switched: index.switched, blocks: BLOCKS_IN_A_SEARCH };
    const brought = await this.#fetchRound(index, round, numbers, true);
    if (brought instanceof ReaderError) throw brought;
    return brought;
  }

  /** Blocks that do not verify give an error as a value. */
  async #fetchRound({ generations }: TextIndex, round: Round, numbers: BlockNumber[], isLast: boolean) {
    const inRange = (number: number) => (number === number >>> 0 ? number : 2 ** 32 - 1);
    const pairs = numbers.map(({ generation, block }): [number, number] => [inRange(generation), inRange(block)]);
    const number = this.#retrievals++;
    const [, { opened }] = await Promise.all([
      this.#network.retrieveBlocks(number, round, isLast),
      this.#secret.want(number, { round, generations, numbers: pairs }),
    ]);
    if (opened!.outcome === "failed") return new ReaderError("verification", opened!.why);
    return opened!.outcome === "blocks" ? opened!.blocks.slice(0, numbers.length) : [];
  }

  /** Brings the index, which is all that `get` needs, up to the newest snapshot. Call it early to speed the first `get`. */
  refresh(): Promise<number> {
    return this.#network.refresh();
  }

  /** Goes on after the error `loss`. Call it only once a person has been told. Resolves to what was given up, in words. */
  acceptLoss(): Promise<string | undefined> {
    return this.#network.acceptLoss();
  }

  /**
   * From the first `refresh` or `get` on, asks a relay for news about twice a second and leaves queries with it, so that
   * a `get` takes one round trip. For a reader that stays open.
   */
  follow(): Promise<void> {
    return this.#network.follow();
  }

  /**
   * Refreshes the index, the listing and the status now and about every `everyMs`, and the listing after each write, or
   * within seconds of hearing of another's, though ever less often while those go on. Call it once.
   * Unlike a timer of the caller's, it goes on while the caller's thread is busy with a document.
   */
  keepCurrent(everyMs: number, onCheck: (check: Check) => void): Promise<void> {
    this.#onCheck = onCheck;
    return this.#network.keepCurrent(everyMs);
  }

  /**
   * Stops `keepCurrent`, or lets it go on, and resolves once it has nothing under way. In WebKit a worker's requests wait for
   * the page's thread. So a page there must not `follow`, and must hold the clock from before a `get` until it stops drawing.
   */
  holdClock(isHeld: boolean): Promise<void> {
    return this.#network.holdClock(isHeld);
  }

  /**
   * The way to the newest listing. The first update of a reader holds the whole listing, and later ones only what has
   * changed, so every one must be given to `Listing.updated`, in order. With `stored`, it sends nothing and gives what
   * the device has kept, or `undefined`. Peers see that this device lists, so never let the call depend on what was read.
   */
  updateListing(options?: { stored?: false }): Promise<ListingUpdate>;
  updateListing(options: { stored?: boolean }): Promise<ListingUpdate | undefined>;
  async updateListing(options: { stored?: boolean } = {}): Promise<ListingUpdate | undefined> {
    if (!checkOptions(options, ["stored"]).stored) await this.refreshListing();
    const collection = this.#collection;
    const update = await this.#network.updateListing();
    return update && { ...update, collection, module: this.#module };
  }

  /** All of `updateListing` that the network sees. It resolves to the snapshot that a `stored` update then leads to. */
  refreshListing(): Promise<number> {
    return this.#network.refreshListing();
  }

  /** Every node's state, as a relay reports it. */
  status(): Promise<LibraryStatus> {
    return this.#network.status();
  }

  /** Stores or replaces a document. Every retrieval that starts after this returns sees it. Uploads are not private. */
  async put(name: string, bytes: Uint8Array, options: PutOptions = {}): Promise<Receipt> {
    const { details, heading, text, ...rest } = this.#checkWrite(
      name,
      checkOptions(options, [...WRITE_OPTIONS, ...PUT_OPTIONS]),
    );
    // Anything else would be stored as other bytes. `instanceof` would refuse one that another frame had made.
    if (bytes?.[Symbol.toStringTag] !== "Uint8Array") throw new ReaderError("input", "a document must be a Uint8Array");
    // A worker is handed shared memory itself, which the caller may fill anew before that has read it.
    if (bytes.buffer[Symbol.toStringTag] !== "ArrayBuffer") bytes = new Uint8Array(bytes);
    const title = heading?.pdfTitle && startOf(heading.pdfTitle);
    const write = {
      ...rest,
      details: given(details === undefined ? {} : details),
      heading: heading && { pdf_title: title, text: startOf(heading.text ?? "") },
    };
    const [number, thrown] = [this.#puts++, [] as unknown[]];
    const readText = async () => ({ text: await text!() });
    this.#texts.set(number, async () => {
      const outcome = await readText().catch((error) => void thrown.push(error));
      await this.#network.giveText(number, outcome).catch(() => {});
    });
    return this.#write(() => this.#network.put(name, bytes, write, text && number))
      .catch((error) => Promise.reject(thrown[0] ?? error))
      .finally(() => this.#texts.delete(number));
  }

  /** Acknowledges the provisional writes up to this snapshot: every retrieval that starts afterwards sees them. */
  async settle(snapshot: number): Promise<void> {
    checkSnapshot(snapshot);
    // A number that no receipt bears out may be wrong, and must not make the others' calls fail.
    if (snapshot > this.#written) return this.#writing(() => this.#network.settle(snapshot));
    // Calls that come while one is under way share the next, so that a folder does not take one for each file.
    const next = (this.#nextSettling ??= { snapshot });
    next.snapshot = Math.max(next.snapshot, snapshot);
    return (next.done ??= Promise.race([this.#settling, sleep(SETTLINGS_APART_MS)]).then(() => {
      const settling = this.#writing(() => this.#network.settle(next.snapshot));
      [this.#nextSettling, this.#settling] = [undefined, settling.catch(() => {})];
      return settling;
    }));
  }

  /** Deletes a document, and with a long PDF its text. */
  async delete(name: string, options: WriteOptions = {}): Promise<Receipt> {
    const write = this.#checkWrite(name, checkOptions(options, WRITE_OPTIONS));
    return this.#write(() => this.#network.delete(name, write));
  }

  /**
   * Renames a document, or with a trailing `/` all under a prefix, with their details and their history. It fails as `exists`
   * if a new name is taken, and after any other failure it can be repeated. If there was nothing to move, the receipt says so.
   */
  async move(name: string, to: string, options: MoveOptions = {}): Promise<Receipt> {
    const write = this.#checkWrite(name, checkOptions(options, [...WRITE_OPTIONS, "toCollection", "replace"]));
    checkName(to);
    const toCollection = "toCollection" in options ? checkTitle(options.toCollection) : write.collection;
    return this.#write(() => this.#network.moveAll(name, to, { ...write, toCollection }));
  }

  /** Replaces all of a document's details, without sending or retrieving it. If it does not exist, nothing changes. */
  async describe(name: string, details: Details, options: DescribeOptions = {}): Promise<Receipt> {
    const write = this.#checkWrite(name, checkOptions(options, [...WRITE_OPTIONS, "guessed"]));
    if (details === undefined) throw new ReaderError("input", "give the details, or {} to remove them all");
    return this.#write(() => this.#network.describe(name, { ...write, details: given(details) }));
  }

  /** Finishes storing the catalog, and ends both workers. Operations that are still under way fail. */
  async close(): Promise<void> {
    await this.#network.tidy().catch(() => {});
    this.#ended.abort(new ReaderError("unavailable", "the reader has been closed"));
  }

  async #write(call: () => Promise<Receipt>): Promise<Receipt> {
    const receipt = await this.#writing(call);
    this.#written = Math.max(this.#written, receipt.snapshot);
    return receipt;
  }

  /** The end of the reader does not take back what has been sent. */
  async #writing<T>(call: () => Promise<T>): Promise<T> {
    const { signal } = this.#ended;
    signal.throwIfAborted();
    return call().catch((error) => Promise.reject(error === signal.reason ? inDoubt(error.message) : error));
  }

  /** The options with the write's collection, which no later choice changes. */
  #checkWrite<T extends WriteOptions>(name: string, options: T): T {
    checkName(name);
    // JSON would make nothing of a `NaN`, and so the write unconditional.
    if (options.seen !== undefined) checkSnapshot(options.seen);
    if (!this.canWrite) throw new ReaderError("not-authorised", "this is a reader's sign-in; writing takes a writer's");
    const isChosen = this.#hasChosen || "collection" in options;
    return { ...options, collection: this.#collectionIn(options), isChosen };
  }

  /** One that is given as `undefined` was meant to be some collection, so it does not stand for the chosen one. */
  #collectionIn(options: object): string | null {
    return "collection" in options ? checkTitle(options.collection) : this.#collection;
  }
}

function given(details: Details): Details {
  checkOptions(details, ["title", "date", "docket", "court", "citations", "custom", "guessed"]);
  // An empty field of a form is no date.
  return { ...details, date: details.date || undefined };
}

/** As much of a heading as a librarian reads. */
function startOf(text: string): string {
  if (typeof text !== "string") throw new ReaderError("input", "a heading's text and title are strings");
  const { read } = new TextEncoder().encodeInto(text, new Uint8Array(HEADING_BYTES));
  return text.slice(0, read).toWellFormed();
}

function checkHint(hint: Hint, name: string) {
  try {
    wasm.Wish.hinted(hint.name, ...hint.parts, false).free();
  } catch {
    throw new ReaderError("input", "the hint is damaged");
  }
  if (hint.name.normalize() !== name.normalize()) throw new ReaderError("input", "the hint is another name's");
}
