import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { loadModule, reporterOf } from "@lanternfold/reader";
import shared from "../../../crates/text/cases.json" with { type: "json" };
import { citationOf, fileName } from "../src/names.ts";
import { whoseWords } from "../src/running-head.ts";
import { isSameCase } from "../src/same-case.ts";
import { findCitations } from "../src/viewer/citations.ts";
import { reflow } from "../src/viewer/reflow.ts";

await loadModule(readFileSync("../reader/wasm/lanternfold_wasm_bg.wasm"));

const shown = (pages: string[]) => reflow(pages).map((page) => page.map(({ kind, text }) => `${kind}: ${text}`));

test("lines become paragraphs, and running heads, quotations and footnotes are told apart", () => {
  const first = `1            ALDER v. REYES

                         II
  The tenant withheld two months of rent after the heat\u00ad
ing in her building failed for most of a winter.1 The court-
appointed inspector wrote this to the landlord in January:
    “The boiler is beyond repair, and must be replaced at
    once by a licensed fitter, at the owner’s expense.”
The landlord did nothing of the kind, and he sued for pos\u00ad
——————
  1 The winter was the coldest that the county had seen
in forty years.`;
  const second = `2            ALDER v. REYES

session in the spring of that year, without any notice.
  We reverse the judgment, and remand for a new trial.`;
  assert.deepEqual(shown([first, second]), [
    [
      "running: 1 ALDER v. REYES",
      "heading: II",
      "paragraph: The tenant withheld two months of rent after the heating in her building failed for most of a winter.1 " +
        "The court-appointed inspector wrote this to the landlord in January:",
      "quotation: “The boiler is beyond repair, and must be replaced at once by a licensed fitter, at the owner’s expense.”",
      "paragraph: The landlord did nothing of the kind, and he sued for possession",
      "note: 1 The winter was the coldest that the county had seen in forty years.",
    ],
    [
      "running: 2 ALDER v. REYES",
      "paragraph: in the spring of that year, without any notice.",
      "paragraph: We reverse the judgment, and remand for a new trial.",
    ],
  ]);
});

test("a word whose hyphen was lost is joined if the document has it elsewhere, and two words are not", () => {
  const page = `The police began an interrogation, and then the interro
gation went on for hours. He may be believed, or he may
be doubted, and maybe the court should review it all de
novo when the matter next comes before it on an appeal.`;
  assert.match(shown([page])[0][0], /the interrogation went.*he may be doubted.*de novo/);
});

test("no letter or digit of a text is lost or moved, whatever its shape", () => {
  const pieces = [
    "\n",
    "\n",
    "\n\n",
    "    ",
    "——————",
    "1 ",
    "-",
    "\u00ad",
    ".",
    "ALDER v. REYES",
    "the tenant paid his rent ",
  ];
  let seed = 1;
  const piece = () => pieces[(seed = (seed * 48271) % 2147483647) % pieces.length];
  const letters = (text: string) => text.replace(/[^a-z\d]/gi, "");
  for (let round = 0; round < 300; round++) {
    const page = Array.from({ length: 80 }, piece).join("");
    assert.equal(
      letters(
        reflow([page])[0]
          .map(({ text }) => text)
          .join(""),
      ),
      letters(page),
      page,
    );
  }
});

test("a citation is found with its case's name and year", () => {
  const cases: [string, string[]][] = [
    ["held in Lafler v. Cooper, 566 U. S. 156, 162–163 (2012), that", ["Lafler v. Cooper|566 U. S. 156|2012"]],
    [
      "of the States. See Bell Atlantic Corp. v. Twombly, 550 U. S. ___, ___ (2007)",
      ["Bell Atlantic Corp. v. Twombly||2007"],
    ],
    ["Cf. Mc\u00ad\nDonald v. Chicago, 130\nS. Ct. 3020.", ["McDonald v. Chicago|130 S. Ct. 3020|"]],
    [
      "under In re Winship, 397 U.S. 358 (1970); 547 F. 3d 572 (CA6 2008)",
      ["In re Winship|397 U.S. 358|1970", "|547 F. 3d 572|2008"],
    ],
    ["Cite as: 560 U. S. ____ (2010); 28 U. S. C. 2254; 110 Stat. 1214; 441 U. S., at 373", []],
  ];
  for (const [text, expected] of cases) {
    const found = findCitations(text).map(({ parties, reported, year }) => [parties, reported, year].join("|"));
    assert.deepEqual(found, expected);
  }
});

