// What the cases of signing in share: a small OpenID Connect provider, a library that trusts it, and the verdict.

import { spawn, spawnSync } from "node:child_process";
import { generateKeyPairSync, randomUUID, sign } from "node:crypto";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
export { setTimeout as sleep } from "node:timers/promises";

const { beginSignIn, finishSignIn, loadProfile, openReader, Session } = await import(`${process.env.REPO}/web/reader/dist/node.js`);
const PORT = 12000;
export const CONTROL = process.argv.includes("control");
const issuer = `http://127.0.0.1:${PORT + 150}`;
const encoded = (value) => Buffer.from(JSON.stringify(value)).toString("base64url");

export const newKey = () => ({ kid: randomUUID(), ...generateKeyPairSync("rsa", { modulusLength: 2048 }) });
/** It signs with its first key, and publishes all. `claims` gives what to add to each token. */
export const provider = { keys: [newKey()], tokenSeconds: 3600, claims: () => ({}), renewals: 0 };

function token(nonce) {
  const [[{ kid, privateKey }], now] = [provider.keys, Math.floor(Date.now() / 1000)];
  const usual = { iss: issuer, aud: "lanternfold", sub: "17", iat: now, auth_time: now, exp: now + provider.tokenSeconds };
  const body = `${encoded({ alg: "RS256", kid })}.${encoded({ ...usual, nonce, roles: ["caseworker"], ...provider.claims() })}`;
  return `${body}.${sign("sha256", Buffer.from(body), privateKey).toString("base64url")}`;
}

async function answer(request) {
  if (request.url === "/keys") return { keys: provider.keys.map(({ kid, publicKey }) => ({ kid, ...publicKey.export({ format: "jwk" }) })) };
  if (request.url !== "/token") return { issuer, jwks_uri: `${issuer}/keys`, authorization_endpoint: `${issuer}/auth`, token_endpoint: `${issuer}/token` };
  const nonce = new URLSearchParams(await text(request)).get("code") ?? undefined;
  provider.renewals += nonce ? 0 : 1;
  return { token_type: "Bearer", access_token: "unused", refresh_token: "refresh", id_token: token(nonce) };
}

/** Returns the length of the ID token, and a function that reads the ruling and says how that went. */
export async function signIn() {
  const settings = { issuer, clientId: "lanternfold", scope: "openid", rolesClaim: "roles", readers: ["caseworker"], writers: ["clerk"] };
  const config = { ...(await loadProfile("library/reader.toml")).config, signIn: settings };
  const { pending } = await beginSignIn(config, "http://127.0.0.1/");
  const signedIn = await finishSignIn(config, pending, new URL(`http://127.0.0.1/?state=${pending.state}&code=${pending.nonce}`));
  const opening = openReader({ config, session: await Session.ofSignIn(config, signedIn), state: null });
  const read = (name = "ruling.txt") => opening.then((reader) => reader.get(name)).then((it) => it.outcome, (it) => `${it.kind}: ${it.message}`);
  await opening.catch(() => {});
  return { tokenBytes: signedIn.idToken.length, read };
}

export function need(holds, why) {
  if (!holds) throw new Error(why);
}

export function put(name) {
  writeFileSync(name, "The judgment is reversed.");
  need(spawnSync(process.env.LANTERNFOLD, ["--profile", "library/writer.toml", "put", name]).status === 0, "put failed");
}

/** `scene` returns whether all was right, what was expected and what came. */
export async function run(scene) {
  createServer(async (request, response) => response.setHeader("content-type", "application/json").end(JSON.stringify(await answer(request))))
    .listen(PORT + 150, "127.0.0.1");
  writeFileSync("sign-in.toml", `issuer = "${issuer}"\nclient_id = "lanternfold"\nscope = "openid"\nroles_claim = "roles"
readers = ["caseworker"]\nwriters = ["clerk"]\nretrievals_per_second = 10\n`);
  const options = ["--dir", "library", "--port", PORT, "--no-indexer", "--sign-in", "sign-in.toml"];
  const up = spawn(process.env.LANTERNFOLD, ["up", ...options], { stdio: ["ignore", "pipe", "inherit"] });
  const ended = once(up, "exit");
  let [code, last] = [2];
  try {
    need(String((await Promise.race([once(up.stdout, "data"), ended]))[0]).startsWith("ready"), "the library did not start");
    put("ruling.txt");
    const [isRight, expected, got] = await scene();
    [code, last] = [isRight ? 0 : 1, `${isRight ? "Right" : "BUG"}. Expected: ${expected}. Got: ${got}.`];
  } catch (error) {
    last = `The scene could not be set: ${error.message}`;
  }
  up.kill();
  await ended;
  console.log(last);
  process.exit(code);
}
