// A quotation has the document's own words and figures, or shows its doubt. The right readings are model-labelled.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bareCitation, quotation } from "../src/quoting.ts";
import { citedAs } from "../src/same-case.ts";
import { passage } from "../src/viewer/passage.ts";
import { Reading } from "../src/viewer/source.ts";
import { englishWords } from "../words.js";
import { spanOf } from "./support.ts";

const DICTIONARY = new Set(englishWords().toString().split("\n"));

function passageOf(pages: string[], from: string, to: string) {
  const { parts, joiner } = new Reading(
    pages.map((text) => ({ text })),
    DICTIONARY,
  );
  return passage(parts, joiner, spanOf(pages, from, to))!;
}

/** Each row has what is written, `=>`, and what is quoted. A `|` ends a line. */
function check(rows: string, pageOf: (words: string) => string) {
  const pairs = rows
    .trim()
    .split("\n")
    .map((row) => row.trim().split(" => "));
  const quoted = (written: string) =>
    passageOf([pageOf(`Start ${written.replaceAll("|", "\n")} End.`)], "Start", "End.").words.slice(6, -5);
  assert.deepEqual(
    pairs.map(([written]) => quoted(written)),
    pairs.map(([, right]) => right),
  );
}

test("a plain mark is left out wherever it stands, and a figure that has its number is not", () => {
  check(
    `more than $5,100.3 => more than $5,100.
    42 U. S. C. §1988.3 => 42 U. S. C. §1988.
    a score of 1991.3 Ibid. => a score of 1991. Ibid.
    the most important part 3—of it => the most important part—of it
    (“void”).3 => (“void”).
    a crime.’ ” 3 If so => a crime.’ ” If so
    the owners3 of it => the owners of it
    any person[3] who => any person who
    the Act of 1965|and that of 19693 in turn => the Act of 1965 and that of 1969 in turn
    is $17,200,3 and => is $17,200, and
    §§3, 4.3 The Court, 498 F. 3d 88 (CA3 2008), at 2–3 => §§3, 4. The Court, 498 F. 3d 88 (CA3 2008), at 2–3
    2.3 percent of $90.3 => 2.3 percent of $90.
    void.3 See §1.3 Now, within 3 days => void. See §1.3 Now, within 3 days
    under §1.3 It is $5,100.3 => under §1.[3?] It is $5,100.[3?]
    within 3 days => within [3?] days
    § 36043 gave the tenant 3 of the 12 => § 3604[3?] gave the tenant [3?] of the 12
    § 36043 gave the tenant 3—no more => § 3604[3?] gave the tenant [3?]—no more
    85 m³ is void.3 So => 85 m[³?] is void.[3?] So
    $12.⁷⁵ or £8.²⁵ a month => $12.⁷⁵ or £8.²⁵ a month
    by $40.⁸⁻¹⁰ All agree.¹¹, ¹² So.⁴–⁶ => by $40. All agree. So.
    of 10⁻³ grams => of 10⁻³ grams
    of 10² acres, at $19.⁹⁹ each.¹,² => of 10² acres, at $19.⁹⁹ each.`,
    (words) => `${words}\n——————\n  3 79 Stat. 282. See\n5 U. S. C. §2.`,
  );
});

test("a hyphen at a line's end stays or goes, or is in doubt if neither the document nor the word list tells", () => {
  check(
    `two as-|applied challenges => two as-applied challenges
    two as\u00ad|applied challenges => two as-applied challenges
    so-|called time => so-called time
    would-|be dealers => would-be dealers
    a Christ-|centered school => a Christ-centered school
    an in-|court e-|mail => an in-court e-mail
    a less-|than-careful case-|or-controversy rule => a less-than-careful case-or-controversy rule
    GPS-|derived in the mid\u00ad|1990s => GPS-derived in the mid-1990s
    a 10-|or 20-year term => a 10- or 20-year term
    some-|times in juris-|dictions like Wash-|ington => sometimes in jurisdictions like Washington
    under Strick-|land and Mc-|Donald => under Strickland and McDonald
    at http://example.org/new-|rules or www.example.|org now => at http://example.org/new-rules or www.example.org now
    the fact-|finder => the fact[-?]finder
    a post-|bankruptcy claim => a post[-?]bankruptcy claim
    they re-|sign it => they re[-?]sign it
    it pre-|empts, as pre-emption does => it pre-empts, as pre-emption does
    the fact-|finder is a factfinder here => the factfinder is a factfinder here`,
    (words) => words,
  );
});

