/**
 * Visiting the provider in a window of its own. A page that left for the provider would have to store its key until it
 * came back, and browsers write all that a page stores to disk, where it outlasts being deleted.
 */

import { ReaderError } from "../error.ts";

/** The page's own opener policy cuts the two windows apart, so they speak through a channel. */
const channelFor = (state: string) => new BroadcastChannel(`lanternfold sign-in ${state}`);

/** Browsers allow this only straight after a click. */
export function openWindow(): Window {
  const opened = open("", "_blank", "popup,width=520,height=720");
  if (!opened)
    throw new ReaderError("unavailable", "the browser did not open the window for signing in; allow pop-ups");
  return opened;
}

/** Sends the window to the provider. Resolves to the address that the provider sends it back to, if that ever happens. */
export function visit(opened: Window, url: URL, state: string): Promise<URL> {
  const channel = channelFor(state);
  opened.location.replace(url);
  return new Promise((resolve) => {
    channel.onmessage = ({ data }) => {
      channel.close();
      resolve(new URL(data));
    };
  });
}

/** If the provider has sent this window back, hands its address to the page that waits for it, and closes the window. */
export function handBack(): boolean {
  const state = new URLSearchParams(location.search).get("state");
  if (!state) return false;
  channelFor(state).postMessage(location.href);
  history.replaceState(null, "", location.pathname);
  close();
  return true;
}
