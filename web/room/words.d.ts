/** A word to a line. */
export function englishWords(): Buffer;
