// A provider gives its tokens' times with fractions of a second, as RFC 7519 allows. The person must be able to read.
// With `control`, they are whole seconds.

import { CONTROL, provider, run, signIn } from "../harness/sign-in.mjs";

await run(async () => {
  const now = () => Math.floor(Date.now() / 1000) + (CONTROL ? 0 : 0.25);
  provider.claims = () => ({ iat: now(), auth_time: now(), exp: now() + 600 });
  const got = await (await signIn()).read();
  return [got === "found", "the ruling is found", got];
});
