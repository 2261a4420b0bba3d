// A customer's orders, and any one order's timeline.
import { label, moment, money } from "../format.js";
import { Failure, newKey, url } from "../http.js";
import { html } from "../lit-html.js";
import { message, receipt, steps } from "../order-card.js";
import { awaits, isFinal, standing } from "../wording.js";
import { confirm, VERBS } from "./confirm.js";
import { isRefusal, letterNotices, naming, readLetters, requireNoNewLetter } from "./order-letters.js";
import { owedNotice, proposeRefund, refundable, refundSection } from "./order-refunds.js";
import { badge, empty, notice, orderLink, section, table } from "./parts.js";
import { acted, api, changed, may } from "./session.js";
import { fullTimeline } from "./timeline.js";
import { waits } from "./waits.js";

/** The last answer, with the path that it is for. */
let found = {};
/** The customer who was erased in this view. */
let erased = null;

/** The address has the customer if known, then an order's id, or else nothing and a cursor. */
function pathOf([customer, id, cursor = ""]) {
  if (!customer) {
    return url`/v1/orders/${id}`;
  }
  return id ? url`/v1/customers/${customer}/orders/${id}` : url`/v1/customers/${customer}/orders?cursor=${cursor}`;
}

function search(event) {
  event.preventDefault();
  const { customer: customerField, order: orderField } = event.target.elements;
  const [customer, id] = [customerField.value.trim(), orderField.value.trim()];
  // The last customer stays in the form, and need not be that of an id which is pasted beside it.
  const isLeftOver = id && id !== orderField.defaultValue && customer === customerField.defaultValue;
  location.hash = url`#/orders/${isLeftOver ? "" : customer}/${id}`;
  acted();
}

function status(order) {
  const refunded = order.amount_refunded > 0 ? `, ${order.amount_refunded < order.total ? "partly " : ""}refunded` : "";
  const remark = awaits(order, "cancellation")
    ? ", being cancelled"
    : order.charge === "failed"
      ? ", not paid"
      : refunded;
  return badge(standing(order).tone, label(order.status) + remark);
}

function list(customer, page) {
  if (page.orders.length === 0 && !page.next_cursor) {
    if (/^ord_[0-9a-f]+$/.test(customer)) {
      return html`<div class="card">${empty("No customer with this id has orders.", html`It looks like an order's id. <a href=${url`#/orders//${customer}`}>Open that order</a>`)}</div>`;
    }
    return html`<div class="card">${empty(`${customer} has no orders.`, "Capital and small letters differ in a customer's id. This page can't search by an order number or a payment reference.")}</div>`;
  }
  const rows = table(page.orders, (order) => order.id, {
    Order: (order) => orderLink(customer, order.id),
    Status: status,
    Step: (order) => order.step,
    Total: (order) => money(order.total, order.currency),
    Placed: (order) => moment(order.accepted_at),
  });
  return section(
    `Orders of ${customer}, newest first`,
    html`${rows}${page.next_cursor && html`<p><a href=${url`#/orders/${customer}//${page.next_cursor}`}>Older orders</a></p>`}
    <div role="status">${erased === customer ? notice("good", "This customer was erased.", "The orders placed until then no longer show an address or metadata.") : ""}</div>
    ${may("operate") ? html`<p><button @click=${() => proposeErasure(customer)}>Erase customer…</button></p>` : ""}`,
  );
}

function proposeErasure(customer) {
  return confirm("erase", "Erase this customer?", () => ({
    content: html`<p><strong><bdi>${customer}</bdi></strong></p>`,
    button: "Erase for good",
    subject: customer,
    act: async () => {
      await api(url`/v1/customers/${customer}/erase`, { method: "POST" });
      erased = customer;
    },
  }));
}

/** After a recovery `replays` is null, since a lost history may have had more. */
const replaysOf = (order) => order.replays ?? order.recorded_replays;

function propose(verb, order) {
  if (verb === "refund") {
    return proposeRefund(order);
  }
  const { word } = VERBS[verb];
  const key = newKey();
  let letters = [];
  const act = async () => {
    if (verb !== "cancel") {
      await requireNoNewLetter(order, letters);
    }
    const options = { method: "POST", key, body: naming(letters) };
    const after = await api(`${pathOf([order.customer, order.id])}/${verb}`, options);
    // The API takes a replay of an order that has nothing parked, and does nothing.
    if (
      verb === "replay" &&
      (order.status === "stuck"
        ? replaysOf(after) === replaysOf(order)
        : after.version === order.version && letters.length === 0)
    ) {
      throw new Failure(409, `Nothing was replayed: the order is ${after.status}, and has nothing parked.`);
    }
  };
  const effect = verb === "replay" && order.status !== "stuck" ? VERBS.replay.effectOnRefused : VERBS[verb].effectOnOne;
  return confirm(verb, `${word} this order?`, async () => {
    letters = verb === "cancel" ? [] : await readLetters(order);
    const content = html`${receipt(order)}${letterNotices(letters)}`;
    return { content, effect, button: `${word} order`, subject: order.id, act };
  });
}

