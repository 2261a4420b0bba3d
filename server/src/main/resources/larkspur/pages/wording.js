// An order in a shopper's words. Each sentence follows from one field, and promises no more than that field does.
import { label, moment, money } from "./format.js";

export const STEPS = ["payment", "stock", "shipping", "done"];

/** A wait ends within moments of its time, unless a provider is down. */
const OVERDUE_AFTER_MS = 5000;

const WORKING = {
  payment: "We're checking your card.",
  stock: "We're setting your items aside.",
  shipping: "We're booking your delivery.",
};

const REASONS = {
  payment_unavailable: "Our payment provider isn't answering.",
  warehouse_unavailable: "Our warehouse isn't answering.",
  processing_error: "Something went wrong on our side.",
  delayed: "This is taking longer than usual.",
  hold_expired: "Your order took longer than a hold on your card lasts.",
  restored: "Our systems were interrupted.",
  payment_declined: "Your card was declined.",
  out_of_stock: "Sorry, something in your order is sold out.",
  undeliverable: "Sorry, we can't deliver to this address.",
  duplicate: "You had already placed this order, so we cancelled the repeat.",
  wait_timed_out: "Sorry, your order waited too long, so we cancelled it.",
};

// Any other code stays unexplained, since some tell of suspected fraud.
const DECLINES = new Map([
  ["authentication_required", "Your bank wants you to confirm this payment. Please order again."],
  ["authentication_failed", "Your payment was not confirmed with your bank."],
  ["insufficient_funds", "Your card was declined for lack of funds."],
  ["expired_card", "Your card was declined because it has expired."],
]);

const OUTCOMES = {
  authorized: "Card approved",
  declined: "Card declined",
  reserved: "Items set aside",
  out_of_stock: "Sold out",
  booked: "Delivery booked",
  undeliverable: "Address can't be reached",
  captured: "Card charged",
  restored: "Checked after an interruption",
  capture_failed: "Card could not be charged",
  dismissed: "Given up by an operator",
  hold_released: "Hold on the card released",
  stuck: "Paused",
  replayed: "Started again",
  cancelled: "Cancelled",
};

export function isFinal(order) {
  return ["confirmed", "rejected", "cancelled"].includes(order.status);
}

function isFree(order) {
  return order.total === 0 && order.hold === "none" && order.charge === "uncharged";
}

/** A final order still changes until its money is charged or let go. An operator can replay a charge that failed. */
export function mayChange(order) {
  const toBePaid = order.status === "confirmed" && !isFree(order);
  const unsettled = toBePaid ? order.charge !== "charged" : !isFinal(order) || order.hold !== "none";
  return unsettled || refundSum(order, "pending") > 0 || Boolean(order.pending_changes);
}

/** Whether such a change has been asked for, and will take effect once a provider has a note of it. */
export function awaits({ pending_changes = [] }, kind) {
  return pending_changes.some((change) => change.kind === kind);
}

export function refundSum({ refunds = [] }, status) {
  return refunds.filter((refund) => refund.status === status).reduce((sum, refund) => sum + refund.amount, 0);
}

/** What the failed refunds still owe, now that later ones have been made. */
export function owedSum({ owed_refunds = [] }) {
  return owed_refunds.reduce((sum, refund) => sum + refund.amount, 0);
}

/** Those of a pending refund count, as they do in the cluster. */
export function unitsRefunded({ refunds = [] }, line) {
  return refunds
    .flatMap((refund) => (refund.status === "failed" ? [] : (refund.lines ?? [])))
    .reduce((sum, units) => sum + (units.line === line ? units.quantity : 0), 0);
}

/** The price of what is in stock, or null if the order has adjustments, which only its shop can work out anew. */
export function priceOfRest({ lines, short = [], adjustments = [] }) {
  const unitsOf = (line) => short.find((each) => each.line === line)?.available ?? lines[line].quantity;
  return adjustments.length > 0 ? null : lines.reduce((sum, each, line) => sum + unitsOf(line) * each.unit_price, 0);
}

export function isShortage(wait) {
  return wait?.name === "shortage";
}

