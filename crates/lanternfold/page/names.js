// Shows a name such as "housing/Reyes-v-Alder-Court_2021_No-20-418.pdf" the way a lawyer would write it.

export function describe(name) {
  const [, folder, stem, kind = ""] = name.match(/^(?:(.*)\/)?(.*?)(?:\.([a-z][a-z0-9]{1,3}))?$/is);
  const [parties, ...rest] = stem.split("_");
  const isCase = /-vs?\.?-/i.test(parties);
  return {
    title: (isCase ? parties.replaceAll("-", " ").replace(/ vs? /i, " v. ") : stem) || name,
    details: [folder, ...(isCase ? rest.map((part) => part.replace(/^No-/, "No. ")) : [])].filter(Boolean),
    kind: kind.toUpperCase(),
  };
}
