// Loaded into every thread of the TypeScript reader. It notes what explains a refusal: a thread that stood still,
// and how each call ended. docs/protocol.md has the refusals' numbers.
import { subscribe } from "node:diagnostics_channel";
import { appendFileSync } from "node:fs";
import { threadId } from "node:worker_threads";

const note = (text) => appendFileSync(process.env.AUDIT_TRACE, `${(Date.now() / 1000).toFixed(3)} thread ${threadId} ${text}\n`);

let last = performance.now();
setInterval(() => {
  if (performance.now() - last > 400) note(`stood still for ${Math.round(performance.now() - last)} ms`);
  last = performance.now();
}, 100).unref();

const calls = new WeakMap();

function end(request, how) {
  const { began, reply, length } = calls.get(request);
  const took = Math.round(performance.now() - began);
  const refusal = reply[0] === 2 ? `, refusal ${reply[5]}` : "";
  note(`${request.origin}${request.path}: ${request.contentLength ?? 0} bytes up, ${length} down in ${took} ms${refusal}${how}`);
}

subscribe("undici:request:create", ({ request }) => {
  const [call, onData] = [{ began: performance.now(), length: 0, reply: [] }, request.onData.bind(request)];
  calls.set(request, call);
  request.onData = (chunk) => {
    for (const byte of chunk) {
      if (call.reply.length === 6) break;
      if (byte || call.reply.length) call.reply.push(byte);
    }
    call.length += chunk.length;
    return onData(chunk);
  };
});
subscribe("undici:request:trailers", ({ request }) => end(request, ""));
subscribe("undici:request:error", ({ request, error }) => end(request, `, failed: ${error?.message}`));
