/** Which browsers can run the page. */

export const OLDEST_BROWSERS = "Chrome or Edge 137, Firefox 130 or Safari 17.4";

/** Of all that the page uses, Ed25519 came to browsers last. */
export async function isTooOld(): Promise<boolean> {
  try {
    await crypto.subtle.generateKey("Ed25519", false, ["sign"]);
    return false;
  } catch {
    return true;
  }
}
