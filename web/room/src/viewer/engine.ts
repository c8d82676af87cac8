/** Puts one question at a time to the viewer's worker, and replaces a worker that does not answer. */

import { sleep } from "../dom.ts";
import { addressOf, startWorker } from "../workers.ts";
import type { Answer, Question } from "./questions.ts";
import type { Message } from "./worker.ts";

/** A page that was scanned in colour at 600 dpi takes a third of a second. */
const PATIENCE_SECONDS = { page: 10, inspect: 120 };
/** Chromium lets a busy worker run for 2 s after it is terminated. Its memory must be free before the next takes as much. */
const ENDING_MS = 3000;

/** It says nothing of the document, since the device may have been busy. */
export class TooSlow extends Error {}

/** Resolves to `undefined` if the document is damaged or too large, or is no longer wanted. */
export type Ask = <Asked extends Question>(question: Asked) => Promise<Answer<Asked> | undefined>;

export class Engine {
  #address: string;
  #program: WebAssembly.Module;
  #worker!: Worker;
  #loaded?: Uint8Array;
  /** Resolves when the worker is free. */
  #turn: Promise<unknown>;

  /** Both are at hand, so that replacing the worker asks nothing of the host. */
  constructor(script: Uint8Array<ArrayBuffer>, program: WebAssembly.Module) {
    [this.#address, this.#program] = [addressOf(script), program];
    this.#turn = this.#start();
  }

  /** Rejects if the device cannot spare the worker's memory. */
  get ready() {
    return this.#turn;
  }

  about(document: Uint8Array, signal?: AbortSignal): Ask {
    return (question) =>
      new Promise((resolve, reject) => {
        const replace = async (problem: Error) => {
          this.#worker.terminate();
          reject(problem);
          await sleep(ENDING_MS);
          await this.#start().catch(() => {});
        };
        this.#turn = this.#turn.then(async () => {
          if (signal?.aborted) return resolve(undefined);
          const message = { question, document: document === this.#loaded ? undefined : document };
          this.#loaded = document;
          const seconds = ["inspect", "extract"].includes(question.ask)
            ? PATIENCE_SECONDS.inspect
            : PATIENCE_SECONDS.page;
          await this.#call(message, seconds, signal).then((answer) => resolve((answer ?? undefined) as never), replace);
        });
      });
  }

  #start() {
    [this.#worker, this.#loaded] = [startWorker(this.#address), undefined];
    return this.#call(this.#program, Infinity);
  }

  #call(message: Message, seconds: number, signal?: AbortSignal): Promise<unknown> {
    let timer: ReturnType<typeof setInterval>;
    return new Promise((resolve, reject) => {
      // Second by second, so that a suspension of the tab counts as one. What nobody wants has a last second.
      const count = () => (seconds = Math.min(seconds - 1, signal?.aborted ? 1 : Infinity));
      timer = setInterval(() => count() > 0 || reject(new TooSlow()), 1000);
      this.#worker.onmessage = ({ data }) => resolve(data);
      this.#worker.onerror = () => reject(new Error("the browser cannot give the viewer the memory that it needs"));
      this.#worker.postMessage(message);
    }).finally(() => clearInterval(timer));
  }
}
