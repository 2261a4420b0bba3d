// Requests to the server that served the page.

const TIMEOUT_MS = 30_000;
const NOT_MODIFIED = 304;
/** Where the server's own "/" is. A proxy may have put it at any path. */
const ROOT = new URL("..", import.meta.url);

let skewMs = 0;

/** A request that did not succeed. The status is 0 if nothing came back. */
export class Failure extends Error {
  constructor(status, detail, code = null) {
    super(detail);
    this.status = status;
    this.code = code;
  }
}

/** Returns the answer's JSON, or throws a Failure. An order that is `known` is returned itself if it has not changed. */
export async function request(path, options = {}) {
  const { method = "GET", bearer, body, key, known, fencingToken, onRepeat } = options;
  const headers = {
    ...(bearer && { authorization: `Bearer ${bearer}` }),
    // Also without a body, since it shows a node that the change comes from no other site's form.
    ...(method !== "GET" && { "content-type": "application/json" }),
    ...(key && { "idempotency-key": key, "fencing-token": fencingToken ?? "0" }),
    ...(known && { "if-none-match": `"${known.version}"` }),
  };
  let response;
  let json;
  try {
    response = await fetch(new URL(`.${path}`, ROOT), {
      method,
      headers,
      body: JSON.stringify(body),
      // A browser would otherwise queue identical requests behind each other, in case it can cache the first one's answer.
      cache: "no-store",
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    json = response.status === NOT_MODIFIED ? known : await response.json();
  } catch {
    throw new Failure(0, "The server isn't answering.");
  }
  // The header is cut to whole seconds, so a small difference means nothing.
  const skew = Date.parse(response.headers.get("date")) - Date.now();
  skewMs = Math.abs(skew) > 5000 ? skew + 1000 : 0;
  // The key may have been refused before, and the server wants to know that this try is no old one.
  if (json?.code === "stale_token" && !fencingToken) {
    return request(path, { ...options, fencingToken: response.headers.get("fencing-token") ?? "0" });
  }
  if (!response.ok && response.status !== NOT_MODIFIED) {
    throw new Failure(response.status, json.detail ?? `The server answered ${response.status}.`, json.code);
  }
  if (response.headers.has("idempotent-replayed")) {
    onRepeat?.();
  }
  return json;
}

/** A template tag for paths, in which every value stays one segment or one parameter. */
export function url(strings, ...values) {
  return String.raw(strings, ...values.map(encodeURIComponent));
}

/** The server's time, so that a countdown is right on a phone whose clock is not. */
export function now() {
  return Date.now() + skewMs;
}

/** An idempotency key: a UUIDv7, whose time lets a cluster refuse it once it may have been forgotten. */
export function newKey() {
  const bytes = crypto.getRandomValues(new Uint8Array(10));
  bytes[0] = 0x70 | (bytes[0] & 0x0f);
  bytes[2] = 0x80 | (bytes[2] & 0x3f);
  const time = Math.round(now()).toString(16).padStart(12, "0");
  const random = Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
  return (time + random).replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

/** Waits about this long, and then until the page is in view, so that a forgotten tab asks for nothing. */
export async function pause(ms) {
  await new Promise((resolve) => setTimeout(resolve, ms * (0.9 + Math.random() * 0.2)));
  while (document.hidden) {
    await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
  }
}

/** Keeps a secret across reloads of this tab alone. A browser may deny storage to an embedded page, which then does without. */
export function tabSecret(kind) {
  // Two clusters behind one proxy share the storage, and must not be sent each other's keys.
  const name = kind + ROOT.pathname;
  let value = null;
  const attempt = (use) => {
    try {
      return use(sessionStorage);
    } catch {
      return null;
    }
  };
  return {
    get: () => value ?? attempt((storage) => storage.getItem(name)) ?? "",
    set(text) {
      value = text;
      attempt((storage) => storage.setItem(name, text));
    },
  };
}
