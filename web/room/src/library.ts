/**
 * Everything that the page sends to the library starts here.
 *
 * There are three causes: the clock, a person's request for a status or a write, and an opening, which is one
 * retrieval and nothing else. None looks at a name that is read, or at how a retrieval ended.
 */

import {
  type Config,
  type LibraryStatus,
  type ListingUpdate,
  type Progress,
  type PutOptions,
  type Retrieved,
  type Session,
  type Slots,
  Reader,
  ReaderError,
} from "@lanternfold/reader";
import { transfer, wrap } from "comlink";
import { sleep } from "./dom.ts";
import type { Catalog } from "./search/worker.ts";
import { startWorker } from "./workers.ts";

const REFRESH_SECONDS = 300;
/** Until there is a catalog nothing can be searched, so the first one is tried for more often. */
const FIRST_CATALOG_RETRY_SECONDS = 5;
/** So that the page does not go on reporting an outage long after its end. */
const OUTAGE_RETRY_SECONDS = 30;
const COMMAND_POLL_MS = 1000;

/** Started at once, so that it is ready when the listing is. */
const catalog = wrap<Catalog>(startWorker("search.js"));

/** What the page knows without asking anyone. */
export interface Overview {
  catalog?: Awaited<ReturnType<Catalog["update"]>>;
  download?: Progress;
  refreshProblem?: ReaderError;
  status?: LibraryStatus & { asked: number };
  statusProblem?: ReaderError;
  /** Whether the last opening was refused, with no status since. It changes what is shown, and never what is sent. */
  wasRefused?: boolean;
  hasExpired?: boolean;
  /** Of `lanternfold open`, if that serves the page: whether it has ended, and what it knows of the library's history. */
  command?: { hasStopped: boolean; snapshot?: number; objection?: string };
}

export class Library {
  readonly search = catalog.search;
  readonly lookUp = catalog.get;
  overview: Overview = {};
  #key!: string;
  #reader!: Reader;
  #watchers: (() => void)[] = [];
  #listingUpdates: Promise<unknown> = Promise.resolve();
  #nextRefresh?: Promise<ReaderError | undefined>;

