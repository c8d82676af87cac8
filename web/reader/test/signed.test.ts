// With three librarians a write counts only with its writer's signature. sign-in.test.ts has that of a person who signed in.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { after, afterEach, test } from "node:test";
import { loadConfig, openReader, Session } from "../src/node/index.ts";
import { assertFound, noise } from "./support/documents.ts";
import { Library } from "./support/library.ts";

const library = await Library.start(["--documents", "10", "--librarians", "3"]);
const bytes = noise(10);
afterEach(() => library.closeReaders());
after(() => library.stop());

test("a profile's key signs a write, and a commit that turns one down makes it refused", async () => {
  const { reader } = await library.reader("writer");
  const { snapshot } = await reader.put("ruling", bytes);
  await assert.rejects(reader.delete("ruling", { seen: snapshot - 1 }), { kind: "changed" });
  assertFound(await reader.get("ruling"), bytes);
});

test("a reading room signs for its page, which has no key", async (context) => {
  const as = ["--profile", join(library.home, "writer.toml"), "--state", join(library.dir, "room")];
  const room = spawn(process.env.LANTERNFOLD!, [...as, "open", "--no-browser"], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  context.after(() => room.kill());
  const address = new URL(String((await once(room.stdout, "data"))[0]).split("\n")[0]);
  const config = await loadConfig(new URL("config.json", address));
  const reader = await openReader({ config, session: (await Session.resume(config))! });
  context.after(() => reader.close());
  await reader.put("order", bytes);
  assertFound(await reader.get("order"), bytes);
});
