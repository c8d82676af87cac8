/** Where a reader in Node remembers: in the command's own folder, so that each program knows what the others have seen. */

import { homedir } from "node:os";
import { join, resolve } from "node:path";
import { FolderStore } from "./folder.ts";

export const dataFolder = () => resolve(process.env.XDG_DATA_HOME || join(homedir(), ".local/share"), "lanternfold");

/** The names are those of `crates/client/src/options.rs` and `state/folder.rs`. */
export function storeIn(state: string, library: string): FolderStore {
  const parent = state === dataFolder() ? join(state, "state") : state;
  return new FolderStore(join(parent, library.toLowerCase().slice(0, 16)), join(state, `web-${library}`));
}
