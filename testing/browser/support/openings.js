// Every way in which an opening can go. None of them may show in what the page sends.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import { click, fill, sees, until } from "./browser.js";
import { RULINGS, bombPdf, demandingPdf, hostile, lengthened, rulingPdf } from "./documents.js";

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

/** A page that has waited this long for a reply asks for a sign of life (front.ts). */
const DOUBTFUL_MS = 300;
const signsOfLife = new Map();

/**
 * Such a question tells only how busy this machine is. It is left out if a slow reply can explain it, if it is like every
 * other, and if it comes before the last answers, until which nothing is decoded. Any other counts.
 */
export function shapes(sent, askedAt) {
  const answeredAt = Math.max(...sent.filter(({ isRetrieval }) => isRetrieval).map(({ ended }) => ended));
  const isExcused = (exchange) => {
    const { url, began } = exchange;
    if (!(url.endsWith("/v1/alive") && began > askedAt + DOUBTFUL_MS && began < answeredAt)) return false;
    if (!signsOfLife.has(url)) signsOfLife.set(url, shape(exchange));
    return isDeepStrictEqual(shape(exchange), signsOfLife.get(url));
  };
  // The request for a certificate leaves together with the queries, so either may arrive first.
  const isCertify = ({ kind }) => kind === "Certify";
  const ordered = [...sent.filter(isCertify), ...sent.filter((exchange) => !isCertify(exchange))];
  return ordered.filter((exchange) => !isExcused(exchange)).map(shape);
}

/**
 * For `proxy.meddle`. A question that a slow reply has caused may still be on its way, and would seem to follow the
 * decoding. So such a reply is held, with the proxy's beats, for that question to arrive. It is not excused: see below.
 */
export const afterQuestions = (meddle) => async (exchange, reply) => {
  exchange.ready = performance.now();
  if (exchange.isRetrieval && performance.now() - exchange.began > DOUBTFUL_MS / 2) {
    for (let beat = 0; beat < 4; beat++) await sleep(100);
  }
  return meddle?.(exchange, reply);
};

/**
 * A question that came while the last answers were held may have crossed them, or may have no such cause. So that visit
 * does not count, though the rest of it was compared, and another is made. `visit` resolves to what was sent.
 */
export async function untilNoneIsInDoubt(what, visit) {
  for (let earlier = 0; earlier < 4; earlier++) {
    const sent = await visit(earlier);
    const readyAt = Math.max(...sent.filter(({ isRetrieval }) => isRetrieval).map(({ ready }) => ready));
    if (!sent.some(({ url, began }) => url.endsWith("/v1/alive") && began >= readyAt)) return;
  }
  assert.fail(`${what}: the page keeps asking for a sign of life once its answers are ready`);
}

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
