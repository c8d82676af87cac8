// A real OpenID Connect provider on loopback (npm's oidc-provider), with a sign-in form that asks only for a name.
//
//   const provider = await TestProvider.start();
//   lanternfold up --sign-in ${provider.writeSettings(dir)}
//
// In a browser, fill in input[name=login] and submit. Without one, use provider.signIn(name, nonce).
// `node support/provider.js [PORT]` runs one by itself and prints the settings.

import { createHash, generateKeyPairSync, randomBytes } from "node:crypto";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import Provider from "oidc-provider";
import { claimPorts } from "./ports.js";

const FORM = `<!doctype html><html lang="en"><title>Test provider</title><link rel="icon" href="data:,">
<form method="post"><label>Name <input name="login" autofocus></label> <button>Sign in</button></form>`;
const CALLBACK = "http://127.0.0.1/";
const isLoopback = (address) => ["127.0.0.1", "localhost"].includes(new URL(address).hostname);
const secret = () => randomBytes(32).toString("base64url");

export class TestProvider {
  /** Each person's roles. Change them, or delete someone who leaves, at any time. */
  people = new Map([
    ["ada", ["caseworker"]],
    ["ben", ["caseworker"]],
    ["clara", ["caseworker", "clerk"]],
    ["visitor", []],
  ]);
  /** The lifetime of the ID tokens issued from now on. */
  tokenSeconds = 600;
  /** Whether ID tokens say what the person is called. */
  givesNames = true;
  /** The path of every request so far. */
  requests = [];
  /** The token endpoint's every response so far. */
  issued = [];
  #keys = [];
  #cookieKey = secret();
  #server = createServer((request, response) => this.#answer(request, response).catch(() => response.destroy()));
  #grantsUnderWay = 0;
  #provider;
  #port;

  /** A port that the system chose could be given to someone else during an outage. */
  static async start({ port } = {}) {
    const provider = new TestProvider();
    provider.#port = port ?? (await claimPorts());
    await provider.resume();
    provider.rotateKey();
    return provider;
  }

  get issuer() {
    return `http://127.0.0.1:${this.#port}`;
  }

  /** The roster's sign-in settings, as TOML. */
  settings({ rate = 1000 } = {}) {
    return `issuer = "${this.issuer}"
client_id = "lanternfold"
scope = "openid"
roles_claim = "roles"
readers = ["caseworker"]
writers = ["clerk"]
retrievals_per_second = ${rate}
`;
  }

  /** Writes them into `dir`, and returns the file for `up --sign-in`. */
  writeSettings(dir, options) {
    writeFileSync(join(dir, "sign-in.toml"), this.settings(options));
    return join(dir, "sign-in.toml");
  }

  /** Signs with a new key from now on. The old ones stay published unless `withdraw` is set. */
  rotateKey({ withdraw = false } = {}) {
    const key = generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey.export({ format: "jwk" });
    this.#keys = [{ ...key, kid: secret() }, ...(withdraw ? [] : this.#keys)];
    this.#build();
  }

