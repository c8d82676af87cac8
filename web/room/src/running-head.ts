/** A page's running head may say that these are not the court's words. A quotation must say so too. */

const NAME = String.raw`(?<![\p{L}\d])\p{Lu}(?:[\p{L}\p{M}’']|-(?=\p{Lu}))+`;
const JUDGES = String.raw`${NAME}(?:(?:, |,? and )${NAME})*, (?:C\. ?)?JJ?\.`;
const STANCE = "(?:dissenting|concurring)(?: in (?:part|(?:the )?judgment))?";
/** A plurality, and a judge who agrees only in part, are both headed "Opinion of". */
const SEPARATE = new RegExp(
  [
    String.raw`\bSyllabus\b|${JUDGES}, ${STANCE}(?: and ${STANCE})?`,
    String.raw`\b(?:Opinion|(?<=Appendix.{0,60})opinion|Statement) of ${JUDGES}`,
    String.raw`(?<!Opinion.*)(?:Concurring and )?(?:Concurring|Dissenting) Opinion by (?:Chief )?Justice ${NAME}`,
  ].join("|"),
  "u",
);
const OF_THE_COURT = /Opinion of the Court|Per Curiam/;
/** One head that was printed over another comes out with their words shuffled. */
const SHUFFLED = /(?:(?<!Memorandum )Opinion(?! by)(?= ?of|.{0,60}Court)|Appendix).{0,60}, (?:C\. ?)?J\./;
const LABELLED = /(?<!Opinion.*)(?:Concurring|Dissenting|Plurality|Separate) (?:\w+ )?Opinion.{0,60}, (?:C\. ?)?J\./;
const QUALIFIED = /(?<!Opinion.*)Opinion,? (?:[Cc]oncurring|[Dd]issenting)\b[^.]{0,80} by .{0,60}, (?:C\. ?)?J\./;
/** Most other heads of separate opinions have such a word: after a comma or a name, in capitals, or ending its line. */
const HINT =
  /(?:,|\p{Lu}{2}) (?:dissenting|concurring)\b|\b(?:DISSENT|CONCURR)|\b(?:Dissent(?:ing)?|Concurr(?:ence|ing))$/mu;
/** Elsewhere it counts with a capital, but not where a cover lists the other opinions after the court's. */
const WEAK_HINT = /(?<!^Opinion by[^]*)\b(?:Dissent|Concurr)/m;
const HINT_AFTER_JUDGE = /^[^(\n]{0,40}, (?:C\. ?)?JJ?\. \((?:dissenting|concurring)/m;
/** Some courts put the head itself in parentheses, on a line of its own or at the end of the docket number's. */
const ENCLOSED_HEAD = /^(|.{0,80}\bNos?\. \d.{0,80} )\(([^()\n]*)\)$/gm;
/** From a citation's signal, reporter, pin page or year on, a parenthesis belongs to the body. */
const CITING = /\b(?:[Ss]ee|[Ii]bid|[Ii]d|supra|at [\d_*]+)\b|\d (?!Nos?\.)(?:[A-Z][a-z]*\. ?){1,3}\d|[( ]\d{4}\)|$/;
/** The page's first line, and its second if that is a citation. They may be the case's own name and citation. */
const TOP = /^(?:\d+\n)?(?:.*[^,\n]\n(?=\[?Cite as|\d+ [A-Z]))?.*\n/;
const CASE = / v\. |\bIn (?:re|the Matter) |\bCite as\b/i;
/** A caption has no pin page, signal or sentence. */
const PROSE = /\d, \d+\b(?! [A-Z])|\b(?:[Ss]ee|Cf|[Ii]bid|[Ii]d|at|in)\b|^[a-z]| (?!consolidated|with)[a-z]{4}/;
const PARENTHESIS = /\((?:[^()]|\([^()]*\))*\)/g;
const HEAD_CHARACTERS = 150;

/** Where the body's first citation is, if one at the very top is the case's own. It may as well be the body's. */
function citationIn(page: string): number {
  const top = TOP.exec(page)?.[0] ?? "";
  const from = CASE.test(top) && !PROSE.test(top) ? top.length : 0;
  return from + page.slice(from).search(CITING);
}

export function whoseWords(whole: string): string | undefined {
  // The patterns take time by the square of what they are given, and a document chooses how long its page is.
  const page = whole
    .replace(/[\s·]+/g, (gap) => (/[\n\r]/.test(gap) ? "\n" : " "))
    .slice(0, 4 * HEAD_CHARACTERS)
    .trim();
  // Those characters reach into the body, which cites other opinions in parentheses.
  const oneLine = (text: string) => text.replaceAll("\n", " ");
  const isCourts = OF_THE_COURT.test(oneLine(page).slice(0, HEAD_CHARACTERS).replace(PARENTHESIS, ""));
  const [body, bodyAtLatest] = isCourts ? [0, 0] : [page.search(CITING), Math.min(citationIn(page), HEAD_CHARACTERS)];
  let isInDoubt = false;
  const opened = page.replace(ENCLOSED_HEAD, (line, before: string, inside: string, at: number) => {
    if (!SEPARATE.test(inside)) return line;
    if (at + before.length < body) return `${before}[${inside}]`;
    isInDoubt ||= at + before.length < bodyAtLatest;
    return line;
  });
  const start = oneLine(opened);
  const head = start.replace(PARENTHESIS, ({ length }) => "…".repeat(length)).slice(0, HEAD_CHARACTERS);
  const found = SEPARATE.exec(head);
  const isSeparate = !isCourts && [SHUFFLED, LABELLED, QUALIFIED].some((form) => form.test(head));
  if (!found && isSeparate) return "separate opinion; see the page’s head";
  const unenclosed = page.replace(PARENTHESIS, ({ length }) => "…".repeat(length)).slice(0, HEAD_CHARACTERS);
  // A citation from the page before may close its parenthesis here.
  const own = unenclosed.replace(/^[^(]*?(?:dissenting|concurring)[^():]*\)/, "");
  isInDoubt ||=
    !isCourts && (HINT.test(own) || WEAK_HINT.test(own) || HINT_AFTER_JUDGE.test(page.slice(0, HEAD_CHARACTERS)));
  if (!found) return isInDoubt ? "perhaps a separate opinion; see the page’s head" : undefined;
  // The body may begin within such a parenthesis.
  const runsOn = head[found.index + found[0].length] === ")";
  if (runsOn && isCourts) return;
  return (runsOn ? found[0].replace(/(?<=dissenting|concurring) .*/, "") : found[0]).replace(
    /^(?:Opinion|Statement)(?= of)|(?<=(?<![\p{L}\p{M}])\p{Lu})(?!J\.)[\p{Lu}\p{M}]+/gu,
    (letters) => letters.toLowerCase(),
  );
}
