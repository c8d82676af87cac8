/**
 * The details that an upload is listed with, from a PDF's `Title` such as `10-209 Lafler v. Cooper (03/21/2012)`.
 * `lanternfold put` reads a title in the same way (crates/lanternfold/src/details), and reads the heading as well.
 */

import type { Details } from "@lanternfold/reader";
import type { Inspection } from "./viewer/pdf.ts";

const MAX_TITLE_BYTES = 400;
const LABEL = new RegExp(
  String.raw`^(?:Microsoft Word - )?(?:(?:Nos?\. )?(?<docket>\d{1,9}[-–A-Z]\d{1,9}|\d{1,9},? Orig\b\.?)[,:]? )?(?<title>.*?)` +
    String.raw`(?:,? (?<citation>\d{1,4} [A-Z][A-Za-z]{0,5}\.(?: ?(?:[A-Z][a-z'’]{0,5}\.?|\d(?:d|th))){0,4} \d{1,6}))?` +
    String.raw`(?: ?\((?:[^()]* )??(?:(?<month>\d\d?)[/-](?<day>\d\d?)[/-](?<year>\d{4}|\d\d)|(?<alone>\d{4}))\))?` +
    String.raw`(?<ending>\.(?:pdf|docx?|wpd|rtf|odt|txt|qx[dp]|indd|dvi))?$`,
);

export function detailsOf(pdf: Inspection | undefined): Details {
  const label = withinLimit((pdf?.title ?? "").replace(/[\s\p{Cc}]+/gu, " ").trim());
  const { docket, title, citation, month, day, year, alone, ending } = label.match(LABEL)!.groups!;
  const date = alone ? dateOf(alone) : year && dateOf(year, month, day);
  if (!/\S vs?\.? \S|^(in re\b|(in the )?matter of|in the interest of|ex parte)/i.test(title) && !(docket && date)) {
    const isJunk =
      /[\\_]|^\S*$|^(untitled|document|microsoft|scan)|^\P{L}*$/iu.test(title) || ending || /^Microsoft/.test(label);
    return isJunk ? {} : { title };
  }
  // A court that reuses a file may leave another case's name in it.
  const text = pdf!.pages.join("").toLowerCase();
  const telling = title
    .toLowerCase()
    .match(/[\p{L}\p{N}]{3,}/gu)
    ?.filter((word) => !/^(united|states?|the|inc)$/.test(word));
  if (text.trim() && telling?.length && !telling.some((word) => text.includes(word))) return {};
  return { title, docket: docket?.replace("–", "-"), date: date || undefined, citations: citation ? [citation] : [] };
}

function dateOf(written: string, month?: string, day?: string): string | undefined {
  const year = written.length === 2 ? (written < "50" ? "20" : "19") + written : written;
  if (year < "1000") return;
  if (!month || !day) return year;
  const date = `${year}-${month.padStart(2, "0")}-${day.padStart(2, "0")}`;
  return new Date(date).toJSON()?.startsWith(date) ? date : undefined;
}

function withinLimit(text: string): string {
  return text.slice(0, new TextEncoder().encodeInto(text, new Uint8Array(MAX_TITLE_BYTES)).read);
}
