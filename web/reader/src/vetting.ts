/** The command's rules for what is uploaded. They send nothing, and need a thread that has a reader or a listing. */

import { inModule, wasm } from "./module.ts";
import type { Caution, Details, PutOptions } from "./types.ts";

/** What could be read of a PDF's pages, of which the first four give its heading. */
export interface FirstPages {
  title?: string;
  pages: string[];
  areScans: boolean[];
  isPartial?: boolean;
  isTooLong?: boolean;
}

/** The `heading` to put a file with, and what its writer should be told. */
export function vet(
  name: string,
  file: Uint8Array,
  pdf?: FirstPages,
): Pick<PutOptions, "heading"> & { caution?: Caution } {
  const { heading, caution } = inModule(() => wasm.vet(name, file, pdf));
  return { heading: heading ? { ...heading, pdfTitle: heading.pdfTitle ?? undefined } : undefined, caution };
}

/** Whether a path leads to something that a system or a program keeps beside people's files, such as `Thumbs.db`. */
export function isLitter(path: string): boolean {
  return inModule(() => wasm.isLitter(path));
}

/** Details from the fields of a form. It throws an `input` error that says what to mend. */
export function readDetails(form: { [Field in keyof Details]?: string }): Details {
  return inModule(() => wasm.readDetails(form));
}
