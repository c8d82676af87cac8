// The provider withdraws the key that signed a person's token. By docs/web.md that stops working within about half a minute.
// With `control`, the provider only adds a key, and the person must go on reading.

import { CONTROL, need, newKey, provider, put, run, signIn, sleep } from "../harness/sign-in.mjs";

await run(async () => {
  const { read } = await signIn();
  need((await read()) === "found", `the first read gave ${await read()}`);
  provider.keys = [newKey(), ...(CONTROL ? provider.keys : [])];
  const seconds = 90;
  await sleep(seconds * 1000);
  put("later.txt");
  const got = await read("later.txt");
  return [(got === "found") === CONTROL, `a document stored ${seconds} s after the change is ${CONTROL ? "read" : "refused"}`, got];
});
