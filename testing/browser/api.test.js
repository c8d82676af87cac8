// The API as other software meets it: through the guide's examples and the OpenAPI description.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import Ajv from "ajv/dist/2020.js";
import { parse } from "yaml";
import { until } from "./support/browser.js";
import { PDF, RULINGS } from "./support/documents.js";
import { run } from "./support/library.js";
import { suite } from "./support/suite.js";

const { library, retrievalsDuring } = await suite(RULINGS);
const TOKEN = "a-token-that-never-changes";
const room = await library.room("writer", { env: { LANTERNFOLD_ROOM_TOKEN: TOKEN } });
await until(async () => (await fetch(`${room.address}v1/search`)).ok);

const guide = readFileSync(new URL("../../docs/local-api.md", import.meta.url), "utf8");
const example = (language) => guide.split(`\`\`\`${language}\n`)[1].split("```")[0];
const asUser = { cwd: library.dir, env: { ...process.env, ROOM: room.address, no_proxy: "*" } };

test("the address is on loopback and holds the token given", () => {
  assert.match(room.address, new RegExp(`^http://127\\.0\\.0\\.1:\\d+/${TOKEN}/$`));
});

test("no page is served at an address that never changes", async () => {
  assert.equal((await fetch(room.address)).status, 404);
});

test("the guide's curl and Python reach an address that is new at each start, too", async () => {
  const { address, stop } = await library.room("writer");
  await until(async () => (await fetch(`${address}v1/search`)).ok);
  const options = { ...asUser, env: { ...asUser.env, ROOM: address } };
  await run("sh", ["-ec", example("sh")], options);
  await run("python3", ["-c", example("python")], options);
  await stop();
});

test("the guide's curl commands put, find, get and delete a document", async () => {
  const { stdout } = await run("sh", ["-ec", example("sh")], asUser);
  assert.match(stdout, /"existed":false.*"name":"Moreau v\. Tilden, No\. 24-117\.txt".*"existed":true/s);
});

test("the guide's Python fetches three documents in three retrievals", async () => {
  let stdout;
  assert.equal(await retrievalsDuring(async () => ({ stdout } = await run("python3", ["-c", example("python")], asUser))), 3);
  const lines = stdout.trim().split("\n").map((line) => line.match(/^(\S+) (\d+) bytes at snapshot \d+$/));
  assert.deepEqual(lines.map(([, name, length]) => RULINGS[name].length - length), [0, 0, 0]);
});

test("every operation answers as the description that the room serves says", async () => {
  const description = parse(await (await fetch(`${room.address}v1/openapi.yaml`)).text());
  const ajv = new Ajv({ strict: false });
  const names = JSON.stringify({ names: [PDF, "missing"] });
  const calls = [
    [200, "get", "search?q=housing&limit=2"],
    [400, "get", "search?limit=many"],
    [200, "get", "search/text?q=housing"],
    [200, "get", `search/citing?name=${PDF}`],
    [200, "get", `document?name=${PDF}`],
    [404, "get", "document?name=missing"],
    [400, "get", "document?name=%0A"],
    [200, "put", "document?name=a/../b", "text"],
    [409, "put", "document?name=a/../b&replace=false", "text"],
    [413, "put", "document?name=huge", Buffer.alloc(2 ** 28 + 1)],
    [200, "post", "move?name=a/../b&to=moved"],
    [404, "post", "move?name=a/../b&to=elsewhere"],
    [200, "post", "move?name=moved&to=a/../b"],
    [200, "delete", "document?name=a/../b"],
    [404, "delete", "document?name=a/../b"],
    [200, "post", "retrievals", names],
    [200, "get", "status"],
    [200, "get", "overview"],
    [200, "post", "refresh"],
    [200, "get", "openapi.yaml"],
  ];
  const untried = new Set(Object.values(description.paths).flatMap(Object.values).filter(({ responses }) => responses));
  for (const [status, method, path, body] of calls) {
    const headers = { "content-type": body === names ? "application/json" : "application/octet-stream" };
    const reply = await fetch(`${room.address}v1/${path}`, { method, body, headers });
    assert.equal(reply.status, status, `${method} ${path}`);
    const operation = description.paths[`/v1/${path.split("?")[0]}`][method];
    untried.delete(operation);
    const listed = operation.responses[status] ?? operation.responses.default;
    const { content } = listed.$ref ? description.components.responses[listed.$ref.split("/").pop()] : listed;
    const { schema } = content[reply.headers.get("content-type")];
    const fits = !schema || ajv.validate({ ...schema, components: description.components, paths: description.paths }, await reply.json());
    assert.ok(fits, `${method} ${path}: ${ajv.errorsText()}`);
  }
  assert.deepEqual([...untried], []);
});

test("the command line searches as forgivingly", async () => {
  assert.equal((await library.command("search", "adler", "reyse")).toString(), `${PDF}\n`);
});
