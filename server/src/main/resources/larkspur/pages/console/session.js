// Who is signed in, and the requests that carry their key or token.
import { request, tabSecret } from "../http.js";

const key = tabSecret("larkspur.operator");
const refusal = tabSecret("larkspur.refusal");

/** @type {?{by: string, scopes: string[]}} */
let caller = null;

export function isSignedIn() {
  return key.get() !== "" || caller !== null;
}

/** Whether a proxy adds the token, so that there is nothing to sign out of here. */
export function isBehindProxy() {
  return key.get() === "" && caller !== null;
}

export function signedInAs() {
  return caller?.by;
}

/** The nodes decide. This only spares people the buttons that would be refused. */
export function may(scope) {
  return caller === null || caller.scopes.includes(scope) || caller.scopes.includes("operate");
}

/** Finds out who the key or the proxy's token stands for. It fails quietly, since every other request says why. */
export async function identify() {
  const bearer = key.get();
  const answer = await request("/v1/me", { bearer }).catch(() => null);
  if (bearer === key.get()) {
    caller = answer;
    changed();
  }
}

/** Throws a Failure unless it is an operator's key, or a token that may read. */
export async function signIn(typed) {
  await request("/v1/nodes", { bearer: typed });
  key.set(typed);
  identify();
}

/** Reloading also forgets all that was read with the key. */
export function signOut(why = "") {
  key.set("");
  refusal.set(why);
  location.reload();
}

/** Empty unless the nodes ended the last session. */
export function whySignedOut() {
  return refusal.get();
}

export async function api(path, options) {
  try {
    return await request(path, { ...options, bearer: key.get() });
  } catch (failure) {
    if (failure.status === 401) {
      signOut("Your token has expired, or your key was replaced. Please sign in again.");
    }
    // The console sends its own keys, so that advice is for other callers.
    failure.message = failure.message.replace(/\s*[^.]*Idempotency-Key[^.]*\./g, "");
    throw failure;
  }
}

/** Asks for the page to be drawn again. */
export function changed() {
  dispatchEvent(new Event("changed"));
}

/** Asks for the open view to be read again, after an action. */
export function acted() {
  dispatchEvent(new Event("acted"));
}
