// Draws the README's pictures from a running library: testing/browser/run screenshots

import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { launch, open, sees, visit } from "./support/browser.js";
import { RULINGS } from "./support/documents.js";
import { Library } from "./support/library.js";

const library = await Library.holding(RULINGS);
const browser = await launch(join(library.dir, "browser"));
try {
  const page = await visit(browser, await library.room("writer"));
  const shoot = (name) => page.screenshot({ path: fileURLToPath(new URL(`../../docs/images/${name}.png`, import.meta.url)) });

  await sees(page, "#health", "40 of 40");
  await open(page, "housign");
  await page.getByRole("option", { name: "Reyes" }).click();
  await sees(page, ".sheet:has(img)", "Reyes");
  await page.locator(".sheet img").first().evaluate((image) => image.decode());
  await shoot("room-light");

  await page.emulateMedia({ colorScheme: "dark" });
  await page.getByRole("option", { name: "Castellano" }).click();
  await sees(page, ".sheet", "Castellano");
  await page.getByText("Why?").click();
  await shoot("room-dark");

  await page.emulateMedia({ colorScheme: "light" });
  library.signal("SIGKILL", ({ role, index }) => role === "server" && [6, 21, 33].includes(index));
  await page.getByRole("button", { name: "Status" }).click();
  await sees(page, "#status-lead", "3 of 40");
  await sees(page, "#checked", "Checked");
  await page.setViewportSize({ width: 1280, height: 760 });
  await shoot("room-status");
} finally {
  await browser.close();
  await library.stop();
}
