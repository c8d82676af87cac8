// Every way in which an opening can go. None of them may show in what the page sends.

import { click, fill, sees, until } from "./browser.js";
import { RULINGS, bombPdf, demandingPdf, hostile, lengthened, rulingPdf } from "./documents.js";
import { spoilAnswers } from "./proxy.js";

export const DOCUMENTS = {
  ...RULINGS,
  "demanding.pdf": demandingPdf(),
  "bomb.pdf": bombPdf(),
  "script.pdf": hostile("http://127.0.0.1:9")["script.pdf"],
  "archive.zip": Buffer.of(80, 75, 3, 4, 0, 255),
  "lengthy.pdf": lengthened(rulingPdf("Lengthy v. Holt", "22-9")),
  "transcript.txt": lengthened(Buffer.from("startxref")),
};

/** What is typed, where the outcome shows, its words, and what the person does next. */
export const OPENINGS = [
  ["lindqvist", ".sheet", "So ordered", useFully],
  ["lindqvist", ".sheet", "So ordered"],
  ["reyes", ".textLayer", "We reverse"],
  ["okafor", ".textLayer", "We reverse", useFully],
  ["demanding", ".textLayer", "判決", useFully],
  ["script.pdf", ".textLayer", "looks harmless"],
  ["bomb", ".notice", "too complex to draw"],
  ["archive", ".notice", "cannot be shown here"],
  ["lengthy", ".sheet", "Lengthy v. Holt"],
  ["transcript", ".notice", "This is a long document"],
  ["pruitt", ".notice", "This document is not in the library"],
  ["reyes", ".notice", "The answer failed verification"],
];

/** All but the random bytes. A reply's length is the relay's choice, and follows from which servers were quick. */
export const shape = ({ method, url, headers, body, isCut }) => ({ method, url, headers, bytes: body?.length, isCut });

/** The request for a certificate leaves together with the queries, so either may arrive first. */
export function shapes(sent) {
  const isCertify = ({ kind }) => kind === "Certify";
  return [...sent.filter(isCertify), ...sent.filter((exchange) => !isCertify(exchange))].map(shape);
}

/** For `proxy.meddle`. Replies are held until they are whole, whether or not they are spoiled. */
export const spoilIf = (isWanted) => (isWanted ? spoilAnswers : () => {});

async function useFully(page) {
  await click(page, "Zoom in");
  await fill(page, "#page", "90");
  await page.keyboard.press("Enter");
  await click(page, "Find");
  await page.keyboard.type("the");
  await sees(page, "#find-count", / of |Not found/);
  await click(page, "Print");
  await until(() => page.evaluate(() => window.printed && delete window.printed));
  await click(page, "Save");
  await page.bringToFront();
}
