// For nginx's JavaScript module. It passes a page's call on to a node's front, and the reply back once that is whole.
//
// `proxy_pass` alone would not do. It hangs up on the relay when it finds the page gone, and it passes on every header
// that it is not told to hide. The reply comes from the page's own origin, where a header such as Alt-Svc could send the
// browser to the relay after all.

// Those of docs/web-api.md. Another could be a redirect.
const STATUSES = [200, 204, 400, 401, 403, 404, 408, 413, 426, 503];

function passOn(request) {
  const options = { method: request.method, args: request.variables.args || "" };
  request.subrequest(request.uri.replace("/nodes/", "/_fronts/"), options, (reply) => {
    if (!STATUSES.includes(reply.status)) return request.return(502);
    const isBlob = reply.status === 200 && request.uri.includes("/blob/");
    request.headersOut["Cache-Control"] = isBlob ? "public, max-age=86400, immutable" : "no-store";
    request.headersOut["Content-Type"] = "application/octet-stream";
    request.return(reply.status, reply.responseBuffer);
  });
}

export default { passOn };
