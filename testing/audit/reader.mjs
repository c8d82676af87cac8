// The TypeScript reader as one of the recorder's devices: a line of JSON in for each call, and one out for its outcome.
import { createHash } from "node:crypto";
import { createInterface } from "node:readline";

const [module, profile, state, manner] = process.argv.slice(2);
const { Listing, loadProfile, openReader } = await import(module);
const reader = await openReader({ ...(await loadProfile(profile)), state });
if (manner === "following") {
  await reader.follow();
  await reader.refresh().catch(() => {}); // or else the first `get` starts the following
}
const digest = (bytes) => createHash("sha256").update(bytes).digest("hex");
const decode = (base64) => new Uint8Array(Buffer.from(base64, "base64"));
const REFUSALS = ["overload", "throttled", "deadline", "unavailable"];

let listing = Listing.empty;

async function call({ op, name, slots, body, files }) {
  if (op === "search") {
    listing = listing.updated(await reader.updateListing());
    const { documents } = await reader.searchText({ text: name }, listing, () => true);
    return { outcome: "ok", found: documents.map((one) => one.name).sort() };
  }
  if (op === "get") {
    const { outcome, snapshot, bytes } = await reader.get(name, { slots });
    return { outcome: { found: "ok", missing: "not_found", long: "long" }[outcome], snapshot, sha256: bytes && digest(bytes) };
  }
  if (op === "folder") {
    const put = ([name, body]) => reader.put(name, decode(body), { provisional: true });
    const snapshots = (await Promise.all(Object.entries(files).map(put))).map((receipt) => receipt.snapshot);
    await reader.settle(Math.max(...snapshots));
    return { outcome: "ok", snapshots };
  }
  const bytes = decode(body);
  const receipt = await (op === "put" ? reader.put(name, bytes, { details: { title: digest(bytes) } }) : reader.delete(name));
  return { outcome: "ok", snapshot: receipt.snapshot };
}

function failure({ kind = "untyped error", message }) {
  return { outcome: REFUSALS.includes(kind) ? "refused" : kind.replace("-", "_"), message: `${kind}: ${message}` };
}

console.log("open");
for await (const line of createInterface({ input: process.stdin })) {
  const asked = JSON.parse(line);
  call(asked).catch(failure).then((reply) => console.log(JSON.stringify({ id: asked.id, ...reply })));
}
await reader.close();
