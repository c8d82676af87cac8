/** The results of a search of the text, as a page like those of a search by name. */

import type { Listing, SearchTextPage } from "@lanternfold/reader";
import { type Collection, type Page, pageOf } from "./index.ts";

export interface TextPage extends Page {
  hasIndex: boolean;
  withoutText: number;
  unsearched: number;
  leftOut: string[];
}

export function textPageOf(page: SearchTextPage, listing: Listing, chosen: Collection = null): TextPage {
  const { indexed, without_text: withoutText, unsearched, left_out: leftOut } = page;
  return { ...pageOf(page, listing, chosen), hasIndex: indexed !== null, withoutText, unsearched, leftOut };
}
