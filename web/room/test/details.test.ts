import assert from "node:assert/strict";
import { test } from "node:test";
import { detailsOf } from "../src/details.ts";

const read = (title: string, text = "") => JSON.parse(JSON.stringify(detailsOf({ title, pages: [text] })));

test("a title that names a case gives its docket number, date and citation", () => {
  const lafler = { title: "Lafler v. Cooper", docket: "10-209", date: "2012-03-21", citations: [] };
  assert.deepEqual(read("10-209 Lafler v. Cooper (03/21/12)", "LAFLER v. COOPER"), lafler);
  const frye = { title: "Missouri v. Frye", date: "2012", citations: ["566 U.S. 134"] };
  assert.deepEqual(read("Missouri v. Frye, 566 U.S. 134 (2012)"), frye);
});

test("a file's name, or the name of another case, is no title", () => {
  for (const title of ["", "untitled 3", "Microsoft Word - draft two.doc", "a_b c"]) assert.deepEqual(read(title), {});
  assert.deepEqual(read("Lafler v. Cooper", "MISSOURI v. FRYE"), {});
});

test("nothing in a title can make an upload fail", () => {
  assert.equal(Buffer.byteLength(read(`A v. ${"é".repeat(900)}`).title), 399);
  assert.deepEqual(read("A\0v.\nB (02/31/2012)"), { title: "A v. B", citations: [] });
});
