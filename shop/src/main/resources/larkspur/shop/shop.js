// The demo shop: a basket, the switches, and the shopper's page from a node beside them.
import { money } from "./format.js";
import { newKey, pause, request, tabSecret } from "./http.js";
import { html, render } from "./lit-html.js";

const FAULTS = { none: "Working", slow: "Slow", refuse: "Down", lose_reply: "Loses replies" };
const SWITCHES = [
  { name: "payment", title: "Payment", positions: FAULTS },
  { name: "warehouse", title: "Warehouse", positions: FAULTS },
  { name: "teapots", title: "Teapots", positions: { plenty: "In stock", sold_out: "Sold out" } },
];
const MOST = 9;
const RENEW_MS = 60_000;
const PLACED_WITH_OTHER_CONTENT = 409;
const NO_RECEIPT = { tone: "plain", text: "" };
/** By the checkout's state. */
const RECEIPTS = {
  open: NO_RECEIPT,
  sent: {
    tone: "warn",
    text: "We can't tell yet whether your order was placed. Press the button again: it won't be placed twice.",
  },
  placed: { tone: "good", text: "Order placed." },
};

const products = await request("/api/products");
const savedCheckout = tabSecret("larkspur.checkout");
/** One purchase: its form, its idempotency key, and whether it is open, sent or placed. It outlives a reload of the tab. */
let checkout = JSON.parse(savedCheckout.get() || "null") ?? {
  key: newKey(),
  state: "open",
  quantities: Object.fromEntries(products.map((product, index) => [product.sku, index === 0 ? 1 : 0])),
  name: "A. Shopper",
  card: "good",
  address: "home",
};
const frame = Object.assign(document.createElement("iframe"), { title: "Your orders" });
let switches = {};
/** Counts flips, so that a reading which began before one is not shown after it. */
let flips = 0;
let pass = null;
let placing = false;
let receipt = RECEIPTS[checkout.state];
let trouble = "";

/** A new fragment hands the page its token without a reload, and makes it look for new orders. */
async function renewPass(always) {
  const next = await request("/api/pass");
  if (always || next.node !== pass?.node || Date.now() - pass.at > RENEW_MS) {
    pass = { ...next, at: Date.now() };
    draw();
    frame.contentWindow.location.replace(`${pass.node}/orders#token=${pass.token}`);
  }
}

async function attempt(work) {
  trouble = await work().then(
    () => "",
    (failure) => failure.message,
  );
  draw();
}

function change(fields) {
  checkout = { ...checkout, ...fields };
  savedCheckout.set(JSON.stringify(checkout));
  draw();
}

/** The only place where a key is made, so no press of the order button, however timed, can place a second order. */
function startNewOrder() {
  receipt = NO_RECEIPT;
  change({ key: newKey(), state: "open" });
  document.querySelector("#place").focus();
}

async function buy(event) {
  event.preventDefault();
  const { key, state, quantities, name, card, address } = checkout;
  const items = Object.entries(quantities)
    .filter(([, quantity]) => quantity > 0)
    .map(([sku, quantity]) => ({ sku, quantity }));
  if (placing || state === "placed" || items.length === 0) {
    return;
  }
  const basket = { key, items, name, declinedCard: card === "declined", undeliverable: address === "nowhere" };
  [placing, receipt] = [true, NO_RECEIPT];
  // Saved before the request leaves, since the page may be reloaded before the answer comes.
  change({ state: "sent" });
  try {
    await request("/api/orders", { method: "POST", body: basket });
    receipt = RECEIPTS.placed;
    change({ state: "placed" });
    frame.parentElement.scrollIntoView({ block: "nearest" });
  } catch (failure) {
    receipt = failure.status === 0 ? RECEIPTS.sent : { tone: "bad", text: failure.message };
    if (failure.status === PLACED_WITH_OTHER_CONTENT) {
      change({ state: "placed" });
    }
  }
  placing = false;
  await attempt(() => renewPass(true));
}

function flip(name, position) {
  flips++;
  switches[name] = position;
  draw();
  return attempt(() => request("/api/switches", { method: "PUT", body: { name, position } }).finally(() => flips++));
}

