"""The page in Chromium, which browser.mjs drives."""

import atexit
import json
import os
import shutil
import subprocess
from pathlib import Path

from .programs import do, end, must, run, spawn
from .scene import PORT, REPO, WORK, need, no_scene, text_of, wait_for, write


class Web:
    """A browser, a sign-in provider, and nginx with the settings of docs/web.md. Calling it calls the driver."""

    CHAIN, KEY, ISSUER = f"{WORK}/chain.pem", f"{WORK}/key.pem", f"https://localhost:{PORT + 50}"

    def __init__(self):
        os.chmod(WORK, 0o755)
        request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30 -subj /CN=localhost"
        request += " -addext subjectAltName=DNS:localhost -addext basicConstraints=critical,CA:FALSE"
        must(run(*request.split(), "-out", self.CHAIN, "-keyout", self.KEY, program="openssl"))
        driver = ["node", Path(__file__).with_suffix(".mjs"), WORK, PORT]
        self._driver, self._nginx = spawn(driver, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True), None
        atexit.register(end, self._driver)
        self("roles", "ada", ["caseworker"])

    def __call__(self, *call):
        print(json.dumps(call), file=self._driver.stdin, flush=True)
        reply = json.loads(next(line for line in self._driver.stdout if line.startswith("{")))
        return no_scene(reply["error"]) if "error" in reply else reply.get("value")

    def sheet(self, library, name):
        """In a library that `up` runs: the document's text, and the notice that some of it cannot be shown."""
        return [" ".join(text.split()) for text in self("sheet", text_of(f"{library.home}/page.url").strip(), name)]

    def front(self, offset):
        """The options of `node init` for a relay or a librarian."""
        return (
            "--web",
            f"https://localhost:{PORT + offset - 50}",
            "--certificate",
            self.CHAIN,
            "--certificate-key",
            self.KEY,
        )

    def host(self):
        if self._nginx:
            end(self._nginx)
        do("tenant", "page", "site")
        here = os.getcwd()
        kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
        scratch = " ".join(f"{kind}_temp_path {here}/{kind};" for kind in kinds)
        settings = f"""load_module /usr/lib/nginx/modules/ngx_http_js_module.so;
            daemon off; pid {here}/nginx.pid; events {{}}
            http {{
              include /etc/nginx/mime.types; access_log off; {scratch}
              geo $lanternfold_office {{ 127.0.0.1 yes; }} include {here}/site/_nginx/upstreams.conf;
              server {{
                listen 127.0.0.1:{PORT + 51} ssl http2; ssl_certificate {self.CHAIN}; ssl_certificate_key {self.KEY};
                root {here}/site; js_path {here}/site/_nginx; include {here}/site/_nginx/server.conf;
                proxy_ssl_trusted_certificate {self.CHAIN};
              }}
            }}"""
        nginx = shutil.which("nginx") or "/usr/sbin/nginx"
        self._nginx = spawn([nginx, "-e", "stderr", "-c", write(f"{here}/nginx.conf", settings)], "nginx.log")
        need(wait_for(Path("nginx.pid").exists, 30, 0.1), text_of("nginx.log"))


def in_page(address, source):
    """Runs JavaScript that has the loaded `page`, always on the same device. Returns its last line as JSON.

    `add(paths)` adds files, and `outcomes(count)` waits for the newest rows.
    """
    program = f"""
        import {{ setTimeout as sleep }} from "node:timers/promises";
        import {{ launch, visit, sees, texts, fill, click, until, settled }} from "{REPO}/testing/browser/support/browser.js";
        const browser = await launch("{WORK}/device");
        const page = await visit(browser, {json.dumps(address.strip())}, {{ catchesUp: true }});
        const add = async (paths) => (await page.$("#files")).uploadFile(...paths);
        const outcomes = async (count, all = count) => {{
          const rows = () => texts(page, "#writes .outcome");
          const areDone = (rows) => rows.length >= all && !rows.some((row) => /^(Waiting|Sending)/.test(row));
          await until(async () => areDone(await rows()));
          return (await rows()).slice(0, count);
        }};
        await settled(page);
        try {{\n{source}\n}} finally {{ await browser.close(); }}"""
    done = must(
        run(write("page.mjs", program), program="node", patience=250, env=os.environ | {"PATIENCE_MS": "90000"})
    )
    print(done.out)
    return json.loads(done.out.splitlines()[-1])
