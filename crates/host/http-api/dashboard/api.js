// Calls the API with a bearer token.

/** The node doesn't take the token. */
export class Unauthorized extends Error {}

/** Returns a function that GETs a path of the API, and resolves to its JSON. */
export function connect(token) {
  const headers = { Authorization: `Bearer ${encodeURIComponent(token.trim())}` };
  return async (target) => {
    const reply = await fetch(target, { headers, cache: "no-store", signal: AbortSignal.timeout(10_000) });
    if (reply.status === 401) throw new Unauthorized("That is not this node's dashboard key, or the node has restarted since it was printed.");
    const value = await reply.json();
    if (!reply.ok) throw new Error(value.message);
    return value;
  };
}
