/** Calls to an object in another thread, over a `MessagePort`. */

import { errorOf, type Problem, problemOf } from "./error.ts";
import { afterHiding, endOfHiding } from "./network/waiting.ts";

/** The object's methods, as its caller sees them. */
export type Remote<T> = {
  [Name in keyof T]: T[Name] extends (...args: infer Args) => infer Result
    ? (...args: Args) => Promise<Awaited<Result>>
    : never;
};

/** A reply, or `news` that nobody asked for. They share the port, and so keep their order. */
type Message<News> = { id: number; value?: unknown; error?: Problem } | { news: News };

type Methods = Record<string, (...args: unknown[]) => { transfer?: Transferable[] } | undefined>;

/** Answers calls to the methods of `object`. A result's `transfer`, if it has one, lists buffers that are moved. */
export function serve(port: MessagePort, object: Promise<object>) {
  port.onmessage = async ({ data: { id, method, args } }) => {
    try {
      const value = await ((await object) as Methods)[method](...args);
      port.postMessage({ id, value }, value?.transfer ?? []);
    } catch (error) {
      port.postMessage({ id, error: problemOf(error) });
    }
  };
  object.catch(() => {});
}

/** Once `ended` is aborted, every call fails with its reason. */
export function connect<T, News = never>(
  port: MessagePort,
  ended?: AbortSignal,
  onNews?: (news: News) => void,
): Remote<T> {
  const waiting = new Map<number, { resolve(value: unknown): void; reject(error: unknown): void }>();
  let calls = 0;
  port.onmessage = ({ data }: MessageEvent<Message<News>>) => {
    if ("news" in data) return onNews?.(data.news);
    if (data.error) waiting.get(data.id)?.reject(errorOf(data.error));
    else waiting.get(data.id)?.resolve(data.value);
    waiting.delete(data.id);
  };
  ended?.addEventListener("abort", () => {
    waiting.forEach(({ reject }) => reject(ended.reason));
    port.close();
  });
  const call = (method: string | symbol, args: unknown[]) =>
    new Promise((resolve, reject) => {
      ended?.throwIfAborted();
      waiting.set(++calls, { resolve, reject });
      port.postMessage({ id: calls, method, args });
    });
  return new Proxy({} as Remote<T>, {
    get:
      (_, method) =>
      async (...args: unknown[]) =>
        // The caller may change its arguments meanwhile.
        endOfHiding() ? afterHiding(call.bind(null, method, structuredClone(args))) : call(method, args),
  });
}
