// Draws the documents' pictures from a running library: testing/browser/run screenshots

import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { click, fill, launch, linger, open, sees, signInAs, visit } from "./support/browser.js";
import { PDF, RULINGS, lengthened, rulingPdf } from "./support/documents.js";
import { Library } from "./support/library.js";
import { TestProvider } from "./support/provider.js";

const LONG = "Haddad-v-Quillmarsh-Housing-Commission_2022_No-21-640.pdf";
const CITES = [
  "    We have held that a home without heat is not fit to live in. Abara v. Millbrook Housing",
  "Authority, 331 A. 3d 200, 204 \\(2018\\). See also Vance v. Old Mill Housing Association,",
  "387 A. 3d 624 \\(2012\\). The landlord gives us no reason to depart from those cases.",
];
const reyes = rulingPdf("Reyes v. Alder Court Housing LLC", "20-418", 3, undefined, CITES);
const [provider, dir] = [await TestProvider.start(), mkdtempSync(join(tmpdir(), "lanternfold-provider-"))];
const library = await Library.holding({ ...RULINGS, [PDF]: reyes, [LONG]: lengthened(RULINGS[LONG]) }, ["--long-documents", "--sign-in", provider.writeSettings(dir)]);
const cite = (name, at) => `${name},${310 + 7 * at} A.3d ${41 + 53 * at},${name.match(/_(\d{4})_/)[1]}`;
writeFileSync(join(dir, "details.csv"), ["name,citations,date", ...Object.keys(RULINGS).map(cite)].join("\n"));
await library.command("put", join(library.dir, "documents"), "--details", join(dir, "details.csv"));
await library.index();
const browser = await launch(join(library.dir, "browser"));
try {
  const page = await visit(browser, library.page());
  const scheme = (value) => page.emulateMediaFeatures([{ name: "prefers-color-scheme", value }]);
  const shoot = async (name) => {
    await linger();
    await page.screenshot({ path: fileURLToPath(new URL(`../../docs/images/room-${name}.png`, import.meta.url)) });
  };

  await scheme("light");
  await shoot("sign-in");
  await signInAs(page, "clara");
  await sees(page, "#health", "40 of 40");
  await fill(page, "#query", "home without heat");
  await click(page, "Search the text");
  await sees(page, "#count", "in the text of");
  await click(page, "Reyes", "[role=option]");
  await sees(page, ".citation");
  await shoot("light");

  await scheme("dark");
  await open(page, "hadad housing");
  await sees(page, ".sheet", "Haddad");
  await click(page, "Why?", "span");
  await shoot("dark");
  await click(page, "Why?", "span");

  await scheme("light");
  await page.setViewport({ width: 390, height: 780, deviceScaleFactor: 2 });
  await click(page, "Close the document");
  await fill(page, "#query", "housing");
  await shoot("phone-search");
  await click(page, "Reyes", "[role=option]");
  await sees(page, ".reflowed", "Reyes");
  await shoot("phone-reading");

  await page.setViewport({ width: 1280, height: 800 });
  library.signal("SIGKILL", ({ role, index }) => role === "server" && [6, 21, 33].includes(index));
  await linger();
  await click(page, "Status");
  await sees(page, "#status-lead", "3 of 40");
  await sees(page, "#checked", "Checked");
  await shoot("status");
} finally {
  await browser.close();
  await library.stop();
  await provider.stop();
  rmSync(dir, { recursive: true });
}
