// Calls the API with a bearer token.

/** The node doesn't take the token. */
export class Unauthorized extends Error {}
/** The node answers, but those that it had to ask don't. */
export class Unavailable extends Error {}

/** Returns a function that GETs a path of the API, and resolves to its JSON. */
export function connect(token) {
  const headers = { Authorization: `Bearer ${encodeURIComponent(token.trim())}` };
  // Each browser has its own words for this, and none says what has happened.
  const unanswered = () => Promise.reject(new Error(`the node at ${location.host} doesn't answer`));
  return async (target) => {
    const reply = await fetch(target, { headers, cache: "no-store", signal: AbortSignal.timeout(10_000) }).catch(unanswered);
    if (reply.status === 401) {
      throw new Unauthorized("This node doesn't take that dashboard key. A key ends when its node restarts, or when the token that asked for it is revoked.");
    }
    const value = await reply.json().catch(unanswered);
    if (!reply.ok) throw new (reply.status === 503 ? Unavailable : Error)(value.message);
    return value;
  };
}