test("where a text has lost its hyphens, words are joined, left apart, or in doubt", () => {
  check(
    `some|times he dis|missed her => sometimes he dismissed her
    sub|stances un|constitutionally held => substances unconstitutionally held
    self|serving so|called law => self-serving so-called law
    a|round of|talks in|court on the status|quo => a round of talks in court on the status quo
    other|jurisdictions, as Posner|has said => other jurisdictions, as Posner has said
    it is in|complete => it is in[ ?]complete
    every|one of them => every[ ?]one of them
    well|documented acts => well[-?]documented acts`,
    (words) => `The interro\ngation began.\n${words}`,
  );
});

const SLIP = (number: number, head: string, body: string) =>
  `${number % 2 ? `Cite as: 559 U. S. ____ (2010)   ${number}` : `${number}   ALDER v. REYES`}\n\n${head}\n\n${body}`;
const ALDER = { title: "Alder v. Reyes", docket: "08-1, 08-2", guessed: ["title"] };
const cited = (pages: string[], from: string, to: string) =>
  quotation("a", ALDER, passageOf(pages, from, to)).replace("Alder v. Reyes, No. 08-1", "A");

test("no scrap of two heads that lie on one another is quoted", () => {
  for (const head of [
    "OpinionofofKthe\nOpinion     Court\n   ENNEDY , J.",
    "     the\nOpinion of S   Court\n   CALIA, J.",
    "Opinion of S\nthe , J.\nCourt\nCALIA",
    "AMERICA v. WHITING\nOpinion\nOpinion of of the Court\nROBERTS , C. J.",
    "Appendix A to ,opinion\nBREYER J., dissenting\nof BREYER, J.",
  ]) {
    const pages = [SLIP(3, head, "They were rarely issued"), SLIP(4, head, "until modern times.")];
    assert.equal(
      cited(pages, "rarely", "times."),
      "“rarely issued until modern times.” A, slip op. at 3–4 (opinion not identified) [pages 1–2 of the file; name guessed]",
    );
  }
});

test("a footnote is cited as one, also on the page that it runs on to", () => {
  const pages = [
    SLIP(
      5,
      "Opinion of the Court",
      "It is void.5 We so hold.\n——————\n  5 The lease was made under\n6 U. S. C. §2, which",
    ),
    SLIP(
      6,
      "Opinion of the Court",
      "No rent is due.6 None was paid.\n——————\nhas been repealed.\n  6 The law has changed its\n\nnomenclature.",
    ),
  ];
  assert.equal(
    cited(pages, "6 The law", "ture."),
    "“The law has changed its nomenclature.” A, slip op. at 6 n.6 [page 2 of the file]",
  );
  assert.equal(
    cited(pages, "which", "repealed"),
    "“which has been repealed” A, slip op. at 5–6 n.5 [pages 1–2 of the file]",
  );
  assert.equal(cited(pages, "repealed", "law"), "“repealed. […] The law” A, slip op. at 6 nn.5–6 [page 2 of the file]");
  assert.equal(
    cited(pages, "We so", "lease"),
    "“We so hold. […] The lease” A, slip op. at 5 & n.5 [page 1 of the file]",
  );
});

