/** A link to a document keeps its name in the fragment, which a browser never sends: `#document=NAME&collection=A&page=3`. */

export interface Link {
  name: string;
  collection: string | null;
  page?: number;
}

const here = () => location.origin + location.pathname;

export function linkTo({ name, collection, page = 1 }: Link): string {
  const parts = { document: name, ...(collection && { collection }), ...(page > 1 && { page: `${page}` }) };
  return `${here()}#${new URLSearchParams(parts)}`;
}

/** Reads an address of this page, or gives `undefined` for any other text. */
export function parseLink(address: string): Link | undefined {
  if (!address.startsWith(`${here()}#`)) return;
  const parts = new URLSearchParams(address.slice(here().length + 1));
  const name = parts.get("document");
  return name ? { name, collection: parts.get("collection"), page: Number(parts.get("page")) || undefined } : undefined;
}

/** The link that led here, if any. It is taken out of the address, so that going back or reloading opens nothing. */
export function takeLink(): Link | undefined {
  const link = parseLink(here() + location.hash);
  if (link) history.replaceState(history.state, "", location.pathname + location.search);
  return link;
}