test("the page links the citations that the indexer finds", () => {
  const key = (reported: string) => {
    const [, volume, reporter, page] = reported.match(/^(\d+) (.*) (\d+)$/)!;
    return `${volume} ${reporterOf(reporter.toLowerCase().replace(/\W/g, ""))} ${page}`;
  };
  for (const { text, citations } of shared.citations) {
    assert.deepEqual(
      findCitations(text).flatMap(({ reported }) => (reported ? [key(reported)] : [])),
      citations,
    );
  }
});

test("a document is cited, and saved, by what is known of it", () => {
  const lafler = {
    title: "Lafler v. Cooper",
    docket: "10-209",
    court: "Supreme Court of the United States",
    date: "2012-03-21",
  };
  assert.equal(citationOf("a.pdf", lafler), "Lafler v. Cooper, No. 10-209 (U.S. 2012)");
  assert.equal(
    citationOf("a.pdf", { ...lafler, citations: ["566 U.S. 156"] }),
    "Lafler v. Cooper, 566 U.S. 156 (2012)",
  );
  assert.equal(fileName("us/10-209.pdf.txt", lafler), "Lafler v. Cooper (2012).txt");
  assert.equal(fileName("us/lafler.pdf", lafler), "lafler.pdf");
  assert.equal(fileName("1.txt", { title: "../Evil: run.exe" }), ".. Evil  run.exe.txt");
  assert.equal(fileName("1", { title: "Evil.exe" }), "1");
});

test("a citation is taken for a case only if each party is on its own side, and the court and the page may be its own", () => {
  const SUPREME = "Supreme Court of the United States";
  const cases: [string, string, boolean, string?, string?][] = [
    ["Vance v. Old Mill Housing Assn., 12 F. 3d 7", "Vance v. Old Mill Housing Association, Inc.", true],
    ["Peña v. Dept. of Labor, 12 U. S. 7", "PENA v. DEPARTMENT OF LABOR et al.", true, SUPREME, "9 S. Ct. 1"],
    ["In re Holt, 12 F. 3d 7", "In re Holt", true],
    ["United States v. Holt, 12 U. S. 7", "Alder USA Inc. v. Holt", false, SUPREME],
    ["Holt v. Vance, 12 F. 3d 7", "Vance v. Holt", false],
    ["Holt v. Ohio, 12 F. 3d 7", "Holt v. Ohio Gas", false],
    ["Holt v. Vance, 12 F. 3d 7", "Holton v. Vance", false],
    ["Holt v. Vance, 12 F. 3d 7", "Holt v. Vance", false, SUPREME],
    ["Holt v. Vance, 12 F. 3d 7", "Holt v. Vance", false, undefined, "14 F.3d 90"],
  ];
  for (const [cited, title, isSame, court, own] of cases) {
    const details = { title, court, date: "2012", citations: own ? [own] : [] };
    assert.equal(isSameCase(findCitations(`${cited} (2012)`)[0], { name: "a", details }), isSame, `${cited}: ${title}`);
  }
});

test("lines of the body are not taken for running heads because another page has their like", () => {
  const running = (pages: string[]) => reflow(pages).flatMap((page) => page.filter(({ kind }) => kind === "running"));
  const statute = [
    "The loss is one that is caused by—\n(1) the first carrier;",
    "(2) the last carrier; or\n(3) another.",
  ];
  const between = ["a", "b", "c", "d", "e"].map((letter) => `Part ${letter} is of something else.`);
  assert.deepEqual(running([...statute, ...between, ...statute]), []);
  assert.deepEqual(running(["We find this.\nCount 1: not liable", "And also this.\nCount 2: not liable"]), []);
  assert.deepEqual(
    running(["We heard it.\nWe weighed it.\nIt is so held.\nSee Rule 4", "See Rule 5\nIt is so ordered."]),
    [],
  );
  assert.equal(running(between.map((text, at) => `${text}\nPage ${at + 1} of 5`)).length, 5);
  assert.equal(running(["It is so held.\n1", "It is so ordered.\n2"]).length, 2);
});

