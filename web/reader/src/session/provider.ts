/** Signing in through the tenant's OpenID Connect provider: the authorization code flow with PKCE, and renewal. */

import * as oauth from "oauth4webapi";
import { printable, ReaderError } from "../error.ts";
import { base64url, type Bytes, concat, fromBase64, fromHex, fromUtf8, sha256, utf8 } from "../bytes.ts";
import type { Config, SignInSettings } from "../types.ts";
import { fetchWhole } from "./fetch-whole.ts";
import type { Identity } from "./identity.ts";

const REQUEST_LIMIT_MS = 10_000;
/** What OAuth's errors mean for the person. */
const MEANINGS: Record<string, string | undefined> = {
  access_denied: "the provider did not let you in; ask whoever manages your sign-in",
  invalid_grant: "the provider has ended this sign-in; sign in again",
  invalid_client:
    "the provider does not take this page as a public client without a secret; tell whoever runs your library",
};
/** Kept so that a renewal is one request. */
const discovered = new WeakMap<SignInSettings, oauth.AuthorizationServer>();

/** A sign-in that waits for the provider's redirect. */
export interface PendingSignIn {
  secretKey: CryptoKey;
  publicKey: Bytes;
  redirectUri: string;
  state: string;
  nonce: string;
  verifier: string;
}

/** A sign-in that is complete. */
export interface SignedIn {
  secretKey: CryptoKey;
  publicKey: Bytes;
  /** The first ID token, whose nonce binds it to the key. */
  idToken: string;
  /** The latest ID token, once there is a later one. */
  renewal?: string;
  /** No node ever sees it. */
  refreshToken?: string;
  /** When the latest token came, by this device's clock. */
  renewedAt: number;
}

