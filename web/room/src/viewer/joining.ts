/** Decides what belongs between one line and the next: a space, a hyphen, or nothing. It does no I/O. */

import type { Piece, Placed } from "./pieces.ts";
import { type Dictionary, Spelling, setOf } from "./spelling.ts";

/** They begin another word, and writers differ on whether with a hyphen. */
const LOOSE_PREFIXES = setOf("anti co counter extra mid multi non post pre pseudo semi");
const PREFIXES = setOf("con de dis em en inter mis pro re sub super un");
/** Words of their own that also begin others. */
const PARTICLES = setOf("out over under");
const SUFFIXES =
  setOf(`ability able ably age al ally ant ate dom er ers ful hood ing ings ion ions ism less ness or ors ship
  ties ting`);
/** The only words of two letters that are more often words than syllables. */
const SHORT_WORDS = setOf("as at be by do go if in is it no of on so to up");
const GRAMMAR = setOf(`an and are as at be been but by for from his if in is it its me no not of on or so that the their
  to was were with`);
/** What is written both as two words and as one. */
const TWO_OR_ONE = setOf(`any|more any|one any|time any|way as|set every|day every|one in|form in|to may|be no|on on|to
  over|all over|time so|on some|day some|time under|way`);
const ALWAYS_ONE =
  /^(?:another|be(?:c[ao]m|cause|fore|half|hind|sides)|forward|moreover|notwith|often|t?here|throughout|toward|where|with(?:in|out|dr|h[eo]ld|st))/;
/** A hyphen makes another word of these, or many writers put one there. */
const TWO_SPELLINGS =
  /^(?:re\|(?:sign|creat|sent$|e)|pre\|(?:e|trial)|co\|o[pr]|(?:anti|multi|non|post|semi|off)\|.{4}|on\|line$|.{4,}\|(?:up|all)$)/;
const OPENS_COMPOUND = setOf(`all cross half high ill long low quasi self short then well one two three four five six
  seven eight nine ten first second third`);
const ENDS_COMPOUND = setOf("based bound era free level related specific style type");
/** Writers differ on whether these take a hyphen, as in `fact-finder` and `rulemaking`. */
const LOOSE_ENDING =
  /^(?:(?:mak|find|hold|keep|blow|work|rais|own|fight|stand)(?:ers?|ings?)|care|house|like|minded|pay|sense|wide)$/;
const NAME_ENDING =
  /^(?:berg|berry|brook|burgh?|bury|croft|dale|field|ford|grass|ham|hart|land|man|more|rich|sell|shall|son|stone|ten|tine|ton|ward|way|well|wick|wood|worth|wright)s?$/;
const LIKE_AN_ADJECTIVE = /(?:al|[ae]nt|[aei]te|ble|ct|ed|ity|ive|ly|ness|ous)$/;
const PARTICIPLE = /^.{3,}(?:ed|ing)$/;

const [NOTHING, HYPHEN, SPACE] = ["", "-", " "].map((text): Piece => ({ text }));
/** A reader is shown the likelier, and a quotation says that it is not known. */
const perhaps = ({ text }: Piece, doubt = "[-?]"): Piece => ({ text, doubt });
const perhapsApart = (likelier: Piece) => perhaps(likelier, "[ ?]");
/** One spelling counts as the document's if it is so many times as common as the other. */
const CLEAR_LEAD = 4;

/** The document's own spelling comes first, and then the dictionary's. */
export class Joiner {
  #spelling: Spelling;
  /** Some programs drop the hyphen of a broken word when they extract a text: "interro" at the end, then "gation". */
  #hasLostHyphens: boolean;

  constructor(lines: Piece[], dictionary: Dictionary) {
    this.#spelling = new Spelling(lines, dictionary);
    const isSurelyBroken = ({ text }: Piece, at: number) => this.#isSurelyBroken(text, lines[at + 1]?.text ?? "");
    this.#hasLostHyphens = lines.filter(isSurelyBroken).length > lines.length / 300;
  }

  join(lines: Placed[]): Piece[] {
    return lines.flatMap((line, at) => (at + 1 < lines.length ? this.ended(line, lines[at + 1].text) : [line]));
  }

  /** A line without a hyphen that only its end has caused, and what belongs between it and the next. */
  ended(line: Placed, next: string): Piece[] {
    const hyphen = /[^\s-][\u00ad‐-]$/.test(line.text.slice(-2)) ? line.text.at(-1) : undefined;
    const bare = hyphen ? line.text.slice(0, -1) : line.text;
    const [end, start] = [bare.slice(-200), next.slice(0, 200)];
    const between = hyphen ? this.#forHyphen(end, start) : this.#forNone(end, start);
    if (between.doubt) return [{ ...line, text: bare }, between];
    return between.text === hyphen ? [line] : [{ ...line, text: bare }, ...(between.text ? [between] : [])];
  }

