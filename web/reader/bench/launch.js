import { readFileSync } from "node:fs";
import { createRequire } from "node:module";

const { chromium } = createRequire(new URL("../../../testing/browser/", import.meta.url))("playwright-core");

/** With a profile on disk, since a private window keeps IndexedDB in memory. */
export const launch = () =>
  chromium.launchPersistentContext("", { executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium" });

/** The memory that the page's process has written to, in MB. It holds the workers too. */
export async function rendererMegabytes(browser) {
  const { processInfo } = await (await browser.newBrowserCDPSession()).send("SystemInfo.getProcessInfo");
  const size = ({ id }) => readFileSync(`/proc/${id}/smaps_rollup`, "utf8").match(/^Anonymous: +(\d+)/m)[1] / 1000;
  return Math.max(...processInfo.filter(({ type }) => type === "renderer").map(size));
}
