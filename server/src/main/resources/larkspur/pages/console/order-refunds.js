// An order's refunds, what they still owe, and making another.
import { money, parseMoney } from "../format.js";
import { Failure, url } from "../http.js";
import { html } from "../lit-html.js";
import { receipt } from "../order-card.js";
import { owedSum, refundSum, unitsRefunded } from "../wording.js";
import { confirm, isInDoubt } from "./confirm.js";
import { field, notice, section, table } from "./parts.js";
import { refundId, refundKey } from "./refund-key.js";
import { outcomeOf } from "./refund-outcome.js";
import { api, may } from "./session.js";

const SEE_THE_ORDER = "No second one was made. Go back to see how it stands, and to make any further one.";
const AFTER_THE_UPGRADE =
  "A failed refund can be paid again only once an operator has finished the upgrade to cluster version 7. " +
  "Try again then. Don't send it as something else, or it will stay listed and may be paid twice.";
/** As `Refunds.MOST_RETRIED`. */
const MOST_RETRIED = 20;
const STATES = { refunded: "which is paid", pending: "which is not paid yet", failed: "which failed too" };

const pathOf = (order) => url`/v1/customers/${order.customer}/orders/${order.id}`;
const owedOf = (order, refund) => order.owed_refunds?.find(({ id }) => id === refund.id)?.amount ?? 0;

export function refundable(order) {
  return order.charge === "charged" ? order.total - order.amount_refunded - refundSum(order, "pending") : 0;
}

const nameOf = (order, refund) =>
  `refund ${order.refunds.indexOf(refund) + 1} (${money(refund.amount, order.currency)})`;

/** The other refunds that may have tried this one again: all but those that say what they retry, or are known to be earlier or for other lines. */
function possibleRetries(order, failed) {
  const isEarlier = ({ requested_at }) => requested_at && failed.requested_at && requested_at < failed.requested_at;
  const isForOtherLines = ({ lines }) =>
    lines?.length && failed.lines?.length && !lines.some(({ line }) => failed.lines.some((own) => own.line === line));
  return order.refunds.filter(
    (other) => other !== failed && !other.retry_of && !isEarlier(other) && !isForOtherLines(other),
  );
}

function doubtAbout(order, failed) {
  const retries = possibleRetries(order, failed).map((other) => `${nameOf(order, other)}, ${STATES[other.status]}`);
  return retries.length > 0 ? `It may have been made again as ${retries.join(", or ")}.` : "";
}

export function owedNotice(order) {
  if (owedSum(order) === 0) {
    return "";
  }
  const owed = money(owedSum(order), order.currency);
  const doubts = order.refunds
    .filter((refund) => owedOf(order, refund) > 0 && doubtAbout(order, refund))
    .map((refund) => `The bank or the provider turned down ${nameOf(order, refund)}. ${doubtAbout(order, refund)}`);
  const detail =
    doubts.length > 0
      ? `Up to ${owed} may be owed, but Larkspur can't tell. ${doubts.join(" ")} Check your own records before you pay.`
      : `${owed} is still owed, unless the customer has been paid for it in some other way.`;
  return notice("bad", "A refund has failed.", detail);
}

function standing(order, refund) {
  const owed = owedOf(order, refund);
  if (refund.status !== "failed") {
    return refund.status === "refunded" ? "Paid" : "Not paid yet";
  }
  if (owed === 0) {
    return "Failed. A later refund has taken its place";
  }
  const doubt = doubtAbout(order, refund);
  return doubt
    ? `Failed. Up to ${money(owed, order.currency)} may be owed. ${doubt}`
    : html`Failed. ${money(owed, order.currency)} is owed
      ${may("refund") ? html`<div><button @click=${() => proposeRefund(order, refund)}>Try again…</button></div>` : ""}`;
}

export function refundSection(order) {
  const items = ({ lines = [] }) =>
    lines.map(
      ({ line, quantity }) => html`<div>${quantity} × <bdi>${order.lines[line]?.sku ?? `line ${line + 1}`}</bdi></div>`,
    );
  const rows = table(order.refunds, (refund) => refund.id, {
    Refund: (refund) => `${order.refunds.indexOf(refund) + 1}. ${money(refund.amount, order.currency)}`,
    For: (refund) =>
      html`${refund.lines?.length ? items(refund) : "No item named"}<div class="quiet small"><bdi>${refund.reason}</bdi></div>`,
    State: (refund) => standing(order, refund),
  });
  return order.refunds.length > 0 ? section("Refunds", rows) : "";
}