  /** An outage, or the end. A renewal that it cut short could not be repeated, since a refresh token is good once. */
  async stop() {
    while (this.#grantsUnderWay > 0) await sleep(1);
    this.#server.close();
    this.#server.closeAllConnections();
    await once(this.#server, "close");
  }

  async resume() {
    await once(this.#server.listen(this.#port, "127.0.0.1"), "listening");
    this.#port = this.#server.address().port;
  }

  /** Runs the code flow with PKCE as a browser would, and resolves to the token endpoint's response. */
  async signIn(login, nonce, client_id = "lanternfold") {
    const [code_verifier, cookies] = [secret(), new Map()];
    const code_challenge = createHash("sha256").update(code_verifier).digest("base64url");
    const asked = { client_id, nonce, code_challenge, code_challenge_method: "S256", redirect_uri: CALLBACK };
    let url = new URL(`/auth?${new URLSearchParams({ ...asked, response_type: "code", scope: "openid" })}`, this.issuer);
    while (url.origin === this.issuer) {
      const form = url.pathname.startsWith("/interaction/") && { method: "POST", body: new URLSearchParams({ login }) };
      const headers = { cookie: [...cookies.values()].join("; ") };
      const response = await fetch(url, { redirect: "manual", headers, ...form });
      for (const cookie of response.headers.getSetCookie()) cookies.set(cookie.split("=")[0], cookie.split(";")[0]);
      if (!response.headers.has("location")) throw new Error(await response.text());
      url = new URL(response.headers.get("location"), url);
    }
    const code = url.searchParams.get("code");
    return this.#tokens({ grant_type: "authorization_code", client_id, code, code_verifier, redirect_uri: CALLBACK });
  }

  renew(refresh_token) {
    return this.#tokens({ grant_type: "refresh_token", client_id: "lanternfold", refresh_token });
  }

  async #tokens(form) {
    const response = await fetch(`${this.issuer}/token`, { method: "POST", body: new URLSearchParams(form) });
    if (!response.ok) throw new Error(await response.text());
    return response.json();
  }

  #build() {
    const client = (client_id) => ({
      client_id,
      token_endpoint_auth_method: "none",
      grant_types: ["authorization_code", "refresh_token"],
      redirect_uris: [CALLBACK],
      require_auth_time: true,
    });
    const day = 24 * 3600;
    const ttl = { AccessToken: 600, Grant: day, Interaction: 600, RefreshToken: day, Session: day };
    this.#provider = new Provider(this.issuer, {
      adapter: this.#adapter,
      clients: [client("lanternfold"), client("another-application")],
      jwks: { keys: this.#keys },
      cookies: { keys: [this.#cookieKey] },
      claims: { openid: ["sub", "roles", "name"] },
      conformIdTokenClaims: false,
      features: { devInteractions: { enabled: false }, revocation: { enabled: true, allowedPolicy: () => true } },
      ttl: { ...ttl, IdToken: () => this.tokenSeconds },
      renderError: (context, problem) => void console.error((context.body = problem)),
      issueRefreshToken: () => true,
      clientBasedCORS: (_, origin) => isLoopback(origin),
      findAccount: (_, sub) =>
        this.people.has(sub) ? { accountId: sub, claims: () => ({ sub, roles: this.people.get(sub), name: this.givesNames ? sub : undefined }) } : undefined,
    });
    this.#provider.on("grant.success", ({ body }) => this.issued.push(body));
    // A test's page is on whichever port was free.
    this.#provider.Client.prototype.redirectUriAllowed = isLoopback;
  }

  /** Sessions and refresh tokens, which outlast a change of keys. */
  #adapter = ((stored) => (kind) => ({
    upsert: async (id, value) => void stored.set(`${kind} ${id}`, value),
    find: async (id) => stored.get(`${kind} ${id}`),
    findByUid: async (uid) => [...stored.values()].find((value) => value.kind === kind && value.uid === uid),
    consume: async (id) => void (stored.get(`${kind} ${id}`).consumed = Date.now() / 1000),
    destroy: async (id) => void stored.delete(`${kind} ${id}`),
    revokeByGrantId: async (grant) => stored.forEach((value, id) => value.kind === kind && value.grantId === grant && stored.delete(id)),
  }))(new Map());

  async #answer(request, response) {
    const provider = this.#provider;
    this.requests.push(request.url.split("?")[0]);
    if (request.url === "/token") {
      this.#grantsUnderWay += 1;
      response.on("close", () => (this.#grantsUnderWay -= 1));
    }
    if (!request.url.startsWith("/interaction/")) return provider.callback()(request, response);
    const { params, session, grantId } = await provider.interactionDetails(request, response);
    const accountId = new URLSearchParams(await text(request)).get("login");
    if (!this.people.has(accountId)) return response.writeHead(200, { "content-type": "text/html" }).end(FORM);
    // A new grant would end the sign-in of the same person's other tab.
    const earlier = grantId && session?.accountId === accountId && (await provider.Grant.find(grantId));
    const grant = earlier || new provider.Grant({ accountId, clientId: params.client_id });
    grant.addOIDCScope(params.scope);
    const result = { login: { accountId }, consent: { grantId: await grant.save() } };
    return provider.interactionFinished(request, response, result);
  }
}

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  console.log((await TestProvider.start({ port: Number(process.argv[2] ?? 0) })).settings());
}
