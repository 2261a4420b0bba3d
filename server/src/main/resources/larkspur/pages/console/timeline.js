// Everything that has happened to an order, with its time and who asked for it.
import { label, money, number } from "../format.js";
import { html } from "../lit-html.js";
import { timeline } from "../order-card.js";
import { isPassing, isShortage } from "../wording.js";
import { author } from "./parts.js";

/** @type {Record<string, string>} */
const ASKED = {
  replay: "Replay asked for",
  cancel: "Cancellation asked for",
  dismiss: "Dismissal asked for",
  ship: "Shipment added",
};

/** @type {Record<string, string>} */
const REFUND_STATES = { pending: "not paid yet", refunded: "paid", failed: "failed" };

/** @type {Record<string, number>} */
const UNIT_MS = { h: 3_600_000, m: 60_000, s: 1000 };

/** Of a duration such as 1h30m. */
const millisOf = (duration) =>
  [...duration.matchAll(/([\d.]+)([hms])/g)].reduce((sum, [, count, unit]) => sum + count * UNIT_MS[unit], 0);

/** An order says that it was amended, and not by which pass. That is certain only for a shortage, or if no other pass can have done it. */
function kindOfPass(order, wait) {
  const mayHaveAmended = ({ state, by, before, needs }) =>
    state === "passed" && by !== "timeout" && before !== "confirm" && !needs;
  const candidates = "original_total" in order ? (order.waits ?? []).filter(mayHaveAmended) : [];
  if (!candidates.includes(wait)) {
    return "Pass";
  }
  return candidates.length === 1 || isShortage(wait) ? "Amendment and pass" : "Pass, perhaps with an amendment,";
}

function describePass(order, name) {
  if (name === "payment") {
    return "Another card given in place of a declined one";
  }
  // A restore can bring an order back without its waits.
  const wait = order.waits?.find((each) => each.name === name) ?? { name };
  const state = isPassing(order, wait) ? " (not in effect yet)" : wait.state === "closed" ? " (never took effect)" : "";
  return html`${kindOfPass(order, wait)} asked for: <bdi>${name}</bdi>${state}`;
}

/** The order keeps only the latest time that its payment needed the shopper. */
function shopperNeeded({ needs, decline_code, until, timeout }) {
  return {
    at: new Date(Date.parse(until) - millisOf(timeout)).toISOString(),
    words:
      needs === "action"
        ? "Confirmation needed from the shopper or the bank"
        : html`Another card needed${decline_code ? html`, after a decline with <code>${decline_code}</code>` : ""}`,
  };
}

function describeAction(order, { verb, subject }) {
  if (verb === "pass") {
    return describePass(order, subject);
  }
  const refund = order.refunds.find((each) => each.id === subject);
  if (verb === "refund" && refund) {
    return `Refund of ${money(refund.amount, order.currency)} asked for (${REFUND_STATES[refund.status] ?? refund.status})`;
  }
  return html`${ASKED[verb] ?? label(verb)} <bdi>${subject ?? ""}</bdi>`;
}

export function fullTimeline(order) {
  const since = ({ at }) =>
    at ? `+${number((Date.parse(at) - Date.parse(order.accepted_at)) / 1000)} s` : "at an unknown time";
  const asked = (order.actions ?? []).map((action) => ({
    at: action.at,
    words: html`${describeAction(order, action)} <span class="quiet small">by ${author(action.by)}</span>`,
  }));
  const outcomes = order.history.map((entry, index) => ({
    at: entry.at,
    // One whose time a restore has lost stays before the next that has a time.
    place: order.history.slice(index).find(({ at }) => at)?.at,
    words: html`${label(entry.outcome)} <span class="quiet small">${entry.step}, ${since(entry)}</span>`,
  }));
  const settled = order.refunds
    .filter((refund) => refund.settled_at)
    .map((refund) => ({
      at: refund.settled_at,
      words: `Refund of ${money(refund.amount, order.currency)} ${REFUND_STATES[refund.status] ?? refund.status}`,
    }));
  const timedOut = (order.waits ?? [])
    .filter((wait) => wait.by === "timeout")
    .map((wait) => ({ at: wait.ended_at, words: `The wait ${wait.name} ran out of time` }));
  const needed = (order.waits ?? []).filter((wait) => wait.needs && wait.until).map(shopperNeeded);
  // A request comes before its outcome of the same millisecond.
  const timeOf = (entry) => Date.parse(entry.at ?? entry.place) || Number.MAX_SAFE_INTEGER;
  const history = [...asked, ...needed, ...timedOut, ...outcomes, ...settled].sort((a, b) => timeOf(a) - timeOf(b));
  return timeline({ ...order, history }, (entry) => entry.words);
}
