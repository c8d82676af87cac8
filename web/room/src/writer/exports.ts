/** Keeps an export's history and collections from being added with the rest of it, as `crates/export` does for the command. */

/** The mark of such a part, or a file that only the history of an unmarked export has. */
const MARK = /(?<=^|\/)(?:\.lanternfold-export|(?:cover|cover\.partial|versions)\.jsonl\.sha256)$/;
const UNMARKED_COLLECTION = /\/collections\/[1-9]\d*-[^/]*\/(?:(?:documents|texts|other|other-texts)\/|index\.)/;

/** Which of these paths below `folder` lie in such a part. */
export function privilegedAmong(paths: string[], folder = ""): Set<string> {
  const marked = paths.filter((path) => MARK.test(path)).map((path) => path.replace(MARK, ""));
  const isPrivileged = (path: string) =>
    marked.some((part) => path.startsWith(part)) || UNMARKED_COLLECTION.test(`/${folder}/${path}`);
  return new Set(paths.filter(isPrivileged));
}
