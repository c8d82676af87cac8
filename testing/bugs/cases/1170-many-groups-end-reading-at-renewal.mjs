// A person is in 250 groups of a directory, so that each ID token has about 19 KB. Reading must not stop when the first one ends.
// A refusal of the sign-in itself would be sound too. With `control`, there are 25 groups.

import { CONTROL, need, provider, run, signIn, sleep } from "../harness/sign-in.mjs";

await run(async () => {
  const groups = Array.from({ length: CONTROL ? 25 : 250 }, (_, n) => `CN=Matter ${24000 + n},OU=Matters,DC=quillmarsh,DC=example`);
  Object.assign(provider, { tokenSeconds: 30, claims: () => ({ roles: ["caseworker", ...groups] }) });
  const { read, tokenBytes } = await signIn();
  const before = await read();
  if (before !== "found") return [!CONTROL && /groups|token/.test(before), "a read, or a refusal that names the cause", before];
  await sleep(35_000);
  need(provider.renewals > 0, "the token was not renewed");
  const after = await read();
  return [after === "found", `with tokens of ${tokenBytes} bytes, a read after the first token has ended works as before`, after];
});