test("no word is moved over a heading to the page before", () => {
  assert.deepEqual(shown(["The court said only this—", "II\nNothing is owed."]), [
    ["paragraph: The court said only this—"],
    ["heading: II", "paragraph: Nothing is owed."],
  ]);
});

test("a quotation is attributed by its page's running head, and not by what the body cites", () => {
  for (const [head, whose] of [
    [
      "HOLT, C. J., concurring in part and dissenting in part",
      "Holt, C. J., concurring in part and dissenting in part",
    ],
    ["Opinion of HOLT, J.", "opinion of Holt, J."],
    ["Statement of HOLT, J.", "statement of Holt, J."],
    ["Appendix B to opinion of HOLT, J.", "opinion of Holt, J."],
    ["HOLT and VANCE, JJ., dissenting", "Holt and Vance, JJ., dissenting"],
    ["Syllabus", "Syllabus"],
    ["Opinion of H the , J. Court OLT", "separate opinion; see the page’s head"],
    ["HOLT, J., dissenting\nand concurring in judgment), so", "Holt, J., dissenting"],
    ["Opinion of the Court\nat 4 (HOLT, J., concurring in part). We hold", undefined],
    ["Opinion of the Court\nHOLT, J., dissenting). We hold", undefined],
  ]) {
    assert.equal(whoseWords(`Cite as: 572 U. S. ____ (2014)    9\n\n${head}\n\nThe tenant withheld rent.`), whose);
  }
});

test("another court's head, and a judge whom the body names, do not change whose words are quoted", () => {
  for (const [head, whose] of [
    ["Alder v. Reyes, No. 12. Opinion by Watts, J.", undefined],
    ["Memorandum Opinion\nPratter, J.", undefined],
    ["Opinion of the Court\nWe decline to follow the opinion of Holt, J., there.", undefined],
    ["Opinion of the Court\n(HOLT, J., dissenting)", undefined],
    ["No. 98765-4\n(Madsen, J., dissenting)", "Madsen, J., dissenting"],
    ["ALDER v. REYES (IN RE ESTATE OF\nHOLT, J., dissenting", "Holt, J., dissenting"],
    ["PEOPLE v. ALDER\nDissenting Opinion by Justice Liu", "Dissenting Opinion by Justice Liu"],
  ]) {
    assert.equal(whoseWords(`${head}\n\nThe tenant withheld rent (twice).`), whose, head);
  }
});

const SEE_THE_HEAD = "separate opinion; see the page’s head";
const PERHAPS = "perhaps a separate opinion; see the page’s head";
const under = (head: string) => whoseWords(`${head}\n\nThe tenant withheld the rent for three months.`);

test("a separate opinion is marked however its judge is spelled, and wherever its head has the label", () => {
  for (const [head, whose] of [
    ["Alder v. Reyes, No. 12, September Term, 2019\nDissenting Opinion by Watts, J.", SEE_THE_HEAD],
    ["Alder v. Reyes, No. 12, September Term, 2019\nConcurring Opinion by McDonald, J.", SEE_THE_HEAD],
    ["Concurring and Dissenting Opinion\nWatts, C.J.", SEE_THE_HEAD],
    ["State v. Alder, No. 98765-4\nGonzález, J., dissenting", "González, J., dissenting"],
    ["State v. Alder, No. 98765-4\nGONZÁLEZ, J., dissenting", "González, J., dissenting"],
    ["State v. Alder, No. 98765-4\nGonzalez, J., dissenting", "Gonzalez, J., dissenting"],
    ["State v. Alder, No. 98765-4\nMontoya-Lewis, J., dissenting", "Montoya-Lewis, J., dissenting"],
    ["PEOPLE v. ALDER\nDissenting Opinion by Justice Cuéllar", "Dissenting Opinion by Justice Cuéllar"],
    ["State v. Alder, No. 98765-4 (Madsen, J., dissenting)", "Madsen, J., dissenting"],
    ["No. 98765-4, State v. Alder (Madsen, J., dissenting)", "Madsen, J., dissenting"],
    ["7 No. 98765-4 (consolidated)\nState v. Alder\n(Madsen, J., dissenting)", "Madsen, J., dissenting"],
    ["OpinionofofHthe Opinion Court OLT , J.", SEE_THE_HEAD],
    ["H Opinion OLT , J., of the dissenting Court", SEE_THE_HEAD],
    ["Opinion of THOMAS, J.", "opinion of Thomas, J."],
    ["Appendix A to opinion of BREYER, J.", "opinion of Breyer, J."],
    ["BREYER and KAGAN, JJ., dissenting", "Breyer and Kagan, JJ., dissenting"],
  ] as const) {
    assert.equal(under(head), whose, head);
  }
});

