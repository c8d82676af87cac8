/** Reads `2012`, `2010-2014`, `2010-` or `-2014`. Gives `undefined` for no filter, and `null` for anything else. */
export function parseYears(text: string): [number, number] | undefined | null {
  const [whole, first, dash, last] = text.match(/^\s*([1-9]\d{3})?\s*(?:(-|–|\.\.)\s*([1-9]\d{3})?\s*)?$/) ?? [];
  if (whole === undefined) return null;
  if (!first && !last) return undefined;
  const years: [number, number] = [Number(first ?? 1), Number(dash ? (last ?? 9999) : first)];
  return years[0] <= years[1] ? years : null;
}
