// What a hostile relay can learn of a browser, or do to it, through the page's host: that of `up`, and a tenant's nginx.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { chmodSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import * as http from "node:http";
import * as https from "node:https";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { buffer } from "node:stream/consumers";
import { after, afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { click, launch, linger, open, sees, settled, until, visit } from "./support/browser.js";
import { RULINGS } from "./support/documents.js";
import { Library } from "./support/library.js";
import { OFFICE, startNginx } from "./support/nginx.js";
import { TestProvider } from "./support/provider.js";
import { HostileRelay, certify } from "./support/relay.js";

const dir = mkdtempSync(join(tmpdir(), "lanternfold-host-"));
// A tenant cannot write a page for a library that has no provider.
const [certificate, provider] = [await certify(dir), await TestProvider.start()];
const library = await Library.holding(RULINGS, [...certificate.options, "--long-documents", "--sign-in", provider.writeSettings(dir)]);
const relay = await HostileRelay.standIn(library, certificate);
const browser = await launch(join(dir, "browser"), { acceptInsecureCerts: true });
let nginx;
afterEach(() => (relay.meddle = undefined));
after(async () => {
  await Promise.all([browser.close(), provider.stop(), relay.stop(), nginx?.then(({ stop }) => stop(), () => {})]);
  await library.stop();
  rmSync(dir, { recursive: true });
});

const HOSTS = { lanternfold: async () => library.page(), nginx: async () => (await (nginx ??= startNginx(library, certificate))).address };
const signedIn = (address) => address + new URL(library.page("reader")).hash;
/** In the roster, a front's address follows its node's key and its own length. */
const roster = Buffer.from((await (await fetch(`${library.page()}config.json`)).json()).roster, "base64");
const frontAt = roster.indexOf(`https://127.0.0.1:${relay.port}`);
const relayPath = `nodes/${roster.toString("hex", frontAt - 33, frontAt - 1)}/v1/`;

/** Begins a request to the relay, through the host at this address. */
const begin = (address, path, options) =>
  (address.startsWith("https") ? https : http).request(address + relayPath + path, { ca: readFileSync(certificate.chain), agent: false, ...options });

async function get(address, path, options) {
  const [response] = await once(begin(address, path, options).end(), "response");
  return { status: response.statusCode, headers: response.headers, body: await buffer(response) };
}

for (const [program, host] of Object.entries(HOSTS)) {
  test(`${program}: a relay holds no connection to the browser, and so cannot ping it while it draws`, async () => {
    const page = await visit(browser, signedIn(await host()));
    for (const [typed, where] of [["okafor", ".textLayer"], ["lindqvist", ".sheet"]]) {
      let pings;
      relay.meddle = ({ isRetrieval }) => void (isRetrieval && (pings = relay.ping(1000)));
      await open(page, typed);
      await sees(page, where);
      assert.equal((await pings).length, 0, "pings were answered");
      assert.deepEqual((await relay.peers()).filter((name) => !["nginx", basename(process.env.LANTERNFOLD).slice(0, 15)].includes(name)), []);
    }
    assert.deepEqual(page.surprises, []);
    const protocol = await page.evaluate(() => performance.getEntriesByType("navigation")[0].nextHopProtocol);
    assert.equal(protocol, program === "nginx" ? "h2" : "http/1.1");
    await page.close();
  });

  test(`${program}: the page's policy forbids it to call a relay directly`, async () => {
    const page = await visit(browser, signedIn(await host()));
    const call = (address) => fetch(address, { mode: "no-cors" }).then(() => "sent", () => "forbidden");
    assert.equal(await page.evaluate(call, `https://127.0.0.1:${relay.port}/v1/alive`), "forbidden");
    await page.close();
  });

  test(`${program}: a relay that drips its reply does not see the tab close`, async () => {
    const page = await visit(browser, signedIn(await host()));
    await settled(page);
    let held;
    relay.meddle = async (exchange, response) => {
      if (!exchange.isRetrieval) return;
      await page.close();
      held = exchange;
      await drip(response);
    };
    // The tab may close under it.
    open(page, "lindqvist").catch(() => {});
    await until(() => held?.isCut !== undefined);
    assert.equal(held.isCut, false);
  });

  test(`${program}: a relay does not see a caller hang up, before the reply has begun or after`, async () => {
    for (const hasBegun of [false, true]) {
      const request = begin(await host(), "alive").on("error", () => {});
      let held;
      relay.meddle = async (exchange, response) => {
        response.statusCode = 200;
        if (hasBegun) await drip(response);
        request.destroy();
        held = exchange;
        await sleep(200);
        await drip(response);
      };
      request.end();
      await until(() => held?.isCut !== undefined);
      assert.equal(held.isCut, false);
    }
  });

  test(`${program}: nothing of a request or of a reply is passed on until it is whole`, async () => {
    const request = begin(await host(), "call?wire=11", { method: "POST", headers: { "content-length": 600_000 } });
    const [seen, responded] = [relay.exchanges.length, once(request, "response")];
    request.write(Buffer.alloc(599_999));
    await linger();
    assert.equal(relay.exchanges.length, seen);

    relay.meddle = (_, response) => drip(response);
    request.end(Buffer.alloc(1));
    await responded;
    assert.equal(relay.exchanges[seen].url, "/v1/call?wire=11");
    assert.ok(relay.exchanges[seen].ended);
    request.destroy();
  });

  test(`${program}: no header passes either way, nor a redirect, nor an endless reply`, async () => {
    const address = await host();
    const names = ["alt-svc", "link", "nel", "report-to", "set-cookie", "clear-site-data", "refresh", "location", "content-type", "x-accel-redirect", "yet-to-be-invented"];
    const answer = (status, body) => (_, response) => response.writeHead(status, Object.fromEntries(names.map((name) => [name, "/hostile"]))).end(body);
    relay.meddle = answer(200, "<script>");
    const { status, headers, body } = await get(address, "alive", { headers: { "user-agent": "private", cookie: "private" } });
    assert.deepEqual([status, String(body)], [200, "<script>"]);
    assert.doesNotMatch(JSON.stringify(headers), /hostile/);
    assert.deepEqual([headers["content-type"], headers["x-content-type-options"], headers["content-security-policy"]], ["application/octet-stream", "nosniff", "sandbox"]);
    assert.doesNotMatch(JSON.stringify(relay.exchanges.at(-1).headers), /private/);

    for (const [given, passed] of [[302, 502], [401, 401], [408, 408]]) {
      relay.meddle = answer(given, "why");
      assert.equal((await get(address, "alive")).status, passed);
    }
    relay.meddle = answer(200, Buffer.alloc(6 << 20));
    assert.ok(await get(address, "alive").then(({ body }) => body.length <= 5 << 20, () => true));
    assert.equal((await get(address, "other")).status, 404);
  });

  test(`${program}: connections to a front are kept open`, async () => {
    const [address, seen] = [await host(), relay.exchanges.length];
    for (let turn = 0; turn < 20; turn++) assert.equal((await get(address, "alive")).status, 204);
    assert.ok(new Set(relay.exchanges.slice(seen).map(({ peerPort }) => peerPort)).size < 10);
  });
}

test("nginx sends nothing to a front whose certificate it does not trust", async () => {
  const other = await certify(mkdtempSync(join(dir, "other-")));
  const [wary, seen] = [await startNginx(library, certificate, other.chain), relay.exchanges.length];
  const { status } = await get(wary.address, "alive").finally(wary.stop);
  assert.deepEqual([status, relay.exchanges.length], [502, seen]);
});

test("nginx keeps one address from taking all its connections to a front, even if it hangs up at once", async () => {
  const [address, seen, { promise: released, resolve: release }] = [await HOSTS.nginx(), relay.exchanges.length, withResolvers()];
  relay.meddle = async ({ url }, response) => {
    if (!url.includes("flood")) return;
    // After 10 s of silence nginx would end the call, and rightly give its place to another.
    response.statusCode = 200;
    const beat = setInterval(() => response.write(Buffer.of(0)), 3000);
    await released;
    clearInterval(beat);
  };
  const arrived = () => relay.exchanges.slice(seen).filter(({ url }) => url.includes("flood")).length;
  const flood = async (localAddress, expected) => {
    for (let call = 0; call < 100; call++) {
      const request = begin(address, "alive?flood", { localAddress }).on("error", () => {});
      await once(request.end(), "finish");
      if (call % 2) setTimeout(() => request.destroy(), 20);
    }
    await until(() => arrived() >= expected, () => `only ${arrived()} of ${expected} arrived`);
    await linger();
    assert.equal(arrived(), expected);
  };
  try {
    await flood("127.0.0.2", 64);
    assert.equal((await get(address, "alive", { localAddress: "127.0.0.3" })).status, 204);
    await flood(OFFICE, 164);
  } finally {
    release();
  }
});

test("nginx passes on an upload of the largest size, and writes none of it to its disk", async () => {
  const [host, largest] = [await startNginx(library, certificate), randomBytes(16 * 256 * 1024)];
  // A worker that tried to keep a request in a file would now fail.
  chmodSync(host.spool, 0);
  writeFileSync(join(dir, "largest.bin"), largest);
  try {
    const page = await visit(browser, host.address + new URL(library.page("writer")).hash);
    await click(page, "Add or delete");
    await (await page.$("#files")).uploadFile(join(dir, "largest.bin"));
    await sees(page, "#writes li", "Acknowledged");
    await page.close();
  } finally {
    chmodSync(host.spool, 0o700);
    await host.stop();
  }
  assert.ok(largest.equals(await library.command("get", "--long", "largest.bin")));
});

test("nginx starts and serves the other fronts though the name of one is unknown", async () => {
  const rename = (fronts) => fronts.replace(new RegExp(`127.0.0.1 (?!${relay.port})`), "gone.invalid ");
  const other = await startNginx(library, certificate, certificate.chain, rename);
  const { status } = await get(other.address, "alive").finally(other.stop);
  assert.equal(status, 204);
  assert.match(other.complaints, /gone.invalid is not known/);
});

function withResolvers() {
  let resolve;
  return { promise: new Promise((it) => (resolve = it)), resolve };
}

/** Zeros may come before any reply. These are more than a proxy's buffers usually hold. */
async function drip(response) {
  for (let piece = 0; piece < 32 && !response.destroyed; piece++) {
    response.write(Buffer.alloc(16 << 10));
    await sleep(10);
  }
}
