import assert from "node:assert/strict";
import { test } from "node:test";
import { quotation } from "../src/quoting.ts";
import { passage } from "../src/viewer/passage.ts";
import { offsetOf, pageOf } from "../src/viewer/pieces.ts";
import { readingOf, spanOf } from "./support.ts";

function passageOf(pages: string[], from: string, to: string, sizes?: number[][]) {
  const { parts, joiner } = readingOf(pages, sizes);
  return passage(parts, joiner, spanOf(pages, from, to))!;
}

const SLIP = [
  `Cite as: 559 U. S. ____ (2010)  9

Opinion of the Court

He pleaded guilty to a drug-
distribution charge, which some-
times has such consequences.¹⁰ But the immi-
gration-law bar allows 10² days for effective assis-
——————
¹⁰The Solicitor General says otherwise, and relies on a pos-`,
  `10  ALDER v. REYES

Opinion of the Court

tance of competent counsel. We so hold.
——————
session of the premises that was never shown.`,
  `Cite as: 559 U. S. ____ (2010)  11

Opinion of HOLT, J.

Nothing more is needed.`,
];
const ALDER = {
  title: "Alder v. Reyes",
  docket: "08-1",
  court: "Supreme Court of the United States",
  date: "2010-03-31",
};

test("a sentence that crosses a page is quoted without heads, footnotes and marks, and with its own hyphens", () => {
  assert.equal(
    quotation("a.pdf", ALDER, passageOf(SLIP, "He pleaded", "counsel.")),
    "“He pleaded guilty to a drug-distribution charge, which sometimes has such consequences. But the immigration-law bar " +
      "allows 10² days for effective assistance of competent counsel.” Alder v. Reyes, No. 08-1, slip op. at 9–10 " +
      "(U.S. Mar. 31, 2010) (footnote omitted) [pages 1–2 of the file]",
  );
  assert.equal(
    quotation("a.pdf", { ...ALDER, citations: ["559 U.S. 356"] }, passageOf(SLIP, "Nothing", "needed.")),
    "“Nothing more is needed.” Alder v. Reyes, 559 U.S. 356 (2010) (slip op. at 11) (opinion of Holt, J.) [page 3 of the file]",
  );
});

test("a footnote that crosses a page is quoted without the body, and a gap between the two is marked", () => {
  assert.equal(passageOf(SLIP, "relies", "premises").words, "relies on a possession of the premises");
  assert.equal(passageOf(SLIP, "We so hold", "premises").words, "We so hold. […] session of the premises");
  assert.equal(passageOf(SLIP, "10  ALDER", "REYES").words, "10 ALDER v. REYES");
});

test("footnotes without a rule are known by their marks and their type", () => {
  const pages = [
    "The lease is void.¹ The tenant may\n\n¹ So the statute says, in words that\n\n1",
    "therefore stay, and need not\n\ngo on for a page.\n\n2",
    "pay for the winter.\n\n3",
  ];
  const sizes = [
    [12, 10, 12],
    [12, 10, 12],
    [12, 12],
  ];
  assert.equal(
    passageOf(pages, "The lease", "winter.", sizes).words,
    "The lease is void. The tenant may therefore stay, and need not pay for the winter.",
  );
});

test("a plain number is taken for a mark only if the page has that note, and no other such number", () => {
  const quoted = (body: string) => passageOf([`${body} End.\n-----\n3 See the lease.`], body, "End.").words;
  assert.equal(quoted("It is void.3 See art.3 and Rule 3."), "It is void. See art.3 and Rule 3. End.");
  assert.equal(quoted("It is void.4 So."), "It is void.4 So. End.");
  assert.equal(quoted("See (a)3 and also (b)3 here."), "See (a)[3?] and also (b)[3?] here. End.");
});

test("the numbers of pleading paper are no part of a quotation", () => {
  const page = Array.from({ length: 28 }, (_, at) => `${at + 1}   ${at % 2 ? "" : `words of line ${at + 1} go on`}`);
  assert.equal(passageOf([page.join("\n")], "line 3 go", "line 5").words, "line 3 go on words of line 5");
});