test("the court's words are not given to a judge who wrote them for it, or whom it cites at a line's end", () => {
  for (const head of [
    "Alder v. Reyes, No. 12, September Term, 2019\nOpinion by Watts, J.",
    "Opinion by Watts, J.\nDissenting Opinion by McDonald, J.",
    "Opinion and Order\nPratter, J.",
    'No. 12-345   7\nMorrison v. Olson, 487 U.S. 654, 699 (1988)\n(Scalia, J., dissenting)\n("this wolf comes").',
    "No. 12-345   7\nMorrison v. Olson, 487 U.S. 654, 699 (1988)\n(Scalia, J., dissenting).",
    "No. 12-345   7\nMorrison, 487 U.S. at 699\n(Scalia, J., dissenting)",
    "No. 12-345   7\nAlder v. Reyes, 12 F.3d 7, 9\n(Holt, J., dissenting)",
    "No. 12-345   7\nAlder v. Reyes, No. 11-1, slip op. at 4 (Holt, J., dissenting)",
    "No. 12-345   7\nas was said in Morrison (Scalia, J., dissenting)",
  ]) {
    assert.equal(under(head), undefined, head);
  }
});

test("a dissent is marked under the case's own citation, but not under one of the body's", () => {
  for (const top of [
    "State v. Alder, 190 Wn.2d 1 (2018)",
    "State v. Alder, 190 Wn.2d 1, 400 P.3d 20 (2018)",
    "State v. Alder, No. 98765-4 (Wash. 2019)",
    "7\nIn re Estate of Alder\n190 Wn.2d 1 (2018)",
    "Cite as 300 Or. 1 (2019)    7",
  ]) {
    assert.equal(under(`${top}\n(Madsen, J., dissenting)`), PERHAPS, top);
  }
  for (const top of [
    "Morrison v. Olson, 487 U.S. 654, 699 (1988)",
    "See Morrison v. Olson, 487 U.S. 654 (1988)",
    "That was said of Morrison v. Olson, 487 U.S. 654 (1988)",
    "Morrison v. Olson,\n487 U.S. 654 (1988)",
    "ALDER v. REYES\nMorrison v. Olson, 487 U.S. 654 (1988)",
    "ALDER v. REYES\n699 (1988)",
    "No. 12-345   7\n487 U.S. 654 (1988)",
    "State v. Alder, 190 Wn.2d 1 (2018)\nMorrison v. Olson, 487 U.S. 654 (1988)",
  ]) {
    assert.equal(under(`${top}\n(Scalia, J., dissenting)`), undefined, top);
  }
});

test("an opinion is marked if its head says after the word that it concurs or dissents", () => {
  const head = "Opinion concurring in part and dissenting in part by Watts, J.";
  assert.equal(under(`Alder v. Reyes, No. 12, September Term, 2019\n${head}`), SEE_THE_HEAD);
  assert.equal(under(`Opinion by McDonald, J.\n${head}`), undefined);
});

test("no judge is named under what may be a citation that runs on from the page before", () => {
  for (const top of [
    "Alder v. Reyes, No. 98765-4\n487 U.S. 654, 108 S. Ct. 2597, 101 L. Ed. 2d 569 (1988)",
    "Morrison v. Olson, 487 U.S. 654 (1988)",
  ]) {
    assert.equal(under(`${top}\n(Scalia, J., dissenting)`), PERHAPS, top);
  }
});

