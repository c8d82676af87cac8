/** The words by which a running head names an opinion. Any others name none: nothing here is guessed. */

const NAME = String.raw`\p{Lu}(?:[\p{L}\p{M}’']|-(?=\p{Lu}))+`;
const JUDGES = String.raw`${NAME}(?:(?:, |,? and )${NAME})*, (?:C\. ?)?JJ?\.`;
const STANCE = "(?:dissenting|concurring)(?: in (?:part|(?:the )?judgment))?";
const SEPARATE = `${JUDGES}, ${STANCE}(?: and ${STANCE})?`;
export const OF_THE_COURT = "Opinion of the Court";

/** A plurality, and a judge who agrees only in part, are both headed "Opinion of". */
const LABELS = [
  `${OF_THE_COURT}|Per Curiam|Syllabus|${SEPARATE}|(?:Opinion|Statement) of ${JUDGES}`,
  `Appendix (?:[A-Z] )?to opinion of (?:the Court|${JUDGES}(?:, ${STANCE})?)`,
  `(?:Concurring and )?(?:Concurring|Dissenting) Opinion by (?:Chief )?Justice ${NAME}`,
].join("|");
const LABEL = new RegExp(`^(?:${LABELS})$`, "u");
/** Some courts put it after the docket number, or in parentheses. So does a citation, but not on page after page. */
const IN_RUNNING_LINE = new RegExp(String.raw`(?:^|\d,? |  )(?:(${LABELS})|\((${SEPARATE})\))(?=$|  | \d+$)`, "u");
const FORMAL = new Set("mr the chief justice statement opinion of".split(" "));
/** The patterns take time by the square of what they are given. */
const LONGEST = 200;

/** Whether a line is a label and nothing else. */
export const isLabel = (line: string) => line.length < LONGEST && LABEL.test(line.replace(/\s+/g, " "));

/** Whether a line has nothing but capitals and the words of labels, in any order. */
export const isScrapOfLabels = (line: string) =>
  line.length < LONGEST &&
  !/[\p{Ll}\d]/u.test(
    line.replace(/[Oo]pinion|Appendix|Court|dissenting|concurring|judgment|part|the|and|of|to|in|v\./g, ""),
  );

/** The label in a line that is known to be a running head. */
export function labelIn(line: string): string | undefined {
  const found = isLabel(line) ? [line] : line.length < LONGEST ? IN_RUNNING_LINE.exec(line)?.slice(1) : undefined;
  return found?.find(Boolean)!.replace(/\s+/g, " ");
}

/** Whether the words with which an opinion begins bear a label out: they have its judge first, and its stance. */
export function opens(opening: string, label: string): boolean {
  if (label === OF_THE_COURT) return /delivered the opinion/i.test(opening);
  const telling = (text: string) => (text.toLowerCase().match(/\p{L}+/gu) ?? []).filter((word) => !FORMAL.has(word));
  const [written, named] = [opening, label].map(telling);
  // The Chief Justice goes by his office.
  const isAuthor = /^The Chief Justice/i.test(opening) ? /C\. ?J\./.test(label) : named.includes(written[0]);
  return isAuthor && named.every((word) => !/^(?:dissenting|concurring)$/.test(word) || written.includes(word));
}

/** As a citation gives it: `Holt, J., dissenting`, or `opinion of Holt, J.` */
export const asCited = (label: string) =>
  label
    .replace(/^Appendix|^(?:Opinion|Statement)(?= of)|^Per Curiam/, (words) => words.toLowerCase())
    .replace(/(?<=(?<![\p{L}\p{M}])\p{Lu})(?!J\.)[\p{Lu}\p{M}]+/gu, (letters) => letters.toLowerCase());
