/**
 * Adding, correcting, replacing and deleting. A change counts as made only once the library has acknowledged it. It is kept apart
 * from reading: operators see every write, and one that follows an opening would give that away.
 */

import { isLitter, type Session } from "@lanternfold/reader";
import { byId, counted, input, onClick, setText, showView, size } from "../dom.ts";
import type { Library } from "../library.ts";
import type { Openings } from "../opening.ts";
import type { Viewer } from "../viewer/index.ts";
import { Batch } from "./batch.ts";
import { startChanging } from "./changing.ts";
import { type Destination, startDestination } from "./destination.ts";
import { type Named, catchDrops, named } from "./dropping.ts";
import { privilegedAmong } from "./exports.ts";
import { forgetUnfinished } from "./leaving.ts";
import { OpenedVersions } from "./opened.ts";
import { Questions } from "./questions.ts";

export { finishChanges, tellOfUnfinished } from "./leaving.ts";

const MOST_NAMED = 5;

export function startWriter(library: Library, session: Session, viewer: Promise<Viewer>, openings: Openings) {
  const [questions, destinationNow] = [new Questions(library, openings), startDestination(library)];
  const opened = new OpenedVersions(library);
  openings.onAsked = () => opened.noteAsked();
  openings.onOpened = (version, isSaved) => opened.note(version, isSaved);
  const batch = new Batch(library, viewer, questions, opened);
  questions.onObstacle = (subject, words) => batch.remark(subject, words);

  function leaveOut(names: string[], why: string) {
    const more = names.length > MOST_NAMED ? `, and ${counted(names.length - MOST_NAMED, "other")}` : "";
    if (names.length > 0) batch.remark(names.slice(0, MOST_NAMED).join(", ") + more, `Left out: ${why}.`);
  }

  /** The destination is the one that the page shows now, however long the files take to list. */
  const beginAdding = () => add.bind(null, destinationNow());

  function add(destination: Destination, files: Named[], folder?: string) {
    if (files.length === 0) return batch.remark(folder ?? "The folder", "Nothing was added: it has no files.");
    const names = files.map(({ name }) => name);
    const privileged = privilegedAmong(names, folder);
    leaveOut(names.filter(isLitter), "a system’s or a program’s own file");
    leaveOut(
      [...privileged],
      "an export’s history or collections. Add a collection’s folder “documents” to that collection",
    );
    const wanted = files.filter(({ name }) => !isLitter(name) && !privileged.has(name));
    const common = { folder, isOneOfMany: Boolean(folder) || wanted.length > 1, ...destination };
    batch.submit(wanted.map((file) => ({ ...file, ...common })));
  }

  // A sign-in that is renewed may bring another role.
  function showRole() {
    byId("write-tab").hidden = !library.canWrite;
    byId("role").hidden = library.canWrite;
    if (!library.canWrite && !byId("write").hidden) showView("read");
  }
  showRole();
  if (library.canWrite) forgetUnfinished();
  session.addEventListener("change", () => session.identity && showRole());
  catchDrops(beginAdding, () => library.canWrite);
  onClick("read-only-close", () => (byId("read-only").hidden = true));
  for (const [chooser, picker] of [
    ["choose", input("files")],
    ["choose-folder", input("folder")],
  ] as const) {
    onClick(chooser, () => picker.click());
    picker.addEventListener("change", () => {
      const files = [...picker.files!];
      picker.value = "";
      beginAdding()(files.map(named), files[0]?.webkitRelativePath.split("/")[0] || undefined);
    });
  }
  startChanging(library, batch, questions, destinationNow);
  library.watch(() =>
    setText("limit", `Each can be up to ${size(library.about.documentBytes)}, and is listed under its file name.`),
  );
}