/** Makes a key, and the address at which the provider will vouch for it. */
export async function beginSignIn(config: Config, redirectUri: string): Promise<{ url: URL; pending: PendingSignIn }> {
  const { settings, server } = await discover(config);
  const pair = (await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"])) as CryptoKeyPair;
  const publicKey = new Uint8Array(await crypto.subtle.exportKey("raw", pair.publicKey));
  // The nonce makes the token useless to anyone without the key, such as a relay that is shown it.
  const nonce = base64url(await sha256(concat([utf8("lanternfold sign-in 1"), fromHex(config.library), publicKey])));
  const [state, verifier] = [oauth.generateRandomState(), oauth.generateRandomCodeVerifier()];
  const url = new URL(server.authorization_endpoint ?? "about:blank");
  if (url.protocol !== "https:" && url.protocol !== new URL(settings.issuer).protocol) {
    throw new ReaderError("unavailable", "the provider does not say where to sign in");
  }
  const parameters = {
    response_type: "code",
    client_id: settings.clientId,
    scope: settings.scope,
    redirect_uri: redirectUri,
    code_challenge: await oauth.calculatePKCECodeChallenge(verifier),
    code_challenge_method: "S256",
    // The provider's cookie outlasts the page, and must not sign in whoever sits down at this computer next.
    prompt: "login",
    state,
    nonce,
  };
  for (const [name, value] of Object.entries(parameters)) url.searchParams.set(name, value);
  return { url, pending: { secretKey: pair.privateKey, publicKey, redirectUri, state, nonce, verifier } };
}

/** `redirect` is the address that the provider sent the person back to. */
export async function finishSignIn(config: Config, pending: PendingSignIn, redirect: URL): Promise<SignedIn> {
  const { server, client, options } = await discover(config);
  const { secretKey, publicKey, redirectUri, state, nonce, verifier } = pending;
  try {
    const code = oauth.validateAuthResponse(server, client, redirect, state);
    const response = await oauth.authorizationCodeGrantRequest(
      server,
      client,
      oauth.None(),
      code,
      redirectUri,
      verifier,
      options,
    );
    const tokens = await oauth.processAuthorizationCodeResponse(server, client, response, { expectedNonce: nonce });
    return {
      secretKey,
      publicKey,
      idToken: tokens.id_token!,
      refreshToken: tokens.refresh_token,
      renewedAt: Date.now(),
    };
  } catch (error) {
    throw errorOfProvider(error, "not-authorised");
  }
}

/** Throws `sign-in-expired` if the provider will renew no more, and `unavailable` if it may do so later. */
export async function renew(config: Config, signedIn: SignedIn): Promise<SignedIn> {
  const { refreshToken } = signedIn;
  if (!refreshToken) throw new ReaderError("sign-in-expired", "the provider gave no refresh token");
  const { server, client, options } = await discover(config);
  try {
    const response = await oauth.refreshTokenGrantRequest(server, client, oauth.None(), refreshToken, options);
    const tokens = await oauth.processRefreshTokenResponse(server, client, response);
    const renewal = tokens.id_token ?? signedIn.renewal;
    return { ...signedIn, renewal, refreshToken: tokens.refresh_token ?? refreshToken, renewedAt: Date.now() };
  } catch (error) {
    throw errorOfProvider(error, "sign-in-expired");
  }
}

/** Does nothing if the provider cannot revoke, or is away: nobody else has the token. */
export async function revoke(config: Config, { refreshToken }: SignedIn): Promise<void> {
  if (!refreshToken) return;
  try {
    const { server, client, options } = await discover(config);
    const additionalParameters = { token_type_hint: "refresh_token" };
    await oauth.revocationRequest(server, client, oauth.None(), refreshToken, { ...options, additionalParameters });
  } catch {}
}

/** Throws if the provider gives the person no role. The claims are read only for the page's own use. */
export function identityOf(config: Config, { secretKey, publicKey, idToken, renewal }: SignedIn): Identity {
  const { rolesClaim, readers, writers } = settingsOf(config);
  const claims = claimsOf(renewal ?? idToken);
  const values = [claims[rolesClaim] ?? rolesClaim.split(".").reduce((within, name) => within?.[name], claims)].flat();
  const has = (wanted: string[]) => wanted.some((value) => values.includes(value));
  if (!has(writers) && !has(readers)) {
    throw new ReaderError("not-authorised", `you are signed in, but ${whyNoRole(claims, rolesClaim, values)}`);
  }
  const person = [claims.name, claims.preferred_username, claims.email].find((it) => typeof it === "string");
  const voucher = { idToken, renewal };
  return { secretKey, publicKey, voucher, role: has(writers) ? "writer" : "reader", person };
}

/** For how long the provider issues its tokens, by its own clock. */
export function lifetimeMs({ idToken }: SignedIn): number {
  const { iat, exp } = claimsOf(idToken);
  return (exp - iat) * 1000;
}

const claimsOf = (token: string) => JSON.parse(fromUtf8(fromBase64(token.split(".")[1])));

function whyNoRole(claims: { _claim_names?: Record<string, unknown> }, rolesClaim: string, values: unknown[]): string {
  if (claims._claim_names?.[rolesClaim]) {
    return "you are in too many groups for the provider to list; ask whoever manages your sign-in to send only this library's roles";
  }
  const hint = values[0] === undefined ? `; the provider's token has no claim "${rolesClaim}" at all` : "";
  return `have not been given a role in this library${hint}`;
}

function settingsOf({ signIn }: Config): SignInSettings {
  if (!signIn) throw new ReaderError("input", "this library has no provider to sign in with");
  return signIn;
}

async function discover(config: Config) {
  const settings = settingsOf(config);
  const issuer = new URL(settings.issuer);
  const options = {
    signal: () => AbortSignal.timeout(REQUEST_LIMIT_MS),
    [oauth.customFetch]: fetchWhole,
    [oauth.allowInsecureRequests]: ["localhost", "127.0.0.1", "[::1]"].includes(issuer.hostname),
  };
  // The nodes judge a token's times. This device's clock may be wrong by hours.
  const client: oauth.Client = { client_id: settings.clientId, [oauth.clockTolerance]: 24 * 3600 };
  try {
    const server =
      discovered.get(settings) ??
      (await oauth.processDiscoveryResponse(issuer, await oauth.discoveryRequest(issuer, options)));
    discovered.set(settings, server);
    return { settings, server, client, options };
  } catch {
    throw new ReaderError("unavailable", "the sign-in provider cannot be reached");
  }
}

function errorOfProvider(error: unknown, ifRefused: "not-authorised" | "sign-in-expired"): ReaderError {
  const isRefusal =
    error instanceof oauth.AuthorizationResponseError ||
    (error instanceof oauth.ResponseBodyError && error.status < 500 && error.status !== 429);
  if (!isRefusal) {
    return new ReaderError("unavailable", "the sign-in provider gave no answer that could be used; try again");
  }
  const said = printable(error.error_description ?? error.error);
  const meaning = /client.?secret/i.test(said) ? MEANINGS.invalid_client : MEANINGS[error.error];
  return new ReaderError(ifRefused, meaning ? `${meaning} (it says: ${said})` : `the provider refused: ${said}`);
}