test("notes are found without a rule or a raised number, and on a page that has nothing else", () => {
  const [words, note] = ["It is void at 14–15 (9th Cir. 2012). We so hold.", ["15"]];
  for (const [mark, label] of [
    ["¹⁵", "15"],
    ["15", "15"],
    ["15", "\n15 "],
    ["15", "\n15\n"],
  ]) {
    const pages = [`It is void${mark} at 14–\n\n15 (9th Cir. 2012). We\n${label}The lease says so.`, "so hold."];
    assert.equal(passageOf(pages, "It is", "hold.").words.replace(" […]", ""), words);
    assert.deepEqual(passageOf(pages, "The lease", "says").notes, note);
  }
  const pages = ["It is void.1\n——————\n  1 The lease", "——————\nsays so."].map((body, at) =>
    SLIP(at + 1, "Per Curiam", body),
  );
  assert.deepEqual(passageOf(pages, "says", "so.").notes, ["1"]);
});

test("the notes of Word files and web pages are told from their paragraphs' numbers and from what follows them", () => {
  const where = (text: string, from: string, to: string) =>
    cited([text], from, to).replace(/ A \(opinion not identified\)|page 1 of the file|; name guessed/g, "");
  const word =
    "[1] He paid $5,100.[1] It was part[2] of it.\n\n[2] See [2019] UKSC 5 at [2]. [T]he end.\n\n[1] In cash.\n\n[2] Or less.\n\nDraft of May";
  assert.equal(
    where(word, "He paid", "end."),
    "“He paid $5,100. It was part of it. [2] See [2019] UKSC 5 at [2]. [T]he end.” (footnotes omitted) []",
  );
  assert.equal(where(word, "Or", "less"), "“Or less” [ n.2]");
  assert.equal(where(word, "Draft", "May"), "“Draft of May” (perhaps in a footnote) []");
  for (const notes of ["¹ In cash.\n\n² Or less.", "1. In cash.\n\n2. Or less."]) {
    const page = `He paid $5,100.¹ It was part² of 10³.\n\n${notes}`;
    assert.equal(where(page, "He paid", "³."), "“He paid $5,100. It was part of 10³.” (footnotes omitted) []");
    assert.equal(where(page, "Or", "less"), "“Or less” [ n.2]");
  }
});

test("a power is not the mark of a note in brackets", () => {
  const page = "It came.[1] It went.[2] It has 85 m² in all.\n\n[1] In May.\n\n[2] In June.";
  assert.equal(passageOf([page], "It came", "all.").words, "It came. It went. It has 85 m² in all.");
});

test("a word, a year or a paragraph's number in brackets begins no note", () => {
  for (const own of ["[a]", "[A]", "[1]", "[2009]"]) {
    const pages = [`We said “${own} landlord must.” It is so whenever\n${own} tenant asks, and is not`, "waived."];
    for (const all of [pages, [pages.join("\n")]])
      assert.equal(passageOf(all, "We said", "waived.").words, pages.join(" ").replace("\n", " "));
  }
  for (const page of [
    "Reasons[1]|[1] An appeal.|[2] The facts.|[3] We hold so.|[4] Costs follow.|[1] Names are changed.",
    "Reasons[1]|[1] An appeal.|[2] We hold so.",
    "Reasons|[1] See [3] below.|[2] It has 9 m³ of air.|[3] We hold so.",
  ])
    assert.deepEqual(passageOf([page.replaceAll("|", "\n\n")], "We hold", "so.").notes, [], page);
});

test("an opinion that begins within a page, in whatever words, does not pass as the one that heads it", () => {
  const page = (head: string, body: string) => `ALDER v. REYES\n${head}\n\n${body}`;
  const first = page("Opinion of the Court", "We begin here.");
  for (const opening of [
    ...[
      "LIU, J. (dissenting).",
      "DISSENT",
      "Dissenting Opinion by Judge Liu",
      "Judge Liu dissents, for these reasons.",
    ],
    ...[
      "Liu, Presiding Judge, specially concurring.",
      "Separate opinion of Mr. Justice Liu.",
      "It is so ordered.\nLIU:",
    ],
  ]) {
    const pages = [first, page("Opinion of the Court", `We affirm.\n${opening}\nThe lease is void.`)];
    assert.equal(passageOf(pages, "The lease", "void").label, undefined, opening);
    assert.equal(passageOf(pages, "We begin", "here").label, "Opinion of the Court");
  }
  const pages = [
    first,
    page("Opinion of the Court", "We affirm.\nLIU, for herself:\nThe lease is void."),
    page("LIU, J., dissenting", "No rent is due."),
    page("LIU, J., dissenting", "None was paid.\nI respectfully dissent."),
  ];
  assert.equal(passageOf(pages, "The lease", "void").label, undefined);
  assert.equal(passageOf(pages, "None", "paid").label, "LIU, J., dissenting");
});

