// nginx as the page's host, with the settings that docs/web.md gives and those that `tenant page` writes.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { chmodSync, copyFileSync, mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { connect } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { run } from "./library.js";
import { claimPorts } from "./ports.js";

const GUIDE = readFileSync(new URL("../../../docs/web.md", import.meta.url), "utf8");

/** The address that stands for the tenant's offices. */
export const OFFICE = "127.0.0.9";

/**
 * It shows `certificate`, and trusts the fronts' certificates only if they are in the file `trusted`. The list of fronts
 * is passed through `edit` before their names are looked up.
 */
export async function startNginx(library, certificate, trusted = certificate.chain, edit = (fronts) => fronts) {
  const [dir, port] = [mkdtempSync(join(tmpdir(), "lanternfold-nginx-")), await claimPorts()];
  // Under root, its workers run as nobody.
  chmodSync(dir, 0o755);
  const tenant = join(dir, "tenant");
  mkdirSync(join(tenant, "published"), { recursive: true });
  copyFileSync(join(library.home, "tenant.toml"), join(tenant, "tenant.toml"));
  copyFileSync(join(library.home, "nodes/relay-00/roster"), join(tenant, "published/roster"));
  await run(process.env.LANTERNFOLD, ["tenant", "--dir", tenant, "page", join(dir, "site")]);
  const fronts = join(dir, "site/_nginx/fronts");
  writeFileSync(fronts, edit(readFileSync(fronts, "utf8")));
  rmSync(join(dir, "site/_nginx/upstreams.conf"));
  const { stderr: complaints } = await run("sh", [join(dir, "site/_nginx/look-up.sh")]);

  const settings = GUIDE.match(/```nginx\n([^`]*)```/)[1]
    .replaceAll("/srv/lanternfold", dir)
    .replace("192.0.2.0/24", OFFICE)
    .replace("listen 443", `listen 127.0.0.1:${port}`)
    .replace("/etc/lanternfold/chain.pem", certificate.chain)
    .replace("/etc/lanternfold/key.pem", certificate.key)
    .replace("/etc/ssl/certs/ca-certificates.crt", trusted);
  const scratch = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((kind) => `${kind}_temp_path ${dir}/${kind};`).join(" ");
  writeFileSync(
    join(dir, "nginx.conf"),
    `load_module /usr/lib/nginx/modules/ngx_http_js_module.so; daemon off; pid ${dir}/pid; events {}
     http { include /etc/nginx/mime.types; access_log off; ${scratch}\n${settings} }`,
  );
  const env = { PATH: `${process.env.PATH}:/usr/sbin` };
  const child = spawn("nginx", ["-e", "stderr", "-c", join(dir, "nginx.conf")], { stdio: ["ignore", "ignore", "inherit"], env });
  process.on("exit", () => child.kill());
  const listens = () => once(connect(port, "127.0.0.1").end(), "connect").catch(() => false);
  while (!(await listens())) {
    if (child.exitCode !== null) throw new Error("nginx did not start");
    await sleep(50);
  }
  const stop = async () => (child.kill(), await once(child, "exit"), rmSync(dir, { recursive: true }));
  return { address: `https://127.0.0.1:${port}/`, complaints, spool: join(dir, "client_body"), stop };
}
