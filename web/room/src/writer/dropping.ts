/** Files and folders that are dragged onto the page. */

import { byId, showView } from "../dom.ts";

export interface Named {
  name: string;
  file: File;
}

/** One that was chosen with its folder is named by its path below that. */
export const named = (file: File): Named => ({
  name: file.webkitRelativePath.replace(/^[^/]*\//, "") || file.name,
  file,
});

/** A drop is caught even where it is not allowed, since a browser would open the file and put its name in the history. */
export function catchDrops(beginAdding: () => (files: Named[], folder?: string) => void, isAllowed: () => boolean) {
  const caught = (event: DragEvent) => event.dataTransfer!.types.includes("Files") && (event.preventDefault(), true);
  const welcome = (event: DragEvent) => {
    if (!caught(event)) return;
    event.dataTransfer!.dropEffect = isAllowed() ? "copy" : "none";
    // No drop follows where it is not allowed.
    if (!isAllowed()) byId("read-only").hidden = false;
    else if (byId("write").hidden) showView("write");
    document.body.classList.add("dragging");
  };
  addEventListener("dragenter", welcome);
  addEventListener("dragover", welcome);
  addEventListener("dragleave", () => document.body.classList.remove("dragging"));
  addEventListener("drop", async (event) => {
    document.body.classList.remove("dragging");
    if (!caught(event) || !isAllowed()) return;
    const accept = beginAdding();
    const items = [...event.dataTransfer!.items].filter(({ kind }) => kind === "file");
    const dropped = items.map((item) => ({ entry: item.webkitGetAsEntry(), file: item.getAsFile() }));
    for (const { entry } of dropped) if (entry?.isDirectory) accept(await Array.fromAsync(filesIn(entry)), entry.name);
    const loose = dropped.filter(({ entry }) => !entry?.isDirectory);
    if (loose.length > 0)
      accept(loose.map(({ entry, file }) => (file ? named(file) : unreadable(entry?.name ?? "A file", "it"))));
  });
}

/** It takes its turn like any other file and then fails, so that it is reported as not stored. */
function unreadable(name: string, what: string): Named {
  const arrayBuffer = () => Promise.reject(new Error(`the browser could not read ${what}.`));
  return { name, file: Object.assign(new File([], name), { arrayBuffer }) };
}

/** As `lanternfold put` names them: a folder's files by their paths below it. */
async function* filesIn(entry: FileSystemEntry, prefix?: string): AsyncGenerator<Named> {
  if (entry.isFile) {
    const name = prefix + entry.name;
    const reading = new Promise<File>((found, failed) => (entry as FileSystemFileEntry).file(found, failed));
    return yield reading.then(
      (file) => ({ name, file }),
      () => unreadable(entry.name ? name : `${prefix}(a file with an odd name)`, "it"),
    );
  }
  const below = prefix === undefined ? "" : `${prefix}${entry.name}/`;
  const folder = (entry as FileSystemDirectoryEntry).createReader();
  const next = () => new Promise<FileSystemEntry[]>((found, failed) => folder.readEntries(found, failed));
  try {
    for (let batch; (batch = await next()).length > 0;) {
      for (const child of batch) yield* filesIn(child, below);
    }
  } catch {
    const what = "all of this folder. Files of it that are not listed here were left out; look for an odd name";
    yield unreadable(below || `${entry.name}/`, what);
  }
}
