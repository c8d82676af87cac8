/** Asks what is to become of one version of a document. Each question shows that version, and gives a change of no other. */

import { readersOf, whereIs } from "../collections.ts";
import { ask, byId, confirm, input, setText } from "../dom.ts";
import type { Library } from "../library.ts";
import type { Openings } from "../opening.ts";
import type { Place, Version } from "../search/index.ts";
import { askForDetails } from "./correcting.ts";
import { givenIn } from "./details.ts";
import { askForPlace } from "./moving.ts";
import { stemAndEnding } from "./naming.ts";
import { type Change, changeOf } from "./sending.ts";

const UNINDEXED =
  "Not changed: its details could not be looked up, or are newer than the index. Find it again in a while.";

export class Questions {
  /** Told why a question cannot be asked. */
  onObstacle: (subject: string, words: string) => void = () => {};
  #library: Library;
  #openings: Openings;

  constructor(library: Library, openings: Openings) {
    this.#library = library;
    this.#openings = openings;
  }

  async correction(held: Version, refused?: Change): Promise<Change | undefined> {
    // Saving would erase the details that the form could not show.
    if (held.outdated) return void this.onObstacle(this.#subject(held), UNINDEXED);
    const namesake = this.#namesake(held);
    const details = await askForDetails(this.#subject(held) + (namesake && `.${namesake}`), held, refused);
    return details && { ...changeOf(held), details };
  }

  async move(held: Version, tried?: Place): Promise<Change | undefined> {
    // The library would take it for all that is under that name.
    if (held.name.endsWith("/")) return void this.onObstacle(this.#subject(held), "Not moved: its name ends in /.");
    const to = await askForPlace(this.#library, held, tried);
    return to && { ...changeOf(held), to };
  }

  async deletion(held: Version): Promise<Change | undefined> {
    const gone = `${this.#subject(held)} will be gone for ${readersOf(held.collection)}.${this.#namesake(held)}`;
    const detail = `${gone} Only the library’s admin can bring it back.`;
    if (await confirm("Delete this document?", detail, "Delete")) return changeOf(held);
  }

  /** If the person `hasAgreed` to lose the old file, they are asked only if its details would go too. */
  async replacement(held: Version, file: File, hasAgreed = false): Promise<Change | undefined> {
    const { collection, name, outdated } = held;
    // Or readers would save a PDF under the name of a Word file.
    const [[stem, old], [, ending]] = [stemAndEnding(name), stemAndEnding(file.name)];
    const renamed = old && ending && old.toLowerCase() !== ending.toLowerCase() ? stem + ending : undefined;
    if (renamed && outdated) return void this.onObstacle(this.#subject(held), UNINDEXED);
    const given = givenIn(held.details);
    const dropped = outdated ? "whichever it has" : Object.values(given).flat().join(" · ");

    const place = `the place of ${this.#subject(held)} for ${readersOf(collection)}`;
    const under = renamed ? `, under the name ${renamed}` : "";
    setText("replacing-detail", `${file.name} will take ${place}${under}.${this.#namesake(held)}`);
    setText("replacing-given", dropped);
    byId("replacing-details").hidden = !dropped;
    input("replacing-keep").checked = false;
    if ((dropped || !hasAgreed) && !(await ask("replacing"))) return;
    const keepDetails = input("replacing-keep").checked;
    if (!renamed) return { ...changeOf(held), file, keepDetails };
    return { collection, name: renamed, file, details: keepDetails ? given : undefined, former: held };
  }

  #subject(place: Place) {
    return place.name + whereIs(place, this.#library);
  }

  /** A link may have opened a document of this name in a collection that is not chosen. */
  #namesake({ collection, name }: Place) {
    const open = this.#openings.choice;
    if (open?.name.normalize() !== name || open.collection === collection) return "";
    return ` It is not the document that you have open, which is${whereIs(open, this.#library)}.`;
  }
}
