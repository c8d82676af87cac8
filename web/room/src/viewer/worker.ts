/** The worker that holds the module, so that a document which takes too long can be stopped. */

import { Module } from "./module.ts";
import type { Question } from "./questions.ts";

/** The first is the program. A question comes with its document if that is another than the last one's. */
export type Message = WebAssembly.Module | { question: Question; document?: Uint8Array };

let module: Module;

onmessage = ({ data }: MessageEvent<Message>) => {
  if (data instanceof WebAssembly.Module) return ((module = new Module(data)), postMessage(null));
  if (data.document) module.load(data.document);
  const answer = module.answer(data.question) as { pixels?: ArrayBuffer } | null;
  postMessage(answer, { transfer: answer?.pixels ? [answer.pixels] : [] });
};
