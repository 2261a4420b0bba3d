// The parts of an order that the shopper's page and the console both show.
import { label, moment, money } from "./format.js";
import { now } from "./http.js";
import { html } from "./lit-html.js";
import {
  aboutMoney,
  aboutMoneyThen,
  isFinal,
  outcome,
  outlook,
  owedSum,
  standing,
  stepsDone,
  unitsRefunded,
} from "./wording.js";

export function steps(order) {
  const done = stepsDone(order);
  const stalled = isFinal(order) || order.status === "stuck";
  const unpaid = order.reason === "out_of_stock" && order.hold === "none" && order.history.length === 1;
  const behind = unpaid ? "skipped" : "done";
  const stateOf = (index) => (index < done ? behind : index > done ? "ahead" : stalled ? "stopped" : "current");
  return html`<ol class="steps ${standing(order).tone}" aria-label="Progress">
    ${["Payment", "Stock", "Shipping", "Confirmed"].map(
      (name, index) => html`<li class=${stateOf(index)}>${name}<span class="unseen">: ${stateOf(index)}</span></li>`,
    )}
  </ol>`;
}

/**
 * The countdown and the time of the reading lie outside the live regions, or a screen reader would speak at each. A node
 * can freeze at any moment, so an order that can still be charged is called uncharged only as of that time.
 */
export function message(order, readAtMs, stale = false) {
  const { tone, headline } = standing(order);
  const asOf = stale || isFinal(order) || order.charge !== "uncharged" ? "" : `As of ${moment(readAtMs)}:`;
  return html`<p class="notice message ${stale ? "plain" : tone}">
    <strong aria-live="polite">${headline}</strong>
    <span>${stale ? "" : outlook(order, now())}</span>
    <span>${asOf}</span>
    <span aria-live="polite">${stale ? aboutMoneyThen(order, readAtMs) : aboutMoney(order)}</span>
  </p>`;
}

export function timeline(order, describe = outcome) {
  const entry = (text, at) =>
    html`<li><span>${text}</span>${at ? html`<time class="quiet small" datetime=${at}>${moment(at)}</time>` : ""}</li>`;
  return html`<ol class="timeline" aria-label="History">
    ${entry("Order placed", order.accepted_at)}${order.history.map((each) => entry(describe(each), each.at))}
  </ol>`;
}

/** The failed ones share a row, since several may be tries of one refund. */
function refunds(order) {
  const words = { pending: "On its way", refunded: "Refunded", failed: "Could not be refunded" };
  const rows = [
    ...(order.refunds ?? []).filter(({ status }) => status !== "failed"),
    { status: "failed", amount: owedSum(order) },
  ]
    .filter(({ amount }) => amount > 0)
    .map(
      ({ status, amount }) =>
        html`<div class="row spread"><span>${words[status]}</span><span>${money(amount, order.currency)}</span></div>`,
    );
  return rows.length > 0 ? html`<dt>Refunds</dt><dd>${rows}</dd>` : "";
}

function tracking({ tracking_number, shipments = [], pending_changes = [] }) {
  const coming = pending_changes.flatMap((change) => change.shipment ?? []);
  const booked = tracking_number && !shipments.some((each) => each.tracking_number === tracking_number);
  const rows = [...(booked ? [{ tracking_number }] : []), ...shipments, ...coming].map(
    (each) => html`<div><bdi>${each.carrier}</bdi> <code>${each.tracking_number}</code></div>`,
  );
  return rows.length > 0 ? html`<dt>Tracking</dt><dd>${rows}</dd>` : "";
}

function shortage({ short = [] }, line) {
  const found = short.find((each) => each.line === line);
  return found
    ? html` <span class="badge bad">${found.available ? `Only ${found.available} left` : "Sold out"}</span>`
    : "";
}

function refunded(order, line) {
  const units = unitsRefunded(order, line);
  return units > 0 ? html` <span class="badge plain">${units} refunded</span>` : "";
}

function amendment({ original_total, total, currency }) {
  const words = () =>
    original_total === total
      ? "It was amended, at the same total"
      : `It was placed for ${money(original_total, currency)}`;
  return original_total === undefined ? "" : html`<dt>Changed</dt><dd>${words()}</dd>`;
}

export function receipt(order) {
  const { name, line1, line2, city, region, postal_code, country, phone, email } = order.ship_to ?? {};
  const address = [name, line1, line2, city, region, postal_code, country, phone, email].filter(Boolean);
  const row = (what, amount) =>
    html`<div class="row spread"><span>${what}</span><span>${money(amount, order.currency)}</span></div>`;
  const lines = order.lines.map((line, index) =>
    row(
      html`${line.quantity > 0 ? `${line.quantity} ×` : "Dropped:"} <bdi>${line.sku}</bdi>${shortage(order, index)}${refunded(order, index)}`,
      line.quantity * line.unit_price,
    ),
  );
  const adjustments = order.adjustments?.map((each) =>
    row(html`${label(each.kind)} <bdi class="quiet">${each.label}</bdi>`, each.amount),
  );
  return html`<dl class="facts">
    <dt>Items</dt>
    <dd>${lines.length ? lines : "No longer on record"}${adjustments}${row("Total", order.total)}</dd>
    ${amendment(order)}
    ${refunds(order)}
    <dt>Ship to</dt>
    <dd>${order.ship_to ? address.map((part, index) => html`${index ? ", " : ""}<bdi>${part}</bdi>`) : "No longer on record"}</dd>
    ${tracking(order)}
    <dt>Order</dt>
    <dd><code>${order.id}</code></dd>
  </dl>`;
}