  static async open(config: Config & { refreshSeconds?: number }, session: Session): Promise<Library> {
    const library = new Library();
    library.#key = config.library;
    const onProgress = (download: Progress) => download.of === "listing" && library.#note({ download });
    library.#reader = await Reader.open({ config, session, onProgress, worker: () => startWorker("network.js") });
    library.#keepCurrent(config.refreshSeconds ?? REFRESH_SECONDS);
    if (config.via) {
      await library.#askCommand();
      setInterval(() => library.#askCommand(), COMMAND_POLL_MS);
    }
    return library;
  }

  get about() {
    return this.#reader.about;
  }

  get canWrite() {
    return this.#reader.canWrite;
  }

  /** Calls `watcher` now, and whenever the overview changes. */
  watch(watcher: () => void) {
    this.#watchers.push(watcher);
    watcher();
  }

  async retrieve(name: string, slots: Slots, orText: boolean): Promise<Retrieved | ReaderError> {
    const { objection, snapshot = 0 } = this.overview.command ?? {};
    if (objection) return new ReaderError("verification", objection);
    const outcome = await this.#attempt(this.#reader.get(name, { slots, orText }));
    this.#note({ wasRefused: outcome instanceof ReaderError && isRefusal(outcome) });
    if (outcome instanceof ReaderError || outcome.snapshot >= snapshot) return outcome;
    return new ReaderError("verification", "the library shows an older snapshot than this computer has seen");
  }

  put(name: string, bytes: Uint8Array, options: PutOptions) {
    return this.#write(this.#reader.put(name, bytes, options));
  }

  delete(name: string) {
    return this.#write(this.#reader.delete(name));
  }

  /** Asks for the status and the newest catalog. */
  async check() {
    const askStatus = async () => {
      const status = await this.#attempt(this.#reader.status());
      if (status instanceof ReaderError) this.#note({ status: undefined, statusProblem: status });
      else this.#note({ status: { ...status, asked: Date.now() }, statusProblem: undefined, wasRefused: false });
    };
    await Promise.all([this.refresh(), askStatus()]);
  }

  /** Resolves once search shows a snapshot no older than this call. Calls that wait together share one refresh. */
  refresh(): Promise<ReaderError | undefined> {
    return (this.#nextRefresh ??= this.#inTurn(async () => {
      this.#nextRefresh = undefined;
      const update = await this.#attempt(this.#reader.updateListing());
      const refreshProblem = update instanceof ReaderError ? update : undefined;
      if (!(update instanceof ReaderError)) await this.#index(update);
      this.#note({ refreshProblem, download: undefined });
      return refreshProblem;
    }));
  }

  async #keepCurrent(periodSeconds: number) {
    // A catalog kept from last time can be searched while the library is out of reach.
    const kept = this.#reader.updateListing({ stored: true }).catch(() => undefined);
    this.#inTurn(async () => this.#index(await kept));
    // On a first visit the index, which only openings need, leaves the line to the listing. Later, a document may be
    // open, and drawing it would show in the gap between two requests that this thread made one after the other.
    for (let isFirstVisit = !(await kept); ; isFirstVisit = !this.overview.catalog) {
      const refreshIndex = () => this.#attempt(this.#reader.refresh());
      await Promise.all([this.check(), isFirstVisit ? this.refresh().then(refreshIndex) : refreshIndex()]);
      const { catalog, status, refreshProblem } = this.overview;
      const isAnswering = !refreshProblem && status && status.sharesUp >= status.sharesNeeded;
      const seconds = !catalog ? FIRST_CATALOG_RETRY_SECONDS : isAnswering ? periodSeconds : OUTAGE_RETRY_SECONDS;
      // Drawing a PDF can make this thread's timers late. A wait of random length hides by how much.
      const [random] = crypto.getRandomValues(new Uint32Array(1));
      await sleep(1000 * Math.min(seconds, periodSeconds) * (0.75 + random / 2 ** 33));
    }
  }

  /** The command remembers heads across its starts, which a page at a new port cannot. Asking it sends nothing further. */
  async #askCommand() {
    const overview = await fetch("v1/overview")
      .then((reply) => (reply.ok ? reply.json() : null))
      .catch(() => null);
    const problem = overview?.refresh_problem;
    const objection = problem?.error === "verification" ? problem.message : undefined;
    const command = { hasStopped: !overview, snapshot: overview?.catalog?.snapshot, objection };
    if (JSON.stringify(command) !== JSON.stringify(this.overview.command)) this.#note({ command });
  }

  async #write<Receipt>(sent: Promise<Receipt>): Promise<Receipt | ReaderError> {
    const outcome = await this.#attempt(sent);
    if (!(outcome instanceof ReaderError)) this.refresh();
    return outcome;
  }

  async #index(update: ListingUpdate | undefined) {
    if (update) this.#note({ catalog: await catalog.update(this.#key, transfer(update, update.transfer)) });
  }

  /** Each update of the listing builds on the one before. */
  #inTurn<T>(step: () => Promise<T>): Promise<T> {
    return (this.#listingUpdates = this.#listingUpdates.then(step, step));
  }

  async #attempt<T>(call: Promise<T>): Promise<T | ReaderError> {
    try {
      const value = await call;
      if (this.overview.hasExpired) this.#note({ hasExpired: false });
      return value;
    } catch (error) {
      if (!(error instanceof ReaderError)) throw error;
      if (error.kind === "sign-in-expired") this.#note({ hasExpired: true });
      return error;
    }
  }

  #note(news: Overview) {
    this.overview = { ...this.overview, ...news };
    for (const watcher of this.#watchers) watcher();
  }
}

export const isRefusal = ({ kind }: ReaderError) => ["overload", "throttled", "deadline", "unavailable"].includes(kind);
