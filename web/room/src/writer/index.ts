/**
 * Adding, correcting, replacing and deleting. A change counts as made only once the library has acknowledged it. It is kept apart
 * from reading: operators see every write, and one that follows an opening would give that away.
 */

import { isLitter, type Session } from "@lanternfold/reader";
import { byId, counted, input, onClick, setText, showView, size } from "../dom.ts";
import type { Library } from "../library.ts";
import type { Viewer } from "../viewer/index.ts";
import { Batch } from "./batch.ts";
import { startChanging } from "./changing.ts";
import { type Named, catchDrops, named } from "./dropping.ts";

export { finishChanges, tellOfUnfinished } from "./leaving.ts";

const LITTER_NAMED = 5;

export function startWriter(library: Library, session: Session, viewer: Promise<Viewer>) {
  const batch = new Batch(library, viewer);

  function add(files: Named[], folder?: string) {
    if (files.length === 0) return batch.remark(folder ?? "The folder", "Nothing was added: it has no files.");
    const litter = files.map(({ name }) => name).filter(isLitter);
    if (litter.length > 0) {
      const more = litter.length > LITTER_NAMED ? `, and ${counted(litter.length - LITTER_NAMED, "other")}` : "";
      batch.remark(litter.slice(0, LITTER_NAMED).join(", ") + more, "Left out: a system’s or a program’s own file.");
    }
    batch.submit(files.filter(({ name }) => !isLitter(name)).map((file) => ({ ...file, folder })));
  }

  // A sign-in that is renewed may bring another role.
  function showRole() {
    byId("write-tab").hidden = !library.canWrite;
    byId("role").hidden = library.canWrite;
    if (!library.canWrite && !byId("write").hidden) showView("read");
  }
  showRole();
  session.addEventListener("change", () => session.identity && showRole());
  catchDrops(add, () => library.canWrite);
  onClick("read-only-close", () => (byId("read-only").hidden = true));
  for (const [chooser, picker] of [
    ["choose", input("files")],
    ["choose-folder", input("folder")],
  ] as const) {
    onClick(chooser, () => picker.click());
    picker.addEventListener("change", () => {
      const files = [...picker.files!];
      picker.value = "";
      add(files.map(named), files[0]?.webkitRelativePath.split("/")[0] || undefined);
    });
  }
  startChanging(library, batch);
  library.watch(() =>
    setText("limit", `Each can be up to ${size(library.about.documentBytes)}, and is listed under its file name.`),
  );
}
