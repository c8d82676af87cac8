/** Runs crates/viewer. It imports nothing but its memory, so a document can make it do nothing but trap or take long. */

import type { Question } from "./questions.ts";

/** crates/viewer/build.rs links the module to just this much. */
const MEMORY_BYTES = 256 << 20;
/** An answer becomes objects, and some of those elements, in memory that is not fixed. */
const LONGEST_ANSWER = { inspect: 32 << 20, extract: 32 << 20, decode: 32 << 20, other: 1 << 20 };
const [JSON_BUFFER, ATTACHMENT] = [0, 1];

interface Exports {
  buffer_resize(buffer: number, length: number): void;
  buffer_start(buffer: number): number;
  buffer_length(buffer: number): number;
  answer_question(): void;
}

export class Module {
  readonly memory = new WebAssembly.Memory({ initial: MEMORY_BYTES >> 16, maximum: MEMORY_BYTES >> 16 });
  #program: WebAssembly.Module;
  #document: Uint8Array = new Uint8Array();
  #instance?: Exports;

  constructor(program: WebAssembly.Module) {
    this.#program = program;
    // A system gives memory when it is first written to. If it has not so much, the tab ends now, and not over a document.
    new Uint8Array(this.memory.buffer).fill(1);
  }

  /** Nothing of the last document is kept. */
  load(document: Uint8Array) {
    [this.#document, this.#instance] = [document, undefined];
  }

  /** `null` if the document is damaged, or the answer takes more memory than there is. */
  answer(question: Question): unknown {
    const isFresh = !this.#instance;
    try {
      this.#instance ??= this.#start();
      return this.#exchange(this.#instance, question);
    } catch {
      this.#instance = undefined;
      // The fonts and pictures of other pages may have taken the room.
      return isFresh ? null : this.answer(question);
    }
  }

  #start(): Exports {
    const instance = new WebAssembly.Instance(this.#program, { env: { memory: this.memory } });
    const exports = instance.exports as unknown as Exports;
    this.#write(exports, ATTACHMENT, this.#document);
    this.#exchange(exports, { ask: "load" });
    return exports;
  }

  #exchange(exports: Exports, question: { ask: string }): unknown {
    this.#write(exports, JSON_BUFFER, new TextEncoder().encode(JSON.stringify(question, wellFormed)));
    exports.answer_question();
    const json = this.#view(exports, JSON_BUFFER);
    if (json.length > (LONGEST_ANSWER[question.ask as "other"] ?? LONGEST_ANSWER.other)) return null;
    const answer = JSON.parse(new TextDecoder().decode(json));
    const isPicture = answer && question.ask === "draw";
    return isPicture ? { ...answer, pixels: this.#view(exports, ATTACHMENT).slice().buffer } : answer;
  }

  #write(exports: Exports, buffer: number, bytes: Uint8Array) {
    exports.buffer_resize(buffer, bytes.length);
    this.#view(exports, buffer).set(bytes);
  }

  #view(exports: Exports, buffer: number) {
    return new Uint8Array(this.memory.buffer, exports.buffer_start(buffer), exports.buffer_length(buffer));
  }
}

/** Rust has no string with half a character in it. */
const wellFormed = (_: string, value: unknown) => (typeof value === "string" ? value.replace(/\p{Cs}/gu, "?") : value);
