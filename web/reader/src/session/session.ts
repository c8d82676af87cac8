/**
 * Who the reader is: the holder of a credential, someone whom the provider vouches for, or whoever runs a forwarder.
 *
 * A sign-in's key and tokens are in memory alone, so they end with the page.
 */

import { ReaderError } from "../error.ts";
import { fromBase64, fromHex } from "../bytes.ts";
import type { Config, Role } from "../types.ts";
import { type Identity, identityOfCredential } from "./identity.ts";
import { beginSignIn, finishSignIn, identityOf, lifetimeMs, revoke, type SignedIn } from "./provider.ts";
import type { Renewable, Renewed } from "./renewal.ts";
import { handBack, openWindow, visit } from "./window.ts";

/** Nodes honour a token for at most 14 minutes. One is renewed after a third of its life, and at the latest after this. */
const RENEWAL_MS = 4 * 60_000;

export interface RenewalOptions {
  everyMs?: number;
}

/** Dispatches `change` when it has been renewed, has run out, or is signed out of. */
export class Session extends EventTarget {
  /** @internal There is none behind a forwarder, or after signing out. */
  identity?: Identity;
  /** Why it will be renewed no more, once that is so. The person must then sign in again. */
  ended?: ReaderError;
  /** @internal For the reader to renew. */
  renewable?: Renewable;
  #role: Role;
  #forget?: () => Promise<void>;

  private constructor(role: Role, identity?: Identity) {
    super();
    this.#role = role;
    this.identity = identity;
  }

  get role(): Role {
    return this.identity?.role ?? this.#role;
  }

  /** The person's name, if the provider or the credential gave one. */
  get person(): string | undefined {
    return this.identity?.person;
  }

  /** The session that needs no signing in, if there is one: that of `config.via`, or of a test reader's `#key=…` address. */
  static async resume(config: Config): Promise<Session | undefined> {
    return config.via ? new Session(config.role ?? "reader") : Session.#resumeCredential(config);
  }

  /**
   * Signs the person in at the provider, in a window of its own. Call it straight from a click. It throws if the provider
   * refuses, and never settles if the person closes that window.
   */
  static async signIn(config: Config): Promise<Session> {
    const opened = openWindow();
    const { url, pending } = await beginSignIn(config, location.origin + location.pathname).catch((error) => {
      opened.close();
      throw error;
    });
    return Session.ofSignIn(config, await finishSignIn(config, pending, await visit(opened, url, pending.state)));
  }

  /** Call it first. It is true in the window that `signIn` opened, where the page then has nothing more to do. */
  static handBack(): boolean {
    return handBack();
  }

  /** For a credential from the tenant: the key's seed in hexadecimal, and an encoded voucher in base64. */
  static async ofCredential(seed: string, voucher: string): Promise<Session> {
    const identity = await identityOfCredential(
      () => fromHex(seed),
      () => fromBase64(voucher),
    );
    return new Session(identity.role, identity);
  }

  /**
   * For a program that calls `beginSignIn` and `finishSignIn` itself. The reader that is opened with the session renews
   * it, so open only one at a time.
   */
  static async ofSignIn(config: Config, signedIn: SignedIn, options: RenewalOptions = {}): Promise<Session> {
    let session: Session;
    try {
      session = new Session("reader", identityOf(config, signedIn));
    } catch (noRole) {
      await revoke(config, signedIn);
      throw noRole;
    }
    const renewable = { signedIn, everyMs: options.everyMs ?? Math.min(RENEWAL_MS, lifetimeMs(signedIn) / 3) };
    session.renewable = renewable;
    session.#forget = () => revoke(config, renewable.signedIn);
    return session;
  }

  /** Forgets the key and the tokens, and has the provider revoke the refresh token. */
  async signOut(): Promise<void> {
    const forget = this.#forget;
    this.identity = this.renewable = this.#forget = undefined;
    this.#end(new ReaderError("sign-in-expired", "you have signed out"));
    await forget?.();
  }

  /** @internal What the reader's worker says of a renewal. */
  note(config: Config, renewed: Renewed) {
    if (!this.renewable) return;
    if ("ended" in renewed) return this.#end(new ReaderError(renewed.ended.kind, renewed.ended.message));
    this.renewable.signedIn = renewed.signedIn;
    this.identity = identityOf(config, renewed.signedIn);
    this.dispatchEvent(new Event("change"));
  }

  #end(why: ReaderError) {
    this.ended = why;
    this.dispatchEvent(new Event("change"));
  }

  /** Only a test library gives out such an address. The browser's history has it anyway, so the tab keeps it too. */
  static async #resumeCredential(config: Config): Promise<Session | undefined> {
    const [item, fragment] = [credentialItem(config), new URLSearchParams(location.hash.slice(1))];
    if (fragment.has("key") && fragment.has("voucher")) {
      sessionStorage.setItem(item, `${fragment.get("key")} ${fragment.get("voucher")}`);
      const rest = location.hash
        .slice(1)
        .split("&")
        .filter((pair) => !/^(key|voucher|role)=/.test(pair));
      history.replaceState(null, "", location.pathname + location.search + (rest.length ? `#${rest.join("&")}` : ""));
    }
    const [seed, voucher] = sessionStorage.getItem(item)?.split(" ") ?? [];
    if (!seed) return undefined;
    const session = await Session.ofCredential(seed, voucher);
    session.#forget = async () => sessionStorage.removeItem(item);
    return session;
  }
}

const credentialItem = (config: Config) => `lanternfold credential ${config.library}`;
