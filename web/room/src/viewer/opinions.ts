/** Tells which opinion some words of a page belong to. It does no I/O. */

import { labelIn, opens } from "./labels.ts";
import type { Line } from "./lines.ts";
import type { Parts } from "./parts.ts";
import { type Span, textOf } from "./pieces.ts";

/** The line with which a separate opinion begins, in whatever form. */
const OPENING = new RegExp(
  String.raw`^(?:Mr\. |The |Chief )*(?:Justice\b|\S+(?: \S+)?, (?:[A-Z]\. ?|\w+ )?(?:JJ?\.|Judge|Justice))[^():;]{0,200}?` +
    String.raw`\b(?:dissenting|concurring)(?:,? (?:in|part|and|the|judgment|result|dissenting|concurring))*[.:]( |$)`,
  "iu",
);
/** The same for the court's own opinion, a plurality's, and a statement. */
const OTHER_OPENING =
  /^(?:(?:Mr\. |The |Chief )*Justice\b|\S+(?: \S+)?, (?:C\. ?)?J\.,)[^():;]{0,60}?\b(?:delivered the opinion|announced the judgment)|^Per Curiam ?[.:]|^Statement of (?:The Chief )?Justice \S*/iu;
/** A line that may be a second head, or what a program made of two. */
const LIKE_A_LABEL = /^(?:Opinion|Appendix|Per Curiam|Syllabus)\b|\bJJ?\.(?:,? (?:dissenting|concurring)[a-z ]*)?$/;
/** A heading or a sentence that may begin an opinion in other words than those. A citation is in parentheses. */
const LIKE_AN_OPENING = new RegExp(
  String.raw`^(?!The (?:dissent|concurr)|See |Cf\. )\p{Lu}(?:[^()]|\((?=[Dd]issent|[Cc]oncur)){0,120}$`,
  "u",
);
const STANCE =
  /(?<=^|\P{L})(?:dissent|concur|separate(?:ly| opinion| statement)|minority opinion|dubitante|would (?:affirm|reverse|deny|grant)\b)/iu;
const CLOSING = /^(?:It is )?so ordered\.$/i;
const HEADING = /^(?:[IVX]+|[A-H]|\d|\* +\* +\*)$/;

const headOf = (page?: Parts) => page?.head.map(({ text }) => labelIn(text)).find(Boolean);

/**
 * Only a head that has one label says whose the lines from one spot to another are. Where an opinion begins on the
 * page, it must name that one, and where the next or the last page has another, the place of the change must be known.
 */
export function labelOf(pages: Parts[], number: number, [from, to]: Span, isSlip: boolean): string | undefined {
  const [before, page, after] = [-1, 0, 1].map((step) => pages[number + step]);
  const [{ head, body }, label] = [page, headOf(page)];
  const others = [...head.filter(({ text }) => labelIn(text) !== label), ...body.slice(0, 2)];
  if (!label || others.some(({ text }) => text.length < 50 && LIKE_A_LABEL.test(text))) return;
  // In a slip opinion it has pages of its own.
  if (label === "Syllabus" && isSlip) return label;

  const opening = lastOpening(page, isSlip);
  if (opening && !(opening.line.at <= from && opening.words && opens(opening.words, label))) return;
  const closing = body.findIndex(({ text, at }) => CLOSING.test(text) && at > (opening?.line.at ?? -1));
  if (closing >= 0 && body.slice(closing + 1).some(({ at }) => at >= from && at <= to)) return;

  const differs = (other?: Parts) => (headOf(other) ?? (isSlip && other?.head.length ? "" : label)) !== label;
  const beginsAnew = (next: Parts) =>
    Boolean(lastOpening(next, isSlip)) ||
    next.head.some(({ text }) => /Appendix/.test(text)) ||
    (isSlip && next.body.some(({ text }) => text === "SUPREME COURT OF THE UNITED STATES"));
  const headings = ({ body }: Parts) => body.filter(({ text }) => HEADING.test(text));
  // A slip opinion changes its head within an opinion only for a part that lacks a majority, which has a heading.
  if (differs(before) && !beginsAnew(page) && (!isSlip || from < (headings(page).at(-1)?.at ?? -1))) return;
  const mayChangeHere = differs(after) && !beginsAnew(after) && !opening;
  if (mayChangeHere && !isSlip) return;
  const isAtTop = mayChangeHere && HEADING.test(after.body[0]?.text ?? "");
  return mayChangeHere && !isAtTop && to >= (headings(page).at(-1)?.at ?? Infinity) ? undefined : label;
}

/** The last line of a page at which an opinion may begin, with its words if they are the usual ones. */
function lastOpening(page: Parts, isSlip: boolean): { line: Line; words?: string } | undefined {
  const [{ body }, isSyllabus] = [page, headOf(page) === "Syllabus"];
  const textFrom = (at: number) =>
    textOf(body.slice(at, at + 4).flatMap(({ text }) => [{ text: `${text.slice(0, 150)} ` }]));
  // A syllabus ends by naming the opinions that it sums up, as in "HOLT, J., delivered the opinion".
  const mayOpen = (at: number) =>
    (at === 0 || !/[\p{L},;(-]$/u.test(body[at - 1].text.slice(-1)) || body[at].followsBlank) &&
    (!isSyllabus || /^(?:(?:Mr\. |The |Chief )*Justice\b|Per Curiam)/i.test(body[at].text));
  const patterns = isSyllabus ? [OTHER_OPENING] : [OPENING, OTHER_OPENING];
  const wordsAt = (at: number) => patterns.map((pattern) => pattern.exec(textFrom(at))?.[0]).find(Boolean);
  const isUnusual = (at: number) => {
    const text = textFrom(at);
    // A judge who writes for herself says so again, as in "I respectfully dissent".
    const isOwnVoice = /\bI\b/.test(body[at].text) && /\bJJ?\./.test(headOf(page) ?? "");
    const stance = isSlip || isOwnVoice ? -1 : text.search(STANCE);
    const isCited = /^[^(]*\)/.test(text);
    return stance >= 0 && stance < body[at].text.length && !isCited && LIKE_AN_OPENING.test(text.slice(0, stance + 7));
  };
  const last = body.findLastIndex((_, at) => mayOpen(at) && (wordsAt(at) || isUnusual(at)));
  return last < 0 ? undefined : { line: body[last], words: wordsAt(last) };
}
