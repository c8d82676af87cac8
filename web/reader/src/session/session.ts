/** Who the reader is: the holder of a credential, someone whom the provider vouches for, or whoever runs a forwarder. */

import { ReaderError } from "../error.ts";
import { fromBase64, fromHex } from "../protocol/bytes.ts";
import type { Config, Role } from "../types.ts";
import { type Identity, identityOfCredential } from "./identity.ts";
import { beginSignIn, finishSignIn, identityOf, type PendingSignIn, renew, type SignedIn } from "./provider.ts";
import { Tab } from "./tab.ts";

/** Nodes honour a token for at most 14 minutes, so two renewals in a row may fail unnoticed. */
const RENEWAL_MS = 4 * 60_000;
/** How often the clock is looked at. A single long timer would not count the time that the device slept. */
const LOOK_MS = 5000;
/** What a provider adds to the page's address. */
const REDIRECT_PARAMETERS = [
  "code",
  "state",
  "iss",
  "session_state",
  "scope",
  "error",
  "error_description",
  "error_uri",
];

type Kept = (PendingSignIn & { address: string }) | SignedIn;

export interface RenewalOptions {
  /** Is given each renewed sign-in, to keep it. */
  keep?: (signedIn: SignedIn) => Promise<void>;
  everyMs?: number;
}

/** Dispatches `change` when it has been renewed, has run out, or is signed out of. */
export class Session extends EventTarget {
  /** @internal There is none behind a forwarder, or after signing out. */
  identity?: Identity;
  /** Why it will be renewed no more, once that is so. The person must then sign in again. */
  ended?: ReaderError;
  #role: Role;
  #timer?: ReturnType<typeof setInterval>;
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

  /**
   * The session of this tab, if there is one: that of `config.via`, of a `#key=…` fragment, of the provider's redirect,
   * or one kept from before a reload. Takes what it used out of the address. Throws if the provider refused.
   */
  static async resume(config: Config): Promise<Session | undefined> {
    if (config.via) return new Session(config.role ?? "reader");
    return (await Session.#resumeCredential(config)) ?? (config.signIn ? Session.#resumeSignIn(config) : undefined);
  }

  /** Leaves the page for the provider's. The present fragment stays in the tab, and `resume` puts it back. */
  static async signIn(config: Config): Promise<void> {
    const { url, pending } = await beginSignIn(config, location.origin + location.pathname);
    await new Tab<Kept>(config.library).keep({ ...pending, address: location.href });
    sessionStorage.removeItem(credentialItem(config));
    location.assign(url);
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
   * For a program that calls `beginSignIn` and `finishSignIn` itself. The session renews itself until `signOut`, on a
   * timer that owes nothing to what is being read.
   */
  static async ofSignIn(config: Config, signedIn: SignedIn, options: RenewalOptions = {}): Promise<Session> {
    const { keep, everyMs = RENEWAL_MS } = options;
    const session = new Session("reader", identityOf(config, signedIn));
    let isRenewing = false;
    const renewIfDue = async () => {
      if (isRenewing || Math.abs(Date.now() - signedIn.renewedAt) < everyMs) return;
      isRenewing = true;
      try {
        signedIn = await renew(config, signedIn);
        if (!session.identity) return;
        session.identity = identityOf(config, signedIn);
        session.dispatchEvent(new Event("change"));
        await keep?.(signedIn);
      } catch (error) {
        // A provider that is away is asked again at the next look.
        if (error instanceof ReaderError && error.kind !== "unavailable") session.#end(error);
      } finally {
        isRenewing = false;
      }
    };
    session.#timer = setInterval(renewIfDue, Math.min(LOOK_MS, everyMs));
    (session.#timer as { unref?(): void }).unref?.();
    await renewIfDue();
    return session;
  }

  /** Forgets the key and the tokens. The person stays signed in at the provider. */
  async signOut(): Promise<void> {
    this.identity = undefined;
    this.#end(new ReaderError("sign-in-expired", "you have signed out"));
    await this.#forget?.();
  }

  #end(why: ReaderError) {
    clearInterval(this.#timer);
    this.ended = why;
    this.dispatchEvent(new Event("change"));
  }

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

  static async #resumeSignIn(config: Config): Promise<Session | undefined> {
    const [tab, here] = [new Tab<Kept>(config.library), new URL(location.href)];
    let kept = await tab.read();
    if (here.searchParams.has("state")) {
      const clean = new URL(here);
      REDIRECT_PARAMETERS.forEach((name) => clean.searchParams.delete(name));
      history.replaceState(null, "", kept && "address" in kept ? kept.address : clean);
    }
    try {
      if (kept && "address" in kept) {
        if (here.searchParams.get("state") !== kept.state) return undefined;
        await tab.keep((kept = await finishSignIn(config, kept, here)));
      }
      if (!kept) return undefined;
      const session = await Session.ofSignIn(config, kept, { keep: (renewed) => tab.keep(renewed) });
      session.#forget = () => tab.forget();
      return session.ended ? void (await session.signOut()) : session;
    } catch (error) {
      await tab.forget();
      throw error;
    }
  }
}

const credentialItem = (config: Config) => `lanternfold credential ${config.library}`;
