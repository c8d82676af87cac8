/**
 * Checks what a caller gives, since JavaScript has no compiler to do so. An option that was passed over would have a call
 * do something else than was meant, such as write to everybody's collection.
 */

import { ReaderError } from "./error.ts";
import { inModule, wasm } from "./module.ts";

/** No message repeats a value, which may be a name. */
export function checkOptions<T extends object>(options: T, known: readonly (T extends unknown ? keyof T : never)[]): T {
  if (Object.prototype.toString.call(options) !== "[object Object]")
    throw new ReaderError("input", "options are given as an object");
  const unknown = Object.keys(options).find((key) => !(known as readonly PropertyKey[]).includes(key));
  if (unknown === undefined) return options;
  throw new ReaderError("input", `there is no option “${unknown}” here, only ${known.join(", ")}`);
}

export function checkTitle(title: unknown): string | null {
  if (title === null || (typeof title === "string" && title.isWellFormed())) return title;
  throw new ReaderError("input", "a collection is given by its title, or as null");
}

export function checkName(name: string) {
  if (typeof name !== "string" || !name.isWellFormed()) throw new ReaderError("input", "a name must be Unicode");
  inModule(() => wasm.checkName(name));
}

export function checkSnapshot(snapshot: number) {
  if (!Number.isSafeInteger(snapshot) || snapshot < 0)
    throw new ReaderError("input", "a snapshot is given by its number, as a receipt or a listing has it");
}