  #forHyphen(line: string, next: string): Piece {
    const [[start, rest], spelling] = [halves(line, next), this.#spelling];
    const isSuspended = /^(?:and|or|to) \w+-/.test(next) && !(start && spelling.isWord(start + rest));
    if (!start || !rest) return isSuspended ? { text: "- " } : HYPHEN;
    for (const measure of ["count", "forms"] as const) {
      const [apart, together] = [`${start}-${rest}`, start + rest].map((word) => spelling[measure](word));
      const commoner = apart > together ? HYPHEN : NOTHING;
      if (apart + together > 0) return isClear(apart, together) ? commoner : perhaps(commoner);
    }
    if (isSuspended) return { text: "- " };
    // No word is broken after its first letter.
    if (start.length === 1) return HYPHEN;
    if (spelling.isListed(start + rest)) {
      const isInChain = start.length > 2 && this.#isOwn(start) && /^\p{L}{2}-\p{L}/u.test(next);
      const isEither =
        TWO_SPELLINGS.test(`${start}|${rest}`) || isInChain || isInAddress(line) || this.#mayBeCompound(start, rest);
      return isEither && spelling.isWord(rest) ? perhaps(NOTHING) : NOTHING;
    }
    if (isInAddress(line) || /\d(?:st|nd|rd|th)$/.test(line)) return HYPHEN;
    if (/^\p{Lu}/u.test(next) && /\p{Ll}$/u.test(line)) return /\b(?:Ma?c|D[eiu]|L[ae])$/.test(line) ? NOTHING : HYPHEN;
    if (/\p{Lu}$/u.test(line)) return /^\p{Lu}{2}/u.test(next) ? perhaps(NOTHING) : HYPHEN;
    return this.#forNewWord(line, next, start, rest);
  }

  /** Neither the document nor the list has the whole, so its halves must tell. */
  #forNewWord(line: string, next: string, start: string, rest: string): Piece {
    const spelling = this.#spelling;
    const [isStartOwn, isRestOwn] = [this.#isOwn(start), this.#isOwn(rest) && !SUFFIXES.has(rest)];
    if (isStartOwn && /^or-/.test(next)) return HYPHEN;
    if (!isRestOwn) {
      if (OPENS_COMPOUND.has(start) && rest.length > 4 && !SUFFIXES.has(rest)) return perhaps(HYPHEN);
      if (isStartOwn && rest === "age") return perhaps(HYPHEN);
      const takesAny = LOOSE_PREFIXES.has(start) || (isStartOwn && start.length > 3 && !PARTICLES.has(start));
      return takesAny && !SUFFIXES.has(rest) && rest.length > 3 && spelling.mayBeWord(rest)
        ? perhaps(NOTHING)
        : NOTHING;
    }
    if (isStartOwn && (/-\p{L}+$/u.test(line) || /^\p{L}+-./u.test(next)) && !PREFIXES.has(start)) return HYPHEN;
    if (LOOSE_PREFIXES.has(start)) return perhaps(spelling.count(`${start}-`) ? HYPHEN : NOTHING);
    if (PREFIXES.has(start) || PARTICLES.has(start))
      return start === "re" || start === "pro" || PARTICLES.has(start) || spelling.count(`${start}-`)
        ? perhaps(NOTHING)
        : NOTHING;
    if (ENDS_COMPOUND.has(rest) || start === "ex") return HYPHEN;
    const isName = endsInName(line);
    if (isName && NAME_ENDING.test(rest)) return NOTHING;
    if (LOOSE_ENDING.test(rest) && isStartOwn) return perhaps(HYPHEN);
    if (
      OPENS_COMPOUND.has(start) ||
      ((isStartOwn || isName) && start.length > 4 && rest.length > 5 && PARTICIPLE.test(rest))
    )
      return HYPHEN;
    if (!isStartOwn) return Math.min(start.length, rest.length) > 4 ? perhaps(NOTHING) : NOTHING;
    return isName || (start === "in" && LIKE_AN_ADJECTIVE.test(rest)) ? perhaps(NOTHING) : HYPHEN;
  }

