/** Other names for a file whose own is taken. */

import type { Library } from "../library.ts";
import type { Place, Version } from "../search/index.ts";

/** A name cut into its stem and its ending, such as `.pdf`, which may be empty. */
export function stemAndEnding(name: string): [string, string] {
  const [, stem, ending = ""] = /^(.*?)(\.[a-z][a-z0-9]{1,3})?$/is.exec(name)!;
  return [stem, ending];
}

/** It tries the name below its folder's, and then with a number. Gives the first that is `free`, and what the others hold. */
export async function otherNames(library: Library, { collection, name, folder }: Place & { folder?: string }) {
  const [[stem, ending], taken] = [stemAndEnding(name), [] as Version[]];
  for (let copy = folder ? 1 : 2; ; copy++) {
    const other = copy === 1 ? `${folder}/${name}` : `${stem} (${copy})${ending}`;
    // If that cannot be told now, it is looked at again before the file is sent.
    const holder = await library.holderOf({ collection, name: other }).catch(() => undefined);
    if (!holder) return { free: other, taken };
    taken.push(holder);
  }
}