/** A dialog may have been open for a long time. A refund under its own key is no news, since the cluster makes that only once. */
async function requireNoNewRefund(order, key) {
  const ids = (await api(pathOf(order))).refunds.map((refund) => refund.id);
  const isNew = (id) => !order.refunds.some((seen) => seen.id === id);
  if (ids.some(isNew) && !ids.includes(refundId(order, key))) {
    throw new Failure(
      409,
      "The order has had another refund meanwhile, so this press sent nothing. Go back to see it.",
    );
  }
}

/** With a refund that has `failed`, the dialog begins with its units and with what it owes. */
export function proposeRefund(order, failed = null) {
  const key = refundKey(order);
  const left = order.lines.map(({ quantity }, line) => quantity - unitsRefunded(order, line));
  const units = left.map((most, line) =>
    Math.min(most, failed?.lines?.find((each) => each.line === line)?.quantity ?? 0),
  );
  const firstTyped = failed ? money(owedOf(order, failed), order.currency) : "";
  let typed = firstTyped;
  let mayBeOwn = false;
  // Only the clerk knows whether a refund pays a debt, and a wrong default would hide that debt or have it paid twice.
  const mustSayWhy = !failed && owedSum(order) > 0;
  let retryOf = failed && [failed.id];
  // Without an amount the API refunds all that is left by then, which may be more than the dialog shows.
  const amount = () =>
    typed === "" && !failed && !units.some(Boolean) ? refundable(order) : parseMoney(typed, order.currency);

  const act = async () => {
    const lines = units.map((quantity, line) => ({ line, quantity })).filter(({ quantity }) => quantity > 0);
    const body = { amount: amount(), ...(lines.length > 0 && { lines }), ...(retryOf && { retry_of: retryOf }) };
    if (mustSayWhy && !retryOf) {
      throw new Failure(400, "Say whether this refund pays what is owed, or is for something else.");
    }
    if (!body.amount) {
      throw new Failure(400, `Give an amount of ${order.currency} above zero, such as ${money(1250, order.currency)}.`);
    }
    await requireNoNewRefund(order, key);
    let remark;
    const onRepeat = () => {
      remark = !mayBeOwn && notice("warn", "A refund of this amount had already been accepted.", SEE_THE_ORDER);
    };
    const accepted = await api(`${pathOf(order)}/refunds`, { method: "POST", key, body, onRepeat }).catch((failure) => {
      mayBeOwn ||= isInDoubt(failure);
      if (failure.code === "not_owed") {
        throw new Failure(409, `Less than ${money(body.amount, order.currency)} is owed, so nothing was refunded.`);
      }
      if (failure.code === "unsafe" && retryOf?.length > 0) {
        throw new Failure(409, AFTER_THE_UPGRADE);
      }
      throw failure.code === "key_reused"
        ? new Failure(
            422,
            `A refund of another amount or of other items was accepted in place of ${money(body.amount, order.currency)}. ${SEE_THE_ORDER}`,
          )
        : failure;
    });
    return remark || outcomeOf(order, accepted);
  };

  const unitField = ({ sku, unit_price }, line) => {
    const onInput = (event) => {
      units[line] = Number(event.target.value);
    };
    return field(
      html`Units of <bdi>${sku}</bdi> to refund (up to ${left[line]}, at ${money(unit_price, order.currency)})`,
      html`<input type="number" min="0" max=${left[line]} value=${units[line]} @input=${onInput}>`,
    );
  };
  const onInput = (event) => {
    typed = event.target.value;
  };
  const onChange = (event) => {
    const owed = order.owed_refunds.slice(0, MOST_RETRIED).map(({ id }) => id);
    retryOf = { owed, other: [] }[event.target.value];
  };
  const purpose = html`<select @change=${onChange}>
    <option value="">Choose…</option>
    <option value="owed">What is owed for failed refunds</option>
    <option value="other">Something else</option>
  </select>`;
  const all = failed
    ? ""
    : `. If you name no units, leave it empty for all ${money(refundable(order), order.currency)}`;
  return confirm("refund", "Refund this order?", () => ({
    content: html`${owedNotice(order)}${receipt(order)}
      ${mustSayWhy ? field("This refund pays", purpose) : ""}
      ${order.lines.map((each, line) => (left[line] > 0 ? unitField(each, line) : ""))}
      ${field(`Amount in ${order.currency}${all}`, html`<input inputmode="decimal" autocomplete="off" value=${firstTyped} @input=${onInput}>`)}`,
    button: "Refund order",
    sum: () => amount() && money(amount(), order.currency),
    subject: order.id,
    act,
  }));
}
