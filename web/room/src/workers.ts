/** The one place that starts scripts. The content security policy allows no other, and none that makes markup. */

type Policy = { createScriptURL(address: string): string };
const { trustedTypes } = globalThis as { trustedTypes?: { createPolicy(name: string, rules: Policy): Policy } };
const rules: Policy = { createScriptURL: (address) => address };
const policy = trustedTypes?.createPolicy("workers", rules) ?? rules;

export const startWorker = (address: string) => new Worker(policy.createScriptURL(address), { type: "module" });

/** For a script that is at hand, so that starting it needs nothing of the host. */
export const addressOf = (script: BlobPart) => URL.createObjectURL(new Blob([script], { type: "text/javascript" }));