test("a dissent is marked after its docket number, whatever the caption", () => {
  for (const start of [
    "State v. Alder\n",
    "7\nState ex rel. Fenn v. Alder, ",
    "This is a slip opinion.\nState v. Alder, ",
    "Citizens in Charge v. Husted, ",
    "In re Interest of A.B., a minor, ",
    "eBay v. Alder, ",
    "State v. Reyes, No. 98766-2\nState v. Alder, ",
    "Alder v. School Dist. No. 1\n",
    "Case No. 2:20-cv-123 Document 5-1 Filed 01/02/21 Page 3 of 9\nState v. Alder, ",
    "State v. Alder,\n",
    "State v. Alder et al\n",
  ]) {
    assert.equal(under(`${start}No. 98765-4 (Madsen, J., dissenting)`), "Madsen, J., dissenting", start);
  }
});

test("a very long line does not hold up a quotation", () => {
  const before = process.cpuUsage();
  assert.equal(whoseWords(`(${"Vance, ".repeat(10_000)})`), undefined);
  // It takes a few milliseconds, and took many seconds. Other programs do not add to the processor's time.
  assert.ok(process.cpuUsage(before).user < 1e6);
});

test("A head of any other form that speaks of a dissent or a concurrence is cause for doubt", () => {
  for (const head of [
    "HOLT, Circuit Judge, dissenting:",
    "JUSTICE HOLT, with whom JUSTICE LIU joins, concurring.",
    "DISSENT",
    "Dissenting Opinion",
    "Concurring Opinion",
    "Holt, J., Dissenting",
    "HOLT, J. (dissenting).",
    "Dissent by Judge Holt",
    "JUSTICE HOLT dissenting:",
    "HOLT, Circuit Judge, dissenting:\nI have two reasons. 1) The lease.",
    "Holt, P.J., Concurrence",
  ]) {
    assert.match(under(`ALDER v. REYES\n${head}`) ?? "", /^perhaps a separate opinion/, head);
  }
  for (const start of [
    "Opinion of the Court\nThe dissent errs.",
    "Fenn, 9 F.3d 1 (Holt, Circuit Judge, dissenting).",
  ]) {
    assert.equal(under(`ALDER v. REYES\n${start}`), undefined, start);
  }
  assert.equal(under("ALDER v. REYES\nThe dissent errs, and a concurring judge said so."), undefined);
});

test("A head that begins with “Opinion by” is cause for doubt too, and a cover's list of other opinions is not", () => {
  for (const head of [
    "Opinion by Judge Holt, dissenting",
    "Opinion by Holt, P.J., dissenting",
    "Opinion by Holt, P.J., Dissenting",
    "Opinion by HOLT, Circuit Judge, concurring in part and dissenting in part",
    "Opinion by Justice Liu\nHOLT, Circuit Judge, dissenting:",
    "Opinion by Judge Holt\nDISSENT",
    "Opinion by Holt, P.J., Concurrence",
  ]) {
    assert.match(under(`ALDER v. REYES\n${head}`) ?? "", /^perhaps a separate opinion/, head);
  }
  for (const others of ["; Dissent by Judge Liu", ";\nConcurrence by Judge Liu", ", Dissenting Opinion by Judge Liu"]) {
    assert.equal(under(`ALDER v. REYES\nOpinion by Judge Holt${others}`), undefined, others);
  }
});

test("known bug 523, expected to fail: a dissent is marked under a head of any form", () => {
  for (const head of ["Minority opinion", "dissent by Holt"])
    assert.throws(() => assert.ok(under(`ALDER v. REYES\n${head}`)), assert.AssertionError);
});

test("known bug 523, expected to fail: a docket number that the body cites is not taken for the page's own", () => {
  for (const start of [
    "No. 12-345   7\nAlder v. Reyes, ",
    "No. 12-345   7\n",
    "FENN v. OAKES   7\nAlder v. Reyes, ",
    "7\nThe same was said of Alder, ",
    "7\nThe same was said in\nAlder v. Reyes, ",
    "7\nAlder v. Reyes,\n",
  ]) {
    const whose = under(`${start}No. 11-1 (Holt, J., dissenting)`);
    assert.throws(() => assert.equal(whose, undefined), assert.AssertionError, start);
  }
});

test("known bug 523, expected to fail: the rest of a citation from the page before is not taken for a head", () => {
  const rest = 'No. 12-345   7\n(Scalia, J., dissenting)\n("this wolf comes as a wolf").';
  assert.throws(() => assert.equal(under(rest), undefined), assert.AssertionError);
});
