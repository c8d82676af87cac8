// Builds the package into dist/. With `--tests`, builds the tests and the benchmarks into build/ instead.

import { execFileSync } from "node:child_process";
import { copyFileSync, readdirSync, rmSync } from "node:fs";
import { build } from "esbuild";

process.chdir(import.meta.dirname);
const forTests = process.argv.includes("--tests");
const outdir = forTests ? "build" : "dist";
const common = { bundle: true, format: "esm", target: "es2023", outdir, logLevel: "warning" };
const programs = (folder, pattern) =>
  readdirSync(folder)
    .filter((file) => pattern.test(file))
    .map((file) => [file.replace(/\.ts$/, ""), `${folder}/${file}`]);

execFileSync("../../scripts/wasm", ["build", "lanternfold-wasm", "web/reader/wasm"], { stdio: "inherit" });
rmSync(outdir, { recursive: true, force: true });
await build({ ...common, entryPoints: { index: "src/index.ts", worker: "src/worker.ts" } });
const forNode = [
  ["node", "src/node/index.ts"],
  ["node-worker", "src/node/worker.ts"],
  ...(forTests ? [...programs("test", /\.test\.ts$/), ...programs("bench", /\.ts$/)] : []),
];
await build({ ...common, platform: "node", packages: "external", entryPoints: Object.fromEntries(forNode) });
copyFileSync("wasm/lanternfold_wasm_bg.wasm", `${outdir}/reader.wasm`);
if (!forTests) execFileSync("npx", ["tsc", "--project", "tsconfig.types.json"], { stdio: "inherit" });
