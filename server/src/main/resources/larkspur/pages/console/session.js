// The operator's key, and the requests that carry it.
import { request, tabSecret } from "../http.js";

const key = tabSecret("larkspur.operator");

export function isSignedIn() {
  return key.get() !== "";
}

/** Throws a Failure unless it is an operator's key. */
export async function signIn(typed) {
  await request("/v1/nodes", { bearer: typed });
  key.set(typed);
}

/** Reloading also forgets all that was read with the key. */
export function signOut() {
  key.set("");
  location.reload();
}

export async function api(path, options) {
  try {
    return await request(path, { ...options, bearer: key.get() });
  } catch (failure) {
    if (failure.status === 401) {
      signOut();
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
