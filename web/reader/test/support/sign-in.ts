// A library with a real provider, and people who sign in there.

import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach } from "node:test";
import { beginSignIn, finishSignIn, loadProfile, Session } from "../../src/node/index.ts";
import { Library } from "./library.ts";

// Relative to build/, where the tests run.
const { TestProvider } = await import(new URL("../../../testing/browser/support/provider.js", import.meta.url).href);

/** `options` are for `up`. Both stop after the file's last test. */
export async function startWithProvider(options: string[]) {
  const [provider, dir] = [await TestProvider.start(), mkdtempSync(join(tmpdir(), "lanternfold-provider-"))];
  const library = await Library.start(["--sign-in", provider.writeSettings(dir), ...options]);
  const roles = { rolesClaim: "roles", readers: ["caseworker"], writers: ["clerk"] };
  const config = {
    ...(await loadProfile(join(library.home, "reader.toml"))).config,
    signIn: { issuer: provider.issuer, clientId: "lanternfold", scope: "openid", ...roles },
  };
  afterEach(() => library.closeReaders());
  after(() => Promise.all([library.stop(), provider.stop(), rmSync(dir, { recursive: true })]));

  async function signIn(login: string, everyMs?: number) {
    const { url, pending } = await beginSignIn(config, "http://127.0.0.1/");
    const signedIn = await finishSignIn(config, pending, await visit(url, login));
    const session = await Session.ofSignIn(config, signedIn, { everyMs });
    return { session, signedIn, ...(await library.reader("reader", { config, session })) };
  }

  return { provider, library, config, signIn };
}

/** Follows the provider's redirects as a browser would, and gives the name when it is asked for. */
export async function visit(url: URL, login: string): Promise<URL> {
  const [cookies, issuer] = [new Map<string, string>(), url.origin];
  while (url.origin === issuer) {
    const form = url.pathname.startsWith("/interaction/") && { method: "POST", body: new URLSearchParams({ login }) };
    const response = await fetch(url, {
      redirect: "manual",
      headers: { cookie: [...cookies.values()].join("; ") },
      ...form,
    });
    for (const cookie of response.headers.getSetCookie()) cookies.set(cookie.split("=")[0], cookie.split(";")[0]);
    url = new URL(response.headers.get("location")!, url);
  }
  return url;
}