  #forNone(line: string, next: string): Piece {
    if (/\S(?:[—–/]|--)$/.test(line) || /^—\S/.test(next)) return NOTHING;
    if (
      isInAddress(line) &&
      /[^,;)]$/.test(line) &&
      /^(?:[^\s(]*(?:\w[/_=]|\.[a-z]{3})|(?:com|edu|gov|html?|org|pdf)\b)/.test(next)
    )
      return NOTHING;
    const [[start, rest], spelling] = [halves(line, next), this.#spelling];
    if (!start || !rest || !/^\p{Ll}/u.test(next)) return SPACE;
    if (!this.#hasLostHyphens) return this.#isSurelyBroken(line, next) ? perhapsApart(NOTHING) : SPACE;
    if (start.length === 1 || rest.length === 1) return SPACE;

    const [two, hyphened, one] = [" ", "-", ""].map((between) => spelling.count(start + between + rest));
    if (two > 0 && isClear(two, hyphened + one) && two > hyphened + one) return SPACE;
    if (TWO_OR_ONE.has(`${start}|${rest}`)) return perhapsApart(one > two ? NOTHING : SPACE);
    if (!isClear(two, hyphened + one))
      return hyphened ? perhaps(hyphened > two ? HYPHEN : SPACE) : perhapsApart(one > two ? NOTHING : SPACE);
    if (hyphened + one > 0) return this.#forHyphen(line, next);

    const [isStartOwn, isRestOwn] = [start, rest].map((half) => this.#isOwn(half) || GRAMMAR.has(half));
    if (
      spelling.isListed(start + rest) ||
      (spelling.forms(start + rest) && !GRAMMAR.has(rest) && !GRAMMAR.has(start))
    ) {
      const mayBeTwo = GRAMMAR.has(start) || GRAMMAR.has(rest) || /^(?:away|back|down|off|out|over|up)$/.test(rest);
      if (!(isStartOwn && isRestOwn && mayBeTwo) || ALWAYS_ONE.test(start + rest)) return this.#forHyphen(line, next);
      return perhapsApart(GRAMMAR.has(rest) ? SPACE : NOTHING);
    }
    if (GRAMMAR.has(rest)) return SPACE;
    if (start === "self" || `${start}-${rest}` === "so-called") return HYPHEN;
    const isPrefix =
      (LOOSE_PREFIXES.has(start) || PREFIXES.has(start)) && !/^(?:de|en|inter|pro|post|extra|counter)$/.test(start);
    if (isPrefix) return this.#forHyphen(line, next);
    if (endsInName(line) && !GRAMMAR.has(start) && NAME_ENDING.test(rest) && spelling.isWord(rest))
      return spelling.count(start) ? SPACE : perhapsApart(NOTHING);
    if (!spelling.mayBeWord(rest) && !/^(?:https?:|www\.|\w{2}\.)/.test(next)) {
      if (GRAMMAR.has(start)) return perhapsApart(SPACE);
      return endsInName(line) || spelling.mayBeWord(start + rest) ? NOTHING : perhapsApart(NOTHING);
    }
    if (start.length > 2 && /\p{Ll}$/u.test(line) && !endsInName(line) && !spelling.mayBeWord(start))
      return SUFFIXES.has(rest) ? NOTHING : perhapsApart(isRestOwn ? SPACE : NOTHING);
    if (SUFFIXES.has(rest) && !spelling.isWord(start)) return NOTHING;
    if (/^(?:decision|fact|law|policy|record|rule)$/.test(start) && LOOSE_ENDING.test(rest)) return perhaps(NOTHING);
    // The hyphen of a compound is lost too.
    const mostlyHasHyphen = (half: string, word: string) =>
      spelling.count(half) > Math.max(1, 0.7 * spelling.count(word));
    const mayBeCompound =
      mostlyHasHyphen(`${start}-`, start) ||
      mostlyHasHyphen(`-${rest}`, rest) ||
      /^(?:post|cross|quasi)$/.test(start) ||
      /^(?:specific|bound)$/.test(rest) ||
      /^(?:(?:well|ill) .{3,}ed|then .{3,}ing|(?:day|week|month|year) old|open ended)$/.test(`${start} ${rest}`);
    return mayBeCompound && !GRAMMAR.has(start) ? perhaps(SPACE) : SPACE;
  }

  /** Whether a word that the list has as one is made of two in a way that many writers give a hyphen, as `fund-raising` is. */
  #mayBeCompound(start: string, rest: string): boolean {
    const isWhole = (half: string) => half.length > 3 && this.#spelling.isListed(half) && !SUFFIXES.has(half);
    const isOfThatKind =
      OPENS_COMPOUND.has(start) ||
      ENDS_COMPOUND.has(rest) ||
      LOOSE_ENDING.test(rest) ||
      /^.{3,}(?:ed|ers?|ings?)$/.test(rest);
    return (
      isOfThatKind &&
      isWhole(start) &&
      isWhole(rest) &&
      !PREFIXES.has(start) &&
      !PARTICLES.has(start) &&
      !ALWAYS_ONE.test(start + rest)
    );
  }

  #isSurelyBroken(line: string, next: string): boolean {
    const [start, rest] = halves(line, next);
    return Boolean(
      start && rest && /^\p{Ll}{2}/u.test(next) && this.#spelling.isWord(start + rest) && !this.#spelling.isWord(rest),
    );
  }

  /** Whether a half is a word of its own, and not only a syllable that is spelled like one. */
  #isOwn(half: string): boolean {
    return half.length > 2 ? this.#spelling.isWord(half) : SHORT_WORDS.has(half);
  }
}

const isClear = (one: number, other: number) => Math.max(one, other) >= CLEAR_LEAD * Math.min(one, other);
const endsInName = (line: string) => /\p{Lu}\p{Ll}+$/u.test(line.slice(-40));
const isInAddress = (line: string) => /(?:https?:\/|\bwww\.|^\S*\/\S*\/)\S*$/.test(line);

/** The last letters of a line and the first of the next, in lower case. */
function halves(line: string, next: string): (string | undefined)[] {
  const [start, rest] = [line.slice(-60).match(/[\p{L}[\]]+$/u), next.match(/^[\p{L}[\]]+/u)];
  return [start, rest].map((letters) => letters?.[0].toLowerCase().replace(/[[\]]/g, ""));
}
