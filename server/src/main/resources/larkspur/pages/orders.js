// The shopper's page: a customer's orders, of which the newest open ones are followed live and the other open ones polled.
import "./deliberate.js";
import { repeat } from "./directives/repeat.js";
import { counted, moment, money } from "./format.js";
import { pause, request, tabSecret, url } from "./http.js";
import { html, render } from "./lit-html.js";
import { message, receipt, steps, timeline } from "./order-card.js";
import {
  awaits,
  isFinal,
  isPassing,
  isShortage,
  mayChange,
  openWait,
  priceOfRest,
  stageOf,
  standing,
  stillMatters,
} from "./wording.js";

const PAGE = 10;
/** A browser opens six connections to a server, and each waiting read holds one. The other open orders are polled. */
const MOST_FOLLOWED = 3;
/** All of a browser's windows share those six unless the protocol has streams, and a list then queues until some wait ends. */
const WAIT = ["h2", "h3"].includes(performance.getEntriesByType("navigation")[0]?.nextHopProtocol) ? "10s" : "2s";
/** No more than this are listed unasked, however many are open. */
const MOST_UNASKED = 100;
const LIST_EVERY_MS = 10_000;
/** While some open order is not followed, or the node doesn't answer. */
const POLL_EVERY_MS = 2000;
/** A round of reads is overdue by then, as when the node is frozen or the tab has been out of view. */
const STALE_AFTER_MS = 1.5 * LIST_EVERY_MS;

const totalOf = (order) => money(order.total, order.currency);

const OFFERS = {
  accept: {
    button: "Send me the rest",
    question: (order) =>
      `Pay ${money(priceOfRest(order), order.currency)} for the rest, instead of ${totalOf(order)} for all?`,
    yes: "Yes, send it",
    tone: "busy",
  },
  cancel: {
    button: "Cancel order",
    question: (order) => `Cancel this order of ${totalOf(order)}?`,
    yes: "Yes, cancel it",
    tone: "bad",
  },
  refund: {
    button: "Get a refund",
    question: (order) => `Refund all ${totalOf(order)} to your card?`,
    yes: "Yes, refund it",
    tone: "bad",
  },
};

const UNDER_WAY = {
  accept: "We have your answer, and are passing it on.",
  action: "We have your answer, and are checking with your bank.",
  cancel: "We're passing your cancellation on. Your order is not cancelled yet.",
  payment_token: "We have your new card, and are trying it.",
  refund: "We're passing your request for a refund on.",
};
const TOO_LATE = { trouble: "It is too late to cancel: the order was confirmed meanwhile." };

const token = tabSecret("larkspur.token");
/** All that is known of one customer. Another customer's token replaces it, so a late answer can't land on the wrong list. */
let account = null;

function customerOf(jwt) {
  try {
    const claims = atob(jwt.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"));
    return JSON.parse(new TextDecoder().decode(Uint8Array.from(claims, (byte) => byte.charCodeAt(0)))).sub ?? null;
  } catch {
    return null;
  }
}

/** The token comes in the fragment, which no server sees, and leaves the address bar at once. */
function takeToken() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  const given = fragment.get("token");
  if (given) {
    token.set(given.trim());
    history.replaceState(null, "", location.pathname);
  }
  const customer = customerOf(token.get());
  if (customer !== account?.customer) {
    account = customer && {
      customer,
      orders: new Map(),
      readAt: new Map(),
      followed: new Set(),
      loaded: false,
      lost: false,
      older: null,
      wanted: Number(fragment.get("orders")),
      offered: fragment.get("offer")?.split(",") ?? [],
      lastAsked: new Map(),
      wishes: new Map(),
      asking: null,
    };
  }
  if (account) {
    account.trouble = null;
    list(account);
  }
  tellShop();
  draw();
}

/** A page that frames this one can't see whether it has loaded, or how far its reader has got. */
function tellShop() {
  parent.postMessage({ listed: account?.loaded ? account.orders.size : null }, "*");
}

/** A customer's token only reads, so a change is asked of the shop that frames this page, if it offers that. */
function askingShop(order) {
  const wishes = [...account.wishes.values()].filter((wish) => wish.order === order.id && stillMatters(wish, order));
  const wait = openWait(order);
  const isUnderWay = (ask) => wishes.some((wish) => wish.ask === ask && wish.underWay);
  const ending = awaits(order, "cancellation") || (isUnderWay("cancel") && !isFinal(order));
  const offers = (name, ask = name) => account.offered.includes(name) && !ending && !isUnderWay(ask);
  const questioned = account.asking?.ask === "cancel" && account.asking.id === order.id;
  const tooLate = order.status === "confirmed" && (questioned || wishes.some((wish) => wish.ask === "cancel"));
  const told =
    tooLate && order.refunds.length === 0 ? [TOO_LATE, ...wishes.filter((wish) => wish.ask !== "cancel")] : wishes;
  return html`${wait?.needs && offers("pay", wait.needs) ? paying(order, wait.needs) : ""}
    ${isShortage(wait) && offers("accept") && !isPassing(order) && priceOfRest(order) !== null ? offer("accept", order) : ""}
    ${!isFinal(order) && offers("cancel") ? offer("cancel", order) : ""}
    ${order.charge === "charged" && order.refunds.length === 0 && offers("refund") ? offer("refund", order) : ""}
    ${told.map(aboutWish)}`;
}

