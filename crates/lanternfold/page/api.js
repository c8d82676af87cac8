// The room's HTTP API (docs/openapi.yaml). Nothing here retries or remembers.

/** `kind` is the API's error code, or "closed" if the room itself did not answer. */
export class Problem extends Error {
  constructor(kind, message) {
    super(message);
    this.kind = kind;
  }
}

async function call(method, path, parameters, { read = (response) => response.json(), ...options } = {}) {
  let failure;
  try {
    const response = await fetch(`v1/${path}?${new URLSearchParams(parameters)}`, { method, ...options });
    if (response.ok) return await read(response);
    failure = await response.json();
  } catch (error) {
    throw new Problem("closed", error.message);
  }
  throw new Problem(failure.error === "forbidden" ? "closed" : failure.error, failure.message);
}

async function verified(response) {
  const snapshot = Number(response.headers.get("lanternfold-snapshot"));
  return { snapshot, bytes: new Uint8Array(await response.arrayBuffer()) };
}

// These reach the library.
export const retrieve = (name, long) => call("GET", "document", long ? { name, long } : { name }, { read: verified });
export const put = (name, body, replace) => call("PUT", "document", { name, replace }, { body });
export const remove = (name) => call("DELETE", "document", { name });
export const status = () => call("GET", "status");
export const refresh = () => call("POST", "refresh");

// These stay on this machine.
export const overview = () => call("GET", "overview");
export const search = (q, limit) => call("GET", "search", { q, limit });
export const pdfText = (body, signal) => call("POST", "pdf/text", {}, { body, signal });
export const pdfPicture = (body, page, width, signal) =>
  call("POST", "pdf/picture", { page, width }, { body, signal, read: (response) => response.blob() });