test("the end of a majority's part is not credited to the plurality that heads its page", () => {
  const pages = [
    SLIP(5, "Opinion of the Court", "We hold that"),
    SLIP(6, "Opinion of HOLT, J.", "it is void.\n     B\nFour of us go on."),
  ];
  assert.deepEqual(
    ["We hold", "it is", "Four of"].map((words) => passageOf(pages, words, words).label),
    ["Opinion of the Court", undefined, "Opinion of HOLT, J."],
  );
});

test("a name that was only guessed says so", () => {
  assert.equal(bareCitation("a", ALDER), "Alder v. Reyes, No. 08-1 [name guessed]");
  assert.equal(bareCitation("a", { ...ALDER, guessed: ["docket"] }), "Alder v. Reyes, No. 08-1");
});

test("a case is found among a document's citations however they shorten its name", () => {
  for (const [title, parties] of [
    ["Alder Grove City, Utah v. Reyes", "Alder Grove City v. Reyes"],
    ["Federal Housing Commission v. Fox Lettings, Inc.", "FHC v. Fox Lettings, Inc."],
    ["Javier Holt v. Shirley Ree Reyes", "Holt v. Reyes"],
    ["Alder Unified School District #1 v. Reyes", "Alder Unified School Dist. No. 1 v. Reyes"],
  ]) {
    const all = [
      { parties: "Ohio v. Reyes", year: "2009" },
      { parties: `${parties} II`, year: "1950" },
      { parties, year: "2009" },
    ];
    assert.equal(citedAs({ name: "a", details: { title, date: "2009" } }, all), parties);
  }
});

test("the rest of a note that nothing sets apart is not passed off as the body", () => {
  const pages = ["It is void.1 The tenant\n1The lease was made in", "may stay.\nthe winter."];
  assert.match(cited(pages, "the winter", "winter."), /\(perhaps in a footnote\)/);
  assert.deepEqual(passageOf(pages, "may", "stay.").notes, []);
  assert.deepEqual(passageOf([`${pages[0]} May.`, pages[1]], "the winter", "winter.").notes, []);
});

test("a compound that writers spell in two ways does not lose its hyphen in silence", () => {
  check(
    `for fund-|raising => for fund[-?]raising
    a long-|standing rule => a long[-?]standing rule
    the land-|lord under-|stood it => the landlord understood it
    fund-|raising is fundraising here => fundraising is fundraising here`,
    (words) => words,
  );
});

test("a power is in doubt, and not left out, if a note with its number has no other mark", () => {
  check(
    `has 85 m² in all => has 85 m[²?] in all
    of 10² acres => of 10[²?] acres
    times (1+r)² in all => times (1+r)[²?] in all
    under §1983² and => under §1983 and
    the tenant’s² lease => the tenant’s lease`,
    (words) => `${words}\n——————\n  ²See the plan.`,
  );
});

test("what may be the mark of a lettered note is in doubt", () => {
  const page = "It is void. [a] So “[a] lease” impose[d] it on [b] too.\n\n[a] See the plan.";
  assert.equal(passageOf([page], "It is", "too.").words, "It is void. [a?] So “[a] lease” impose[d] it on [b] too.");
});

test("known_bug_1104: a compound keeps a hyphen that its text has lost, or that the word list does without", () => {
  for (const page of ["The interro\ngation of an attorney\nclient talk.", "It was an eye-\nwitness talk."]) {
    const { words } = passageOf([page], "an ", "talk.");
    assert.throws(() => assert.match(words, /-/));
  }
});