function aboutWish({ ask, trouble, underWay }) {
  if (trouble) {
    return html`<p class="notice warn" role="alert">${trouble}</p>`;
  }
  return underWay ? html`<p class="notice busy" role="status">${UNDER_WAY[ask]}</p>` : "";
}

/** The shop shows its provider's challenge or card form. */
function paying(order, needs) {
  const words = needs === "action" ? "Confirm payment" : "Use another card";
  const pay = (event) => {
    // The button goes once the shopper has answered. A frame forgets its focus while the shop's form has it.
    const article = event.target.closest("article");
    addEventListener("focus", () => article.focus({ preventScroll: true }), { once: true });
    article.focus();
    askShop(needs, order);
  };
  return html`<div class="needed"><button class="filled busy" @click=${pay}>${words}</button></div>`;
}

/** The first button can slide under a click, so it only asks. It then stays, so that a second click there can't land on the answer. */
function offer(ask, order) {
  const open = account.asking?.ask === ask && account.asking.id === order.id;
  const show = (id) => {
    account.asking = { ask, id };
    draw();
    document.querySelector(".answers")?.scrollIntoView({ block: "nearest" });
  };
  const answer = (event, yes) => {
    event.target.closest("article").focus();
    show(null);
    if (yes) {
      askShop(ask, order);
    }
  };
  const question = html`<p>${OFFERS[ask].question(order)} This can't be undone.</p>
    <div class="row answers">
      <button @click=${(event) => answer(event, false)}>No, go back</button>
      <button class="filled ${OFFERS[ask].tone}" @click=${(event) => answer(event, true)}>${OFFERS[ask].yes}</button>
    </div>`;
  return html`<div class=${ask === "accept" ? "needed" : ""}><button aria-expanded=${open} @click=${() => show(order.id)}>${OFFERS[ask].button}</button></div>
    ${open ? question : ""}`;
}

function askShop(ask, order) {
  const asked = { ask, order: order.id, stage: stageOf(order) };
  account.asking = null;
  account.lastAsked.set(order.id, asked);
  parent.postMessage(asked, "*");
}

/** A shop that does not repeat the page's message answers the last one about that order. */
function hearShop({ source, data }) {
  if (source === parent && account?.offered.length && data?.order) {
    const wish = { ...account.lastAsked.get(data.order), ...data };
    account.wishes.set(`${wish.order} ${wish.ask}`, wish);
    draw();
    if (account.orders.has(data.order)) {
      reread(account, data.order);
    }
  }
}

/** The answer about one order or a page of them, or null after noting why there is none. */
async function read(from, id, query = "") {
  const bearer = token.get();
  try {
    const answer = await request(url`/v1/customers/${from.customer}/orders` + (id ? url`/${id}` : "") + query, {
      bearer,
      known: from.orders.get(id),
    });
    from.trouble = from.trouble === "expired" ? from.trouble : null;
    return answer;
  } catch (failure) {
    if (id && ["not_found", "order_unknown"].includes(failure.code)) {
      // A restore or a rollback has lost it. Its last words about money may no longer be true.
      from.lost ||= from.orders.has(id);
      from.orders.delete(id);
    } else if (bearer === token.get()) {
      from.trouble = [400, 401, 403].includes(failure.status) ? "expired" : "unreachable";
    }
    return null;
  }
}

/** Answers can overtake each other, and an order must never seem to go back. */
function learn(from, order) {
  if (order.version >= (from.orders.get(order.id)?.version ?? -1)) {
    from.orders.set(order.id, order);
    from.readAt.set(order.id, Date.now());
  }
}

/** Whether an order has gone unread for longer than it should. */
function isStale(from, order) {
  return mayChange(order) && Boolean(from.trouble || Math.abs(Date.now() - from.readAt.get(order.id)) > STALE_AFTER_MS);
}

/** A customer's ids rise, as in the API's list. A node's clock can go back. */
function newestFirst(from) {
  return [...from.orders.values()].sort((a, b) => (a.id < b.id ? 1 : -1));
}