/** Any open wait that holds the order up. Its name is the shop's own, so a shopper isn't told it. */
export function openWait({ status, waits = [] }) {
  const open = ["pending", "replaying"].includes(status) ? waits.filter((wait) => wait.state === "open") : [];
  return open.find(isShortage) ?? open[0];
}

/** Whether the wait has been passed, and that takes effect once a provider has a note of it. */
export function isPassing(order, wait = openWait(order)) {
  return (order.pending_changes ?? []).some((change) => change.kind === "pass" && change.wait === wait?.name);
}

/** Changes whenever the order has something else to ask of its shopper. */
export function stageOf(order) {
  const { name, needs, tries_left } = openWait(order) ?? {};
  return [name, needs, tries_left].join();
}

/** What the shop has said of a shopper's wish is out of date once the order shows the outcome. A cancellation can come too late. */
export function stillMatters({ ask, stage }, order) {
  if (order.refunds.length > 0 || ["cancelled", "rejected"].includes(order.status) || awaits(order, "cancellation")) {
    return false;
  }
  return ask === "cancel" || ask === "refund" || (stage === stageOf(order) && !isPassing(order));
}

function standingIn({ needs, decline_code, tries_left }) {
  switch (needs) {
    case "action":
      return {
        tone: "warn",
        badge: "Not paid yet",
        headline: "Your payment is waiting to be confirmed with your bank.",
      };
    case "payment_token": {
      const cause = decline_code === "authentication_required" ? undefined : DECLINES.get(decline_code);
      return {
        tone: "warn",
        badge: "Needs a card",
        headline: `${cause ?? REASONS.payment_declined} You can try ${tries_left === 1 ? "only one more" : "another"}.`,
      };
    }
    default:
      return { tone: "plain", badge: "Waiting", headline: "We have your order, and it is waiting for its next step." };
  }
}

function aboutShortage(order) {
  const { short, lines, currency } = order;
  const price = priceOfRest(order);
  const lacking = short.map(
    ({ line, available }) => `${lines[line].sku} ${available ? `has only ${available} left` : "is sold out"}`,
  );
  return `Sorry, ${lacking.join(", and ")}. We have set the rest aside for you${price === null ? "" : `, which comes to ${money(price, currency)}`}.`;
}

function reasonOf(order) {
  const unconfirmed = order.waits?.some((wait) => wait.needs === "action" && wait.by === "timeout");
  return unconfirmed
    ? "Your payment was not confirmed in time."
    : (DECLINES.get(order.decline_code) ?? REASONS[order.reason]);
}

/** The tone, a word or two for the badge, and what is going on. */
export function standing(order) {
  if (awaits(order, "cancellation")) {
    return { tone: "plain", badge: "Being cancelled", headline: "We're cancelling your order." };
  }
  if (isPassing(order)) {
    return { tone: "busy", badge: "Being updated", headline: "We're updating your order." };
  }
  const wait = openWait(order);
  if (isShortage(wait)) {
    return { tone: "warn", badge: "Partly sold out", headline: aboutShortage(order) };
  }
  if (wait) {
    return standingIn(wait);
  }
  const reason = reasonOf(order);
  switch (order.status) {
    case "confirmed":
      return {
        tone: order.charge === "failed" ? "warn" : "good",
        badge: order.charge === "failed" ? "Confirmed, not paid" : "Confirmed",
        headline: "Your order is confirmed.",
      };
    case "rejected":
      return { tone: "bad", badge: "Not completed", headline: reason ?? "We couldn't complete your order." };
    case "cancelled":
      return {
        tone: "plain",
        badge: "Cancelled",
        headline:
          order.reason === "restored"
            ? "Sorry, our systems were interrupted, so we cancelled your order."
            : (reason ?? "Your order is cancelled."),
      };
    case "stuck":
      return { tone: "warn", badge: "Paused", headline: "We've paused your order." };
    default:
      return reason
        ? { tone: "warn", badge: "Delayed", headline: reason }
        : { tone: "busy", badge: "In progress", headline: WORKING[order.step] ?? "We're working on your order." };
  }
}

