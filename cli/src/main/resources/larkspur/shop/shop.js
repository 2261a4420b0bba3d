// The demo shop: a basket, the switches, and the shopper's page from a node beside them.
import "./deliberate.js";
import { Checkout } from "./checkout.js";
import { money } from "./format.js";
import { pause, request } from "./http.js";
import { html, render } from "./lit-html.js";
import { OrderFrame } from "./order-frame.js";

const FAULTS = { none: "Working", slow: "Slow", refuse: "Down", lose_reply: "Loses replies" };
const SWITCHES = [
  { name: "payment", title: "Payment", positions: FAULTS },
  { name: "warehouse", title: "Warehouse", positions: FAULTS },
  { name: "teapots", title: "Teapots", positions: { plenty: "In stock", sold_out: "Sold out" } },
];
const MOST = 9;
const POLL_EVERY_MS = 3000;
/** The page stays still for longer than a double tap takes, or the second tap would land on something else. */
const SCROLL_AFTER_MS = 700;
const INVALID = 400;
const NO_RECEIPT = { tone: "plain", text: "" };
const ORPHANED = {
  tone: "warn",
  text: "Your last order may have been placed, but we can't look it up: this browser has lost the shop's cookie. A new order will be charged too.",
};
/** By the checkout's state. */
const RECEIPTS = {
  open: NO_RECEIPT,
  sent: {
    tone: "warn",
    text: "We can't tell yet whether your order was placed. Press the button again: it won't be placed twice.",
  },
  placed: { tone: "good", text: "Order placed." },
};

const WISHES = { cancel: "cancellation", refund: "request for a refund", payment_token: "new card" };

let products = [];
let checkout = null;
const frame = new OrderFrame(draw);
let switches = {};
/** Counts flips, so that a reading which began before one is not shown after it. */
let flips = 0;
let placing = false;
let scrolling = null;
/** What the shop answered to this tab's last press, for as long as the checkout stays as that left it. */
let answer = null;
let reachable = true;
let hasCookie = false;
let trouble = "";

async function renewPass(always) {
  // Tabs that asked together without a cookie would each be given a guest of their own.
  const pass = await navigator.locks.request("larkspur.pass", () => request("/api/pass"));
  checkout.belongTo(pass.guest);
  frame.renew(pass, always);
  [reachable, hasCookie] = [pass.node !== null, true];
}