const BODY = "The tenant withheld the rent for three months.";
/** What a quotation says in parentheses, from the middle one of three pages. */
function remarkUnder(top: string, others = "ALDER v. REYES") {
  const pages = [`${others}\n\nIt began so.`, `${top}\n\n${BODY}`, `${others}\n\nIt ended so.`];
  return quotation("a", {}, passageOf(pages, "The tenant", "months.")).match(/” a \((.*)\) \[/)?.[1];
}
const UNKNOWN = "opinion not identified";

test("a quotation is attributed by its page's running head, and not by what the body cites", () => {
  for (const [head, whose] of [
    [
      "HOLT, C. J., concurring in part and dissenting in part",
      "Holt, C. J., concurring in part and dissenting in part",
    ],
    ["Opinion of HOLT, J.", "opinion of Holt, J."],
    ["Statement of HOLT, J.", "statement of Holt, J."],
    ["Appendix B to opinion of HOLT, J.", "appendix B to opinion of Holt, J."],
    ["HOLT and VANCE, JJ., dissenting", "Holt and Vance, JJ., dissenting"],
    ["GONZÁLEZ, J., dissenting", "González, J., dissenting"],
    ["Montoya-Lewis, J., dissenting", "Montoya-Lewis, J., dissenting"],
    ["Dissenting Opinion by Justice Cuéllar", "Dissenting Opinion by Justice Cuéllar"],
    ["Syllabus", "Syllabus"],
    ["Per Curiam", "per curiam"],
    ["HOLT, J., dissenting\nand concurring in judgment), so", "Holt, J., dissenting"],
    ["Opinion of the Court\nat 4 (HOLT, J., concurring in part). We hold", undefined],
    ["Opinion of the Court\nHOLT, J., dissenting). We hold", undefined],
    ["Opinion of the Court\n(HOLT, J., dissenting)", undefined],
    ["Opinion of the Court\nWe decline to follow the opinion of Holt, J., there.", undefined],
  ]) {
    assert.equal(remarkUnder(`ALDER v. REYES\n${head}`), whose, head);
  }
});

test("a label in parentheses or after the docket number counts if the pages around have it too", () => {
  for (const head of [
    "No. 98765-4\n(Madsen, J., dissenting)",
    "State v. Alder, No. 98765-4 (Madsen, J., dissenting)",
    "State v. Alder, 190 Wn.2d 1 (2018)\n(Madsen, J., dissenting)",
    "12  Madsen, J., dissenting  559 U. S.",
  ]) {
    assert.equal(remarkUnder(head, head), "Madsen, J., dissenting", head);
  }
});

test("a dissent under a head of any other form does not pass as the court's (bugs 523 and 780)", () => {
  for (const head of [
    ...["Minority opinion", "dissent by Holt", "DISSENT", "Dissenting Opinion", "Holt, P.J., Concurrence"],
    ...["HOLT, Circuit Judge, dissenting:", "JUSTICE HOLT, with whom JUSTICE LIU joins, concurring."],
    ...["Opinion by Judge Holt, dissenting", "Dissenting Opinion by Watts, J.", "HOLT, J. (dissenting)."],
    "Opinion concurring in part and dissenting in part by Watts, J.",
    "",
  ]) {
    const top = `ALDER v. REYES\n${head}`;
    assert.deepEqual([remarkUnder(top), remarkUnder(top, top)], [UNKNOWN, UNKNOWN], head);
  }
});

test("no judge is named for a citation at the top of the body (bug 523)", () => {
  for (const start of [
    '(Scalia, J., dissenting)\n("this wolf comes as a wolf").',
    "Morrison v. Olson, 487 U.S. 654, 699 (1988)\n(Scalia, J., dissenting)",
    "Alder v. Reyes, No. 11-1 (Holt, J., dissenting)",
    "No. 11-1 (Holt, J., dissenting)",
    "The same was said in\nAlder v. Reyes, No. 11-1 (Holt, J., dissenting)",
    "as was said in Morrison (Scalia, J., dissenting)",
    "Opinion by Watts, J.",
  ]) {
    assert.equal(remarkUnder(`No. 12-345   7\n${start}`, "No. 12-345   6"), UNKNOWN, start);
  }
});

test("no opinion is named under two heads, over two opinions, or where one begins in the middle of the page", () => {
  for (const heads of [
    "Opinion of the Court\nOpinion of HOLT, J.",
    "Opinion of HOLT, J.\nOpinion of the Court",
    "Opinion of H the , J. Court OLT",
    "OpinionofofHthe Opinion Court OLT , J.",
    "H Opinion OLT , J., of the dissenting Court",
    "Opinion of the Court\nIt is so ordered.\nJUSTICE HOLT, with whom JUSTICE LIU\njoins, dissenting.",
  ]) {
    assert.equal(remarkUnder(`ALDER v. REYES\n${heads}`), UNKNOWN, heads);
  }
  assert.equal(passageOf(SLIP, "We so hold", "needed.").label, undefined);
  const pages = [
    "A v. B\nHOLT, J., dissenting\n\nWe affirm.\nJustice Holt, dissenting.\nI would not.",
    "A v. B\nIt is so.",
  ];
  assert.equal(passageOf(pages, "We affirm", ".").label, undefined);
  assert.equal(passageOf(pages, "I would", ".").label, "HOLT, J., dissenting");
});

test("what follows the start of an opinion is named only by a head that names that opinion", () => {
  const cases: [string, string, boolean][] = [
    ["HOLT, J., concurring", "JUSTICE LIU, with whom JUSTICE HOLT joins, concurring.", false],
    ["HOLT, J., concurring", "LIU, Circuit Judge, dissenting:", false],
    ["HOLT, J., concurring", "Justice Holt, dissenting.", false],
    ["Per Curiam", "* * *\nJustice Liu, dissenting.", false],
    ["Per Curiam", "Statement of Justice Liu respecting the denial of certiorari.", false],
    ["Syllabus", "Justice Holt delivered the opinion of the Court.", false],
    ["Opinion of the Court", "Justice Holt delivered the opinion of the Court.", true],
    ["Opinion of HOLT, J.", "JUSTICE HOLT announced the judgment of the Court.", true],
    ["Per Curiam", "PER CURIAM.", true],
    ["HOLT, J., dissenting", "JUSTICE HOLT, with whom JUSTICE\nLIU, and JUSTICE ORR join, dissenting.", true],
    ["HOLT, C. J., dissenting", "THE CHIEF JUSTICE, with whom JUSTICE LIU joins, dissenting.", true],
  ];
  for (const [head, opening, isNamed] of cases) {
    const pages = [`A v. B\n${head}\n\nThat came before.\n${opening}\nThis comes after.`, "A v. B\nIt is so."];
    assert.equal(passageOf(pages, "That came", ".").label, undefined, opening);
    assert.equal(passageOf(pages, "This comes", ".").label, isNamed ? head : undefined, opening);
  }
});

test("Find counts a word that a bracket interrupts along with the plain ones", async () => {
  const { matcher } = readingOf(["“[R]etaliatory acts” are retaliatory, and retaliat[ory] too."]);
  assert.equal((await matcher.find("retaliatory", async () => undefined)).all.length, 3);
});

test("Find counts another spelling of a letter along with the typed one, but not another ending", async () => {
  const text = "Weiß sued Weiss and Weis.";
  const { matcher } = readingOf([text]);
  const byStem = async () =>
    [...text.matchAll(/Wei\p{L}+/gu)].map(({ index, 0: word }) => [[index, index + word.length]]);
  const { all, areSimilar } = await matcher.find("Weiss", (async ({ text }: { text: string }) =>
    text.includes("sued") ? byStem() : []) as Parameters<typeof matcher.find>[1]);
  const found = all.map(([[from, to]]) => text.slice(offsetOf(from), offsetOf(to)));
  assert.deepEqual([found, areSimilar], [["Weiß", "Weiss"], false]);
});

test("a very long line does not hold up a quotation", () => {
  const before = process.cpuUsage();
  assert.equal(remarkUnder(`(${"Vance, ".repeat(10_000)})`), UNKNOWN);
  // It takes a few milliseconds, and took many seconds. Other programs do not add to the processor's time.
  assert.ok(process.cpuUsage(before).user < 1e6);
});

test("Find follows the body, and the footnotes, across pages and marks", async () => {
  const { matcher } = readingOf(SLIP);
  const found = async (query: string) =>
    (await matcher.find(query, async () => undefined)).all.map((spans) =>
      spans.map(([from, to]) => SLIP[pageOf(from)].slice(offsetOf(from), offsetOf(to))).join("|"),
    );
  assert.deepEqual(await found("effective assistance of competent"), ["effective assis-|tance of competent"]);
  assert.deepEqual(await found("consequences. But"), ["consequences.| But"]);
  assert.deepEqual(await found("consequences.10"), ["consequences.¹⁰"]);
  assert.deepEqual(await found("a possession of"), ["a pos-|session of"]);
  assert.deepEqual(await found("drug-distribution"), ["drug-|distribution"]);
  assert.deepEqual(await found("559 U.S."), ["559 U. S.", "559 U. S."]);
  assert.deepEqual(await found("assistance of the"), []);
});

test("Find sees a word through signs of no width", async () => {
  const { matcher } = readingOf(["An eviction, an evic\u200btion and an e\u200d\u2060viction."]);
  assert.equal((await matcher.find("eviction", async () => undefined)).all.length, 3);
});
