/** Keeps an export's history and collections from being added with the rest of it, as `crates/export` does for the command. */

/** The mark of such a part, or the hash of a list that it has in an export without marks. */
const MARK =
  /(?<=\/)\.lanternfold-export$|(?<=\/)cover(?:\.partial)?\.jsonl\.sha256$|(?<=\/collections\/[1-9]\d*-[^/]*\/)index(?:\.partial)?\.jsonl\.sha256$/;
/** An export without marks that was cut short has no lists, so its layout is all there is to go by. */
const BEGUN_COLLECTION = /^(?<top>.*\/)collections\/(?<number>[1-9]\d*)-[^/]*\//;
const BESIDE_AN_INDEX = /^(?:\.|(?:documents|texts|other|other-texts)\/|index\.(?:partial\.)?jsonl)/;
const PARTS = /^(?:collections|older|history)\//;
const FIRST_YEAR = 1900;

/** Which of these paths below `folder` lie in such a part. */
export function privilegedAmong(paths: string[], folder = ""): Set<string> {
  const whole = (path: string) => `/${folder}/${path}`;
  const all = paths.map(whole);
  const parts = new Set(all.filter((path) => MARK.test(path)).map((path) => path.replace(MARK, "")));
  const [noCollection, noExport] = [new Set<string>(), new Set<string>()];
  for (const path of all) {
    for (const above of foldersOf(path).filter(({ length }) => !BESIDE_AN_INDEX.test(path.slice(length)))) {
      noCollection.add(above);
      if (!PARTS.test(path.slice(above.length))) noExport.add(above);
    }
  }
  for (const path of all) {
    const [part, top = "", number] = BEGUN_COLLECTION.exec(path) ?? [];
    if (part && Number(number) < FIRST_YEAR && !noCollection.has(part) && !noExport.has(top)) parts.add(part);
  }
  return new Set(paths.filter((path) => foldersOf(whole(path)).some((above) => parts.has(above))));
}

function foldersOf(path: string): string[] {
  return Array.from(path.matchAll(/\//g), ({ index }) => path.slice(0, index + 1));
}
