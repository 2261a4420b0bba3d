// The demo shop: a basket, the switches, and the shopper's page from a node beside them.
import { money } from "./format.js";
import { newKey, pause, request } from "./http.js";
import { html, render } from "./lit-html.js";

const FAULTS = { none: "Working", slow: "Slow", refuse: "Down", lose_reply: "Loses replies" };
const SWITCHES = [
  { name: "payment", title: "Payment", positions: FAULTS },
  { name: "warehouse", title: "Warehouse", positions: FAULTS },
  { name: "teapots", title: "Teapots", positions: { plenty: "In stock", sold_out: "Sold out" } },
];
const MOST = 9;
const RENEW_MS = 60_000;

const products = await request("/api/products");
const quantities = new Map(products.map((product, index) => [product.sku, index === 0 ? 1 : 0]));
const frame = Object.assign(document.createElement("iframe"), { title: "Your orders" });
let switches = {};
/** Counts flips, so that a reading which began before one is not shown after it. */
let flips = 0;
let pass = null;
/** The purchase that has no decision yet. The same basket is sent again under the same key. */
let undecided = null;
let placing = false;
let receipt = { tone: "plain", text: "" };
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

async function buy(event) {
  event.preventDefault();
  const items = [...quantities].filter(([, quantity]) => quantity > 0).map(([sku, quantity]) => ({ sku, quantity }));
  if (placing || items.length === 0) {
    return;
  }
  const { name, card, address } = event.target.elements;
  const basket = {
    items,
    name: name.value,
    declinedCard: card.value === "declined",
    undeliverable: address.value === "nowhere",
  };
  if (JSON.stringify(basket) !== undecided?.basket) {
    undecided = { basket: JSON.stringify(basket), key: newKey() };
  }
  [placing, receipt] = [true, { tone: "plain", text: "" }];
  draw();
  try {
    await request("/api/orders", { method: "POST", body: { ...basket, key: undecided.key } });
    [undecided, receipt] = [null, { tone: "good", text: "Order placed." }];
    frame.parentElement.scrollIntoView({ block: "nearest" });
  } catch (failure) {
    receipt = { tone: "bad", text: failure.message };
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
    const next = quantities.get(sku) + by;
    const allowed = next >= 0 && next <= MOST;
    const change = () => {
      quantities.set(sku, next);
      draw();
    };
    return html`<button type="button" aria-label="${words} ${name}" aria-disabled=${!allowed} @click=${() => allowed && change()}>${sign}</button>`;
  };
  return html`<li>
    <svg viewBox="0 0 120 80" aria-hidden="true"><use href="/assets/goods.svg#${sku}"></use></svg>
    <div><strong>${name}</strong><div class="quiet small">${money(price, "USD")}</div></div>
    <div class="stepper">${step(-1, "−", "One less:")}<output aria-label=${name}>${quantities.get(sku)}</output>${step(1, "+", "One more:")}</div>
  </li>`;
}

function checkout() {
  const total = products.reduce((sum, { sku, price }) => sum + price * quantities.get(sku), 0);
  return html`<form class="card stack" @submit=${buy}>
    <h2><span class="ordinal">1</span> Place an order</h2>
    <ul class="goods">${products.map(product)}</ul>
    <div class="fields">
      <label class="field"><span>Name</span><input name="name" value="A. Shopper" required maxlength="100" autocomplete="off"></label>
      <label class="field"><span>Card</span>
        <select name="card"><option value="good">One that works</option><option value="declined">One that is declined</option></select></label>
      <label class="field"><span>Address</span>
        <select name="address"><option value="home">1 High Street</option><option value="nowhere">Out of reach</option></select></label>
    </div>
    <div class="row">
      <button class="filled busy" aria-disabled=${placing || total === 0}>Place order · ${money(total, "USD")}</button>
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
          ${checkout()}
          <section class="card stack">
            <div>
              <h2><span class="ordinal">2</span> Break something, and order again</h2>
              <p class="quiet small">Orders wait while a provider is down. When it is back, each is charged once.</p>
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
