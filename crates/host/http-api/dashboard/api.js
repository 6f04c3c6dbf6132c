// Signs requests and checks replies, as docs/api.md describes. Browsers withhold crypto.subtle from
// plain-HTTP pages, so SHA-256 (FIPS 180-4) is here too.

const primes = [];
for (let n = 2; primes.length < 64; n++) if (primes.every((p) => n % p)) primes.push(n);
const fraction = (x) => (x % 1) * 2 ** 32;
const INITIAL = Uint32Array.from(primes.slice(0, 8), (p) => fraction(Math.sqrt(p)));
const ROUND = Uint32Array.from(primes, (p) => fraction(Math.cbrt(p)));
const rotate = (x, by) => (x >>> by) | (x << (32 - by));

function sha256(bytes) {
  const padded = new Uint8Array(Math.ceil((bytes.length + 9) / 64) * 64);
  const view = new DataView(padded.buffer);
  padded.set(bytes);
  padded[bytes.length] = 0x80;
  view.setBigUint64(padded.length - 8, BigInt(bytes.length * 8));
  const state = INITIAL.slice();
  const w = new Uint32Array(64);
  for (let block = 0; block < padded.length; block += 64) {
    let [a, b, c, d, e, f, g, h] = state;
    for (let i = 0; i < 64; i++) {
      if (i < 16) {
        w[i] = view.getUint32(block + 4 * i);
      } else {
        const x = w[i - 15], y = w[i - 2];
        w[i] = w[i - 16] + (rotate(x, 7) ^ rotate(x, 18) ^ (x >>> 3));
        w[i] += w[i - 7] + (rotate(y, 17) ^ rotate(y, 19) ^ (y >>> 10));
      }
      const t = h + (rotate(e, 6) ^ rotate(e, 11) ^ rotate(e, 25)) + ((e & f) ^ (~e & g)) + ROUND[i] + w[i];
      const u = (rotate(a, 2) ^ rotate(a, 13) ^ rotate(a, 22)) + ((a & b) ^ (a & c) ^ (b & c));
      h = g; g = f; f = e; e = (d + t) | 0;
      d = c; c = b; b = a; a = (t + u) | 0;
    }
    [a, b, c, d, e, f, g, h].forEach((word, i) => (state[i] += word));
  }
  return Uint8Array.from({ length: 32 }, (_, i) => state[i >> 2] >>> (24 - 8 * (i % 4)));
}

const utf8 = (text) => new TextEncoder().encode(text);
const hex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

function hmac(key, text) {
  const block = new Uint8Array(64);
  block.set(key.length > 64 ? sha256(key) : key);
  const pass = (pad, bytes) => sha256(Uint8Array.of(...block.map((byte) => byte ^ pad), ...bytes));
  return pass(0x5c, pass(0x36, utf8(text)));
}

/** Returns a function that GETs a path of the API, and resolves to its JSON. */
export function connect(dashboardKey) {
  const key = hmac(utf8(dashboardKey.trim()), "kelpie dashboard v1");
  return async (target) => {
    const options = { cache: "no-store", signal: AbortSignal.timeout(10_000) };
    const nonce = await (await fetch("/v1/nonce", options)).text();
    const stated = [nonce, hex(crypto.getRandomValues(new Uint8Array(16))), hex(sha256([]))];
    const signature = hex(hmac(key, ["request", "GET", target, ...stated].join("\n")));
    const headers = { Authorization: `Kelpie ${[...stated, signature].join(".")}` };
    const reply = await fetch(target, { ...options, headers });
    if (reply.status === 401) throw new Error("That is not this cluster's dashboard key.");
    const body = new Uint8Array(await reply.arrayBuffer());
    const proof = hex(hmac(key, ["reply", signature, reply.status, hex(sha256(body))].join("\n")));
    if (reply.headers.get("Kelpie-Signature") !== proof) throw new Error("The reply is not signed.");
    const value = JSON.parse(new TextDecoder().decode(body));
    if (!reply.ok) throw new Error(value.message);
    return value;
  };
}
