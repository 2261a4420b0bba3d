// Everything that has happened to an order, with its time and who asked for it.
import { label, money, number } from "../format.js";
import { html } from "../lit-html.js";
import { timeline } from "../order-card.js";
import { author } from "./parts.js";

/** @type {Record<string, string>} */
const ASKED = {
  replay: "Replay asked for",
  cancel: "Cancellation asked for",
  dismiss: "Dismissal asked for",
  ship: "Shipment added",
  pass: "Pass asked for:",
};

/** @type {Record<string, string>} */
const REFUND_STATES = { pending: "not paid yet", refunded: "paid", failed: "failed" };

function describeAction(order, { verb, subject }) {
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
  // A request comes before its outcome of the same millisecond.
  const timeOf = (entry) => Date.parse(entry.at ?? entry.place) || Number.MAX_SAFE_INTEGER;
  const history = [...asked, ...timedOut, ...outcomes, ...settled].sort((a, b) => timeOf(a) - timeOf(b));
  return timeline({ ...order, history }, (entry) => entry.words);
}
