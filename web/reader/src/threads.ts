/** Calls to an object in another thread, over a `MessagePort`. */

import { type ErrorKind, ReaderError } from "./error.ts";

/** The object's methods, as its caller sees them. */
export type Remote<T> = {
  [Name in keyof T]: T[Name] extends (...args: infer Args) => infer Result
    ? (...args: Args) => Promise<Awaited<Result>>
    : never;
};

type Reply = { id: number; value?: unknown; error?: { kind: ErrorKind; message: string } };

/** Answers calls to the methods of `object`. A result's `transfer`, if it has one, lists buffers that are moved. */
export function serve(port: MessagePort, object: Promise<object>) {
  port.onmessage = async ({ data: { id, method, args } }) => {
    try {
      const value = await ((await object) as Record<string, Function>)[method](...args);
      port.postMessage({ id, value } satisfies Reply, value?.transfer ?? []);
    } catch (error) {
      const { kind, message } = error instanceof ReaderError ? error : new ReaderError("unavailable", String(error));
      port.postMessage({ id, error: { kind, message } } satisfies Reply);
    }
  };
  object.catch(() => {});
}

/** Once `ended` is aborted, every call fails with its reason. */
export function connect<T>(port: MessagePort, ended?: AbortSignal): Remote<T> {
  const waiting = new Map<number, { resolve(value: unknown): void; reject(error: unknown): void }>();
  let calls = 0;
  port.onmessage = ({ data: { id, value, error } }: MessageEvent<Reply>) => {
    if (error) waiting.get(id)?.reject(new ReaderError(error.kind, error.message));
    else waiting.get(id)?.resolve(value);
    waiting.delete(id);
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
      (...args: unknown[]) =>
        call(method, args),
  });
}
