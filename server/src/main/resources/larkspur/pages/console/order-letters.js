// One order's dead letters. A replay or dismissal acts on all of them, so the operator must have seen each.
import { label } from "../format.js";
import { Failure, url } from "../http.js";
import { notice } from "./parts.js";
import { api } from "./session.js";

const SERVICES = ["payment", "stock", "shipping", "intake"];

export const isRefusal = (letter) => letter.reason === "provider_refused";

export async function readLetters({ customer, id }) {
  const read = (service) =>
    api(url`/v1/dead-letters/${service}~${customer}~${id}`).then(
      (found) => ({ ...found.dead_letter, service }),
      (failure) => (failure.status === 404 ? [] : Promise.reject(failure)),
    );
  return (await Promise.all(SERVICES.map(read))).flat();
}

export function letterNotices(letters) {
  return letters.map(({ service, error, reason }) =>
    notice("warn", `${label(service)} has parked this order's work.`, error ?? label(reason)),
  );
}

/** The body by which the cluster refuses to act on any other letter. Before cluster version 6 letters have no numbers. */
export function naming(letters) {
  const numbers = letters.map((letter) => letter.number);
  return numbers.length > 0 && !numbers.includes(undefined) ? { dead_letters: numbers } : undefined;
}

/** A dialog may have been open for a long time. */
export async function requireNoNewLetter(order, seen) {
  const isNew = (letter) => !seen.some(({ service, reason }) => service === letter.service && reason === letter.reason);
  if ((await readLetters(order)).some(isNew)) {
    throw new Failure(409, "The order has a new dead letter, so this press sent nothing. Go back to see it.");
  }
}