/** The shopper's page leaves this out, since it is the shop's own. */
function metadata(order) {
  const owners = [
    ["Order", order],
    ["Order, private", { metadata: order.private_metadata }],
    ...order.lines.map((line, index) => [`Line ${index + 1}`, line]),
    ...order.refunds.map((refund, index) => [`Refund ${index + 1}`, refund]),
  ];
  const entries = owners.flatMap(([name, owner]) =>
    Object.entries(owner.metadata ?? {}).map(([key, value]) => ({ name, key, value })),
  );
  const rows = table(entries, (entry) => `${entry.name}:${entry.key}`, {
    Of: (entry) => entry.name,
    Key: (entry) => html`<bdi>${entry.key}</bdi>`,
    Value: (entry) => html`<bdi>${entry.value}</bdi>`,
  });
  return entries.length > 0 ? section("Metadata", rows) : "";
}

function detail(order) {
  const facts = {
    Customer: html`<bdi>${order.customer}</bdi>`,
    Status: status(order),
    Step: order.step,
    Reason: order.reason && label(order.reason),
    Attempt: order.attempt ?? "Unknown",
    Replays: order.replays ?? `At least ${order.recorded_replays}`,
    Hold: order.hold === "held" && order.charge === "charged" ? "captured" : order.hold,
    Charge: order.charge,
    Refunded: order.amount_refunded > 0 ? money(order.amount_refunded, order.currency) : null,
    Reference: order.reference && html`<bdi>${order.reference}</bdi>`,
    Goods: order.awaits_dispatch && "Kept at the warehouse until their dispatch",
    "Payment reference": order.payment_reference,
    "Decline code": order.decline_code,
  };
  const dismissed = order.charge === "failed" && order.history.some((entry) => entry.outcome === "dismissed");
  const decided = awaits(order, "cancellation") || awaits(order, "dismissal");
  const refused = order.charge === "failed" && !dismissed && !decided;
  const allowed = {
    replay: (order.status === "stuck" && !decided) || refused || (found.letters.length > 0 && !decided),
    cancel: !isFinal(order) && !decided,
    dismiss:
      refused || ((order.status !== "confirmed" || order.awaits_dispatch) && found.letters.some(isRefusal) && !decided),
    refund: refundable(order) > 0,
  };
  const verbs = Object.keys(allowed).filter(
    (verb) => allowed[verb] && may(["refund", "cancel"].includes(verb) ? verb : "operate"),
  );
  const actions = verbs.map((verb) => html`<button @click=${() => propose(verb, order)}>${VERBS[verb].word}…</button>`);
  return html`<div class="halves">
    ${section(
      "State",
      html`<dl class="facts">${Object.entries(facts).map(([name, value]) => html`<dt>${name}</dt><dd>${value ?? "–"}</dd>`)}</dl>
      ${dismissed ? html`<p>An operator has dismissed this order's capture, so it stays unpaid.</p>` : ""}
      ${letterNotices(found.letters)}
      ${owedNotice(order)}
      ${awaits(order, "dismissal") ? html`<p>A dismissal takes effect once the provider has a note of it.</p>` : ""}
      ${actions.length > 0 ? html`<div class="row">${actions}</div>` : ""}`,
      `version ${order.version}`,
    )}
    ${refundSection(order)}
    ${waits(order)}
    ${section("Timeline", fullTimeline(order))}
    ${section("What the shopper sees", html`${steps(order)}${message(order, found.readAt)}`)}
    ${section("Contents", receipt(order), html`<a href=${url`#/orders/${order.customer}`}>This customer's orders</a>`)}
    ${metadata(order)}
  </div>`;
}

addEventListener("hashchange", () => {
  erased = null;
  // What was typed and never sent would stay above another customer's list.
  document.querySelector("form.search")?.reset();
});

export const orderSearch = {
  title: "Orders",

  async read(address) {
    if (address.slice(0, 2).some((part) => /^\.\.?$/.test(part))) {
      throw new Error("A browser can't ask for an id that is only dots.");
    }
    if (address[0] || address[1]) {
      const path = pathOf(address);
      // An answer that can't be confirmed any more is dropped, since it may say that a charged order is not.
      const answer = await api(path).catch((failure) => {
        found = found.path === path ? {} : found;
        throw failure;
      });
      if (found.path !== path || !(answer.version < found.answer.version)) {
        const reading = { path, answer, readAt: Date.now(), letters: found.path === path ? found.letters : [] };
        found = reading;
        if (answer.id && isFinal(answer)) {
          // An undo, or a call of unknown outcome, is parked without any change to its order.
          changed();
          reading.letters = await readLetters(answer);
        }
      }
    }
  },

  draw({ silence }, address) {
    const [customer = "", id = ""] = address;
    const answer = (customer || id) && !silence && found.path === pathOf(address) ? found.answer : null;
    return html`<form class="card search" role="search" @submit=${search}>
        <label class="field"><span>Customer</span>
          <input name="customer" value=${customer} autocomplete="off" autocapitalize="off" spellcheck="false"></label>
        <label class="field"><span>Order</span>
          <input name="order" value=${id} autocomplete="off" autocapitalize="off" spellcheck="false"></label>
        <button class="filled busy harmless">Find</button>
      </form>
      ${answer && (id ? detail(answer) : list(customer, answer))}`;
  },
};
