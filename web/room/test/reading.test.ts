import assert from "node:assert/strict";
import { test } from "node:test";
import { citationOf, fileName } from "../src/names.ts";
import { isSameCase } from "../src/same-case.ts";
import { textOf } from "../src/viewer/pieces.ts";
import { reflow as blocksOf } from "../src/viewer/reflow.ts";
import { readingOf } from "./support.ts";

function reflow(pages: string[]) {
  const { parts, joiner } = readingOf(pages);
  return blocksOf(parts, joiner).map((page) => page.map(({ kind, pieces }) => ({ kind, text: textOf(pieces) })));
}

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

test("a document is cited, and saved, by what is known of it", () => {
  const lafler = {
    title: "Lafler v. Cooper",
    docket: "10-209",
    court: "Supreme Court of the United States",
    date: "2012-03-21",
  };
  assert.equal(citationOf("a.pdf", lafler), "Lafler v. Cooper, No. 10-209 (U.S. Mar. 21, 2012)");
  assert.equal(
    citationOf("a.pdf", { ...lafler, citations: ["566 U.S. 156"] }),
    "Lafler v. Cooper, 566 U.S. 156 (2012)",
  );
  assert.equal(fileName("us/10-209.pdf.txt", lafler), "Lafler v. Cooper (2012).txt");
  assert.equal(fileName("us/lafler.pdf", lafler), "lafler.pdf");
  assert.equal(fileName("1.txt", { title: "../Evil: run.exe" }), ".. Evil  run.exe.txt");
  assert.equal(fileName("1", { title: "Evil.exe" }), "1");
});

test("a citation is taken for a case only if each party is on its own side, and the page may be its own", () => {
  const SUPREME = "Supreme Court of the United States";
  const cases: [string, string, boolean, string?, string?][] = [
    ["Vance v. Old Mill Housing Assn., 12 F. 3d 7", "Vance v. Old Mill Housing Association, Inc.", true],
    ["Peña v. Dept. of Labor, 12 U. S. 7", "PENA v. DEPARTMENT OF LABOR et al.", true, SUPREME, "9 S. Ct. 1"],
    ["In re Holt, 12 F. 3d 7", "In re Holt", true],
    ["United States v. Holt, 12 U. S. 7", "Alder USA Inc. v. Holt", false, SUPREME],
    ["Holt v. Vance, 12 F. 3d 7", "Vance v. Holt", false],
    ["Holt v. Ohio, 12 F. 3d 7", "Holt v. Ohio Gas", false],
    ["Holt v. Vance, 12 F. 3d 7", "Holton v. Vance", false],
    ["Holt v. Vance, 12 F. 3d 7", "Holt v. Vance", false, undefined, "14 F.3d 90"],
    // The same parties may have an opinion and a decree in one year.
    ["Kansas v. Nebraska, 574 U. S. ___", "Kansas v. Nebraska", false, SUPREME],
  ];
  const citationIn = (text: string) => {
    const [, parties, reported, letters] = text.match(/(.*), (\d+ (.*) \S+)$/)!;
    const reporter = letters.replace(/\W/g, "");
    return {
      parties,
      reported: reported.endsWith("_") ? undefined : reported,
      reporter,
      year: "2012",
    };
  };
  for (const [cited, title, isSame, court, own] of cases) {
    const details = { title, court, date: "2012", citations: own ? [own] : [] };
    const known = own ? [citationIn(`${title}, ${own}`)] : [];
    assert.equal(isSameCase(citationIn(cited), { name: "a", details }, known), isSame, `${cited}: ${title}`);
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