async function list(from, cursor = "") {
  const page = await read(from, null, url`?limit=${PAGE}&cursor=${cursor}`);
  if (!page) {
    update(from);
    return;
  }
  const newest = newestFirst(from)[0]?.id;
  // A first page of nothing but strangers may have more of them behind it.
  const reachesBack = cursor || !page.orders.some((order) => from.orders.has(order.id));
  if (reachesBack) {
    from.older = page.next_cursor;
  }
  from.loaded = true;
  for (const order of page.orders) {
    learn(from, order);
  }
  update(from);
  tellShop();
  // The browser keeps the old card in view, whose words about money would be taken for the new order's.
  if (newestFirst(from)[0]?.id !== newest) {
    scrollTo(0, 0);
  }
  const openToTheEnd = page.orders.slice(-1).some(mayChange) && from.orders.size < MOST_UNASKED;
  if (reachesBack && from.older && (openToTheEnd || from.orders.size < from.wanted)) {
    await list(from, from.older);
  }
}

/** The button goes with the last page, and would take the focus with it. */
async function showOlder(from) {
  const shown = from.orders.size;
  await list(from, from.older);
  document.querySelectorAll("article")[shown]?.focus();
}

async function reread(from, id) {
  const order = await read(from, id);
  if (order) {
    learn(from, order);
  }
  update(from);
}

/** Reads the newest orders, and then the others. A final one can still be refunded, shipped or erased, but is read last and less often. */
async function refresh(from) {
  const began = Date.now();
  await list(from);
  const shown = newestFirst(from);
  for (const order of [...shown.filter(mayChange), ...shown.filter((each) => !mayChange(each))]) {
    if (from !== account || from.trouble) {
      return;
    }
    if (from.readAt.get(order.id) < began - (mayChange(order) ? 0 : LIST_EVERY_MS / 2)) {
      await reread(from, order.id);
    }
  }
}

function update(from) {
  if (from === account && from.trouble !== "expired") {
    for (const order of newestFirst(from).filter(mayChange).slice(0, MOST_FOLLOWED)) {
      // One more than the most, so that a new order needn't wait for an older one's read to end.
      if (!from.followed.has(order.id) && from.followed.size <= MOST_FOLLOWED) {
        follow(from, order);
      }
    }
  }
  draw();
}

async function follow(from, { id, version }) {
  from.followed.add(id);
  const order = await read(from, id, url`?after_version=${version}&wait=${WAIT}`);
  if (order) {
    learn(from, order);
  }
  draw();
  await pause(order ? 0 : POLL_EVERY_MS);
  from.followed.delete(id);
  update(from);
}

function card(order) {
  const { tone, badge } = standing(order);
  const items = order.lines.reduce((sum, line) => sum + line.quantity, 0);
  return html`<article class="card stack" tabindex="-1">
    <header class="row spread">
      <div>
        <h2>${money(order.total, order.currency)}</h2>
        <p class="quiet small">${counted(items, "item")} · placed ${moment(order.accepted_at)}</p>
      </div>
      <span class="badge ${tone}">${badge}</span>
    </header>
    ${steps(order)}${message(order, account.readAt.get(order.id), isStale(account, order))}
    ${askingShop(order)}
    <details>
      <summary>Details and history</summary>
      <div class="stack">${receipt(order)}${timeline(order)}</div>
    </details>
  </article>`;
}

function warning() {
  switch (account?.trouble) {
    case "expired":
      return html`<p class="notice warn"><strong>This link is no longer valid.</strong>
        Your orders carry on. Open them from the shop again to see the latest.</p>`;
    case "unreachable":
      return html`<p class="notice warn"><strong>We can't reach the shop just now.</strong>
        What you see may be out of date. We'll keep trying.</p>`;
    default:
      return account?.lost
        ? html`<p class="notice warn"><strong>We can no longer find an order that was shown here.</strong>
            Please ask the shop about it before you order again.</p>`
        : "";
  }
}

function orders() {
  if (!account) {
    return html`<p class="card empty"><strong>Open this page from the shop.</strong> Its link shows us who you are.</p>`;
  }
  if (account.orders.size === 0) {
    return account.loaded && !account.lost
      ? html`<p class="card empty"><strong>No orders yet.</strong> When you place one, it will appear here.</p>`
      : "";
  }
  return html`${repeat(newestFirst(account), (order) => order.id, card)}
    ${account.older ? html`<button @click=${() => showOlder(account)}>Show older orders</button>` : ""}`;
}

function draw() {
  render(
    html`<main class="shopper stack">
      <header><h1>Your orders</h1><div class="announcement" role="status">${warning()}</div></header>
      ${orders()}
    </main>`,
    document.body,
  );
}

addEventListener("hashchange", takeToken);
addEventListener("message", hearShop);
setInterval(draw, 1000);
takeToken();
for (let refreshedAt = Date.now(); ; ) {
  await pause(POLL_EVERY_MS);
  if (account && account.trouble !== "expired") {
    const polled = newestFirst(account).filter(mayChange).length > MOST_FOLLOWED;
    if (polled || account.trouble || Math.abs(Date.now() - refreshedAt) > LIST_EVERY_MS - POLL_EVERY_MS) {
      refreshedAt = Date.now();
      await refresh(account);
    }
  }
}