function product({ sku, name, price }) {
  const step = (by, sign, words) => {
    const next = checkout.quantities[sku] + by;
    const allowed = next >= 0 && next <= MOST;
    const set = () => change({ quantities: { ...checkout.quantities, [sku]: next } });
    return html`<button type="button" aria-label="${words} ${name}" aria-disabled=${!allowed} @click=${() => allowed && set()}>${sign}</button>`;
  };
  return html`<li>
    <svg viewBox="0 0 120 80" aria-hidden="true"><use href="/assets/goods.svg#${sku}"></use></svg>
    <div><strong>${name}</strong><div class="quiet small">${money(price, "USD")}</div></div>
    <div class="stepper">${step(-1, "−", "One less:")}<output aria-label=${name}>${checkout.quantities[sku]}</output>${step(1, "+", "One more:")}</div>
  </li>`;
}

function checkoutForm() {
  const total = products.reduce((sum, { sku, price }) => sum + price * checkout.quantities[sku], 0);
  const placed = checkout.state === "placed";
  const option = (field, value, words) =>
    html`<option value=${value} .selected=${checkout[field] === value}>${words}</option>`;
  return html`<form class="card stack" @submit=${buy} @input=${({ target }) => change({ [target.name]: target.value })}>
    <h2><span class="ordinal">1</span> Place an order</h2>
    <fieldset class="stack" ?disabled=${placing || placed}>
    <ul class="goods">${products.map(product)}</ul>
    <div class="fields">
      <label class="field"><span>Name</span><input name="name" .value=${checkout.name} required maxlength="100" autocomplete="off"></label>
      <label class="field"><span>Card</span>
        <select name="card">${option("card", "good", "One that works")}${option("card", "declined", "One that is declined")}</select></label>
      <label class="field"><span>Address</span>
        <select name="address">${option("address", "home", "1 High Street")}${option("address", "nowhere", "Out of reach")}</select></label>
    </div>
    </fieldset>
    <div class="row">
      <button id="place" class="filled busy" aria-disabled=${placing || placed || total === 0}>Place order · ${money(total, "USD")}</button>
      ${placed ? html`<button type="button" @click=${startNewOrder}>Start a new order</button>` : ""}
      <span class="toned ${receipt.tone}" role="status">${receipt.text}</span>
    </div>
  </form>`;
}

function control({ name, title, positions }) {
  const set = switches[name];
  const option = (
    [position, words],
    index,
  ) => html`<label class=${index === 0 ? "good" : position === "slow" ? "warn" : "bad"}>
    <input type="radio" name=${name} .checked=${set === position} @change=${() => flip(name, position)}>${words}</label>`;
  return html`<div class="switch" role="radiogroup" aria-labelledby=${name}>
    <strong id=${name}>${title}${set && !(set in positions) ? html` <span class="badge warn">${set}</span>` : ""}</strong>
    <div class="positions">${Object.entries(positions).map(option)}</div>
  </div>`;
}

function draw() {
  render(
    html`<header class="bar row spread">
        <h1 class="brand"><img src="/assets/icon.svg" alt="" width="26" height="26">Larkspur Market <span class="badge plain">Demo</span></h1>
        ${pass && html`<a href="${pass.node}/console" target="_blank">Operator's console</a>`}
      </header>
      <main class="shop">
        <div class="stack">
          ${trouble && html`<p class="notice bad" role="alert">${trouble}</p>`}
          ${checkoutForm()}
          <section class="card stack">
            <div>
              <h2><span class="ordinal">2</span> Break something, and order again</h2>
              <p class="quiet small">Orders wait while a provider is down. If it is back in time they go on, and none is charged twice.</p>
            </div>
            <div>${SWITCHES.map(control)}</div>
          </section>
        </div>
        <section class="card watch">
          <h2><span class="ordinal">3</span> Watch what the shopper sees</h2>
          ${frame}
        </section>
      </main>`,
    document.body,
  );
}

// Nothing is drawn before the first pass, whose cookie an order needs.
for (;;) {
  await attempt(async () => {
    await renewPass(false);
    const before = flips;
    const read = await request("/api/switches");
    switches = before === flips ? read : switches;
  });
  await pause(3000);
}