/** What happens next; empty if the headline says it all. */
export function outlook(order, nowMs) {
  if (awaits(order, "cancellation") || isPassing(order)) {
    return "";
  }
  if (order.status === "stuck") {
    const cause = REASONS[order.reason]?.replace("isn't", "wasn't") ?? "";
    const restart =
      order.reason === "hold_expired" ? "restart it with a new hold, or cancel it" : "restart or cancel it";
    return `${cause} Our staff can ${restart}, so there's no need to order again.`.trim();
  }
  const wait = openWait(order);
  if (wait) {
    if (Date.parse(wait.until) < nowMs) {
      return nowMs - Date.parse(wait.until) > OVERDUE_AFTER_MS
        ? `Its time was up at ${moment(wait.until)}, but one of our providers is holding it up.`
        : "";
    }
    if (wait.needs || isShortage(wait)) {
      return `We'll wait until ${moment(wait.until)}.`;
    }
    const isLast = order.waits.every((each) => each === wait || each.state === "passed");
    return isLast && wait.then === "pass" ? `It goes on by ${moment(wait.until)}.` : "";
  }
  if (isFinal(order) || !order.reason) {
    return "";
  }
  if (!order.next_attempt_at) {
    return `Attempt ${order.attempt}, waiting for its turn.`;
  }
  const seconds = Math.ceil((Date.parse(order.next_attempt_at) - nowMs) / 1000);
  return `Attempt ${order.attempt}, next ${seconds > 0 ? `in ${seconds}\u00a0s` : "any moment"}.`;
}

export function aboutMoney(order) {
  if (isFree(order)) {
    return "There is nothing to pay.";
  }
  const total = money(order.total, order.currency);
  switch (order.charge) {
    case "charged":
      return `You were charged ${total}.${aboutRefunds(order)}`;
    case "charging":
      return `We're charging ${total} to your card.`;
    case "failed":
      return "We couldn't charge your card.";
    case "uncharged":
      return order.status === "confirmed"
        ? `We're about to charge ${total} to your card.`
        : `You have not been charged.${aboutHold(order, total)}`;
    default:
      return "We're checking with our payment provider whether your card was charged.";
  }
}

/** For an order that may have changed since it was read. It says nothing of the present, except what can't change. */
export function aboutMoneyThen(order, readAtMs) {
  return order.charge === "charged" || isFree(order)
    ? aboutMoney(order)
    : `This was the latest at ${moment(readAtMs)}. We can't tell just now whether your card has been charged.`;
}

function aboutRefunds(order) {
  const told = (status, words) => {
    const sum = refundSum(order, status);
    return sum > 0 ? ` ${money(sum, order.currency)} ${words}.` : "";
  };
  const failed = owedSum(order) > 0 ? " A refund could not be made. Please ask the shop." : "";
  return told("refunded", "has been refunded") + told("pending", "is being refunded") + failed;
}

function aboutHold(order, total) {
  if (order.hold === "none") {
    return "";
  }
  // An amended order's hold is for its first total, unless it has been renewed since.
  const amount = "original_total" in order ? `up to ${money(order.original_total, order.currency)}` : total;
  // The provider may have refused the release, so these promise none.
  if (isFinal(order)) {
    return order.hold === "held"
      ? ` The hold of ${amount} on your card has not been released yet.`
      : " Your card may still show a temporary hold.";
  }
  return order.hold === "held"
    ? ` ${amount.replace("up", "Up")} is on hold on your card.`
    : " Your card may show a temporary hold.";
}

export function outcome(entry) {
  return OUTCOMES[entry.outcome] ?? label(entry.outcome);
}

/** How many steps lie behind it. An order that was turned down is `done`, so its history says where it stopped. */
export function stepsDone(order) {
  if (order.status === "confirmed") {
    return STEPS.length;
  }
  const stoppedAt = { payment_declined: 0, out_of_stock: 1, undeliverable: 2 }[order.reason];
  const outcomes = new Set(order.history.map((entry) => entry.outcome));
  if (isFree(order)) {
    outcomes.add("authorized");
  }
  const passed = ["authorized", "reserved", "booked"].filter((word) => outcomes.has(word)).length;
  return isFinal(order) ? (stoppedAt ?? passed) : STEPS.indexOf(order.step);
}
