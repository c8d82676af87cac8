/**
 * `fetch`, for a worker that must not wait for the page's own thread. In Firefox a response's `json()`, `text()` and
 * `arrayBuffer()` wait for that thread, so a document that held it would hold up the next request. A stream does not.
 */

export async function fetchWhole(url: string, options: RequestInit): Promise<Response> {
  const response = await fetch(url, options);
  const [stream, decoder] = [response.body?.getReader(), new TextDecoder()];
  let text = "";
  for (let chunk; (chunk = (await stream?.read())?.value);) text += decoder.decode(chunk, { stream: true });

  const whole: Response = Object.assign(new Response(null, { status: response.status, headers: response.headers }), {
    text: async () => text,
    json: async () => JSON.parse(text),
    clone: () => whole,
  });
  return whole;
}