/** An order that another tab has placed must show here as soon as its receipt does. */
function followOtherTab() {
  draw();
  if (checkout.now.state === "placed") {
    attempt(() => renewPass(true));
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
  if (checkout.now.state === "open") {
    checkout.change(fields);
  }
  draw();
}

/** The focus goes to something that a held key can't press. */
function startNewOrder() {
  checkout.startNew();
  draw();
  document.querySelector("#basket").focus();
}

function showOrdersSoon() {
  scrolling = setTimeout(() => {
    scrolling = null;
    frame.element.parentElement.scrollIntoView({ block: "nearest" });
  }, SCROLL_AFTER_MS);
}

// A page that moved under a finger would give its tap to something else. Only the rest of a double tap leaves the scroll to come.
addEventListener("pointerdown", ({ target }) => {
  const wasDue = scrolling !== null;
  clearTimeout(scrolling);
  scrolling = null;
  if (wasDue && target.id === "place") {
    showOrdersSoon();
  }
});

async function buy(event) {
  event.preventDefault();
  const { key, state, quantities, name, card, address, grace } = checkout.now;
  const items = Object.entries(quantities)
    .filter(([, quantity]) => quantity > 0)
    .map(([sku, quantity]) => ({ sku, quantity }));
  if (placing || state === "placed" || items.length === 0) {
    return;
  }
  const basket = { key, items, name, card, undeliverable: address === "nowhere", grace: grace === "minute" };
  [placing, answer] = [true, null];
  checkout.send();
  document.querySelector("#place").focus();
  draw();
  try {
    await request("/api/orders", { method: "POST", body: basket });
    checkout.settle(key, { state: "placed", quantities, name, card, address, grace });
    showOrdersSoon();
  } catch (failure) {
    // A refusal fences off only the tries that the shop has passed on. One that has yet to reach it would look like a new press.
    const inDoubt =
      failure.status === 0 || (["refused", "undecided"].includes(failure.code) && checkout.hearAnswer(key));
    if (failure.code === "key_reused" || failure.code === "key_expired") {
      // What was ordered is not known here, so no basket is shown for it.
      checkout.settle(key, { state: "placed", quantities: {} });
    } else if ((failure.code === "refused" && !inDoubt) || failure.status === INVALID) {
      checkout.settle(key, { state: "open" });
    }
    answer = inDoubt ? null : { key, state: checkout.now.state, tone: "bad", text: failure.message };
  }
  placing = false;
  draw();
  await attempt(() => renewPass(true));
}

function receipt({ key, state, orphaned }) {
  if (placing) {
    return NO_RECEIPT;
  }
  if (orphaned) {
    return ORPHANED;
  }
  return answer?.key === key && answer.state === state ? answer : RECEIPTS[state];
}

function flip(name, position) {
  const before = switches[name];
  flips++;
  switches[name] = position;
  draw();
  return attempt(async () => {
    try {
      await request("/api/switches", { method: "PUT", body: { name, position } });
    } catch (failure) {
      switches[name] = before;
      throw failure;
    } finally {
      flips++;
    }
  });
}

function product({ sku, name, price }) {
  const quantity = checkout.now.quantities[sku] ?? 0;
  const step = (by, sign, words) => {
    const next = quantity + by;
    const allowed = next >= 0 && next <= MOST;
    const set = () => change({ quantities: { ...checkout.now.quantities, [sku]: next } });
    return html`<button type="button" class="harmless" aria-label="${words} ${name}" aria-disabled=${!allowed} @click=${() => allowed && set()}>${sign}</button>`;
  };
  return html`<li>
    <svg viewBox="0 0 120 80" aria-hidden="true"><use href="/assets/goods.svg#${sku}"></use></svg>
    <div><strong>${name}</strong><div class="quiet small">${money(price, "USD")}</div></div>
    <div class="stepper">${step(-1, "−", "One less:")}<output aria-label=${name}>${quantity}</output>${step(1, "+", "One more:")}</div>
  </li>`;
}

function checkoutForm() {
  const form = checkout.now;
  const total = products.reduce((sum, { sku, price }) => sum + price * (form.quantities[sku] ?? 0), 0);
  const placed = form.state === "placed";
  const { tone, text } = receipt(form);
  const option = (field, value, words) =>
    html`<option value=${value} .selected=${form[field] === value}>${words}</option>`;
  return html`<form class="card stack" @submit=${buy} @input=${({ target }) => change({ [target.name]: target.value })}>
    <h2 id="basket" tabindex="-1"><span class="ordinal">1</span> Place an order</h2>
    <fieldset class="stack" ?disabled=${form.state !== "open"}>
    <ul class="goods">${products.map(product)}</ul>
    <div class="fields">
      <label class="field"><span>Name</span><input name="name" .value=${form.name} required maxlength="100" autocomplete="off"></label>
      <label class="field"><span>Card</span>
        <select name="card">${option("card", "good", "One that works")}${option("card", "declined", "One that is declined")}${option("card", "challenged", "With 3-D Secure")}</select></label>
      <label class="field"><span>Address</span>
        <select name="address">${option("address", "home", "1 High Street")}${option("address", "nowhere", "Out of reach")}</select></label>
        <label class="field"><span>Send it</span>
          <select name="grace">${option("grace", "none", "At once")}${option("grace", "minute", "In a minute")}</select></label>
    </div>
    </fieldset>
    <div class="row">
      <button id="place" class="filled busy" aria-disabled=${placing || placed || total === 0}>Place order${total > 0 ? ` · ${money(total, "USD")}` : ""}</button>
      ${placed ? html`<button type="button" @click=${startNewOrder}>Start a new order</button>` : ""}
      <span class="toned ${tone}" role="status">${text}</span>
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

/** It is the shop's own, since the frame shows no order while its node can't answer. It lies over the page, so that no button moves. */
function lateWishes() {
  const names = new Set(frame.wishes.late.map(({ asked }) => WISHES[asked.ask] ?? "answer"));
  return html`<div class="late" role="status">${[...names].map(
    (name) => html`<p class="notice warn"><strong>Your ${name} has not gone through yet.</strong>
      We keep trying for as long as this page is open.</p>`,
  )}</div>`;
}

function draw() {
  render(
    html`<header class="bar row spread">
        <h1 class="brand"><img src="/assets/icon.svg" alt="" width="26" height="26">Larkspur Market <span class="badge plain">Demo</span></h1>
        ${frame.node && html`<a href="${frame.node}/console" target="_blank">Operator's console</a>`}
      </header>
      <main class="shop">
        <div class="stack">
          ${trouble && html`<p class="notice bad" role="alert">${trouble}</p>`}
          ${checkout && hasCookie ? checkoutForm() : ""}
          <section class="card stack">
            <div>
              <h2><span class="ordinal">2</span> Break something, and order again</h2>
              <p class="quiet small">Orders wait while a provider is down. If it is back in time they go on, and none is charged twice.</p>
            </div>
            <div>${SWITCHES.map(control)}</div>
          </section>
        </div>
        <section class="card watch ${frame.showing ? "" : "blank"}">
          <h2><span class="ordinal">3</span> Watch what the shopper sees</h2>
          ${frame.showing ? "" : html`<p class="empty" role="status">${reachable ? "Looking for your orders…" : "We can't reach your orders just now. They will appear here as soon as we can."}</p>`}
          ${frame.element}
        </section>
        ${lateWishes()}
      </main>`,
    document.body,
  );
}

draw();
for (;;) {
  await attempt(async () => {
    if (!checkout) {
      products = await request("/api/products");
      checkout = new Checkout({ [products[0].sku]: 1 }, followOtherTab);
    }
    await renewPass(false);
    draw();
    const before = flips;
    const read = await request("/api/switches");
    switches = before === flips ? read : switches;
  });
  await pause(POLL_EVERY_MS);
}
