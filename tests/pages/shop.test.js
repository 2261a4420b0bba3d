// The demo shop buys once, and shows the order that was bought, whatever a shopper's hands or the nodes do.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, afterEach, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Browser, button, clickJustAfter, inspect, PHONE, press, sees, showing, tabTo, until } from "./browser.js";
import { Cluster } from "./cluster.js";

const UNDECIDED = "We can't tell yet whether your order was placed";

const cluster = new Cluster(600);
const browser = new Browser();
const listOf = (shop) => shop.frameLocator("iframe");

before(() => Promise.all([cluster.start(), browser.start()]));
afterEach(() => Promise.all([browser.closePages(), cluster.setFaults("payment", [])]));
after(() => Promise.all([browser.stop(), cluster.remove()]));

async function openShop(device) {
  const shop = await browser.open(cluster.file.shop_url, device);
  await sees(listOf(shop), "No orders yet.");
  const [{ value: guest }] = await shop.context().cookies();
  return { shop, guest, orders: async () => (await cluster.ask(`/v1/customers/${guest}/orders`)).orders };
}

/** Waits for any order that the action sends. */
async function settled(shop, action) {
  let sent = null;
  shop.on("request", (request) => {
    sent = request.method() === "POST" ? request : sent;
  });
  await action();
  await shop.evaluate(() => fetch("/api/products"));
  await sent?.response();
}

/** Clicks where the order button is, whatever its state. */
async function pressAgain(shop) {
  await button(shop, "Place order").hover();
  await settled(shop, () => button(shop, "Place order").click({ force: true }));
}

async function place(shop) {
  await button(shop, "Place order").click();
  await sees(shop, "Order placed.");
}

async function startNewOrder(shop) {
  await button(shop, "Start a new order").click();
  await button(shop, "One more: Blue teapot").click();
}

async function loseAnswer(shop) {
  await shop.route("**/api/orders", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await button(shop, "Place order").click();
  await sees(shop, UNDECIDED);
}

test("the shop buys once for a second click or a reload, and again only for a new order", async () => {
  const { shop, orders } = await openShop();
  await place(shop);
  await pressAgain(shop);
  assert.equal((await orders()).length, 1);

  await shop.reload();
  await pressAgain(shop);
  assert.equal((await orders()).length, 1);
  await inspect(shop, "shop-placed");

  await startNewOrder(shop);
  await place(shop);
  assert.equal((await orders()).length, 2);
});

test("Enter, held on Start a new order, leaves an empty basket", async () => {
  const { shop, orders } = await openShop();
  await place(shop);
  await tabTo(shop, button(shop, "Start a new order"));
  await settled(shop, async () => {
    for (let repeats = 0; repeats < 8; repeats++) {
      await shop.keyboard.down("Enter");
      await setTimeout(120);
    }
  });

  assert.equal((await orders()).length, 1);
  assert.deepEqual(await shop.locator("output").allTextContents(), ["0", "0", "0"]);
});

test("two tabs buy one basket once", async () => {
  const { shop, orders } = await openShop();
  const twin = await browser.openBeside(shop);
  await button(twin, "Place order").waitFor();
  await place(shop);
  await pressAgain(twin);

  assert.equal((await orders()).length, 1);
  await sees(twin, "Order placed.");
});

test("a new tab finishes the order whose answer another lost", async () => {
  const { shop, orders } = await openShop();
  await loseAnswer(shop);
  const next = await browser.openBeside(shop);
  await shop.close();
  await place(next);

  assert.equal((await orders()).length, 1);
});

test("an undecided order is not offered as safe to repeat once the cookie has gone", async () => {
  const { shop } = await openShop();
  await loseAnswer(shop);
  await shop.goto("about:blank");
  await shop.context().clearCookies();
  await shop.goto(cluster.file.shop_url);
  await button(shop, "Place order").waitFor();

  assert.equal(await showing(shop, UNDECIDED), 0);
  await sees(shop, "Your last order may have been placed");
  assert.deepEqual(await shop.locator("output").allTextContents(), ["0", "0", "0"]);
});

test("a basket whose answer is lost can't be changed, so the one that is shown was ordered", async () => {
  const { shop, orders } = await openShop();
  await loseAnswer(shop);
  await shop.reload();
  await button(shop, "One more: Jasmine tea").click({ force: true });
  await pressAgain(shop);
  await shop.reload();

  await sees(shop, "Order placed.");
  assert.equal(await button(shop, "Place order").textContent(), "Place order · $34.00");
  assert.deepEqual(
    (await orders()).map((order) => order.total),
    [3400],
  );
});

test("a basket that differs from the order under its key is not shown as placed", async () => {
  const { shop, orders } = await openShop();
  await shop.route(
    "**/api/orders",
    (route) => route.fetch().then(() => route.fulfill({ status: 503, json: { code: "refused", detail: "Full." } })),
    { times: 1 },
  );
  await button(shop, "Place order").click();
  await button(shop, "One more: Jasmine tea").click();
  await pressAgain(shop);
  await sees(shop, "had already been placed, without your later changes");
  await shop.reload();

  assert.equal(await button(shop, "Place order").textContent(), "Place order");
  assert.equal((await orders()).length, 1);
});

test("a checkout's key holds its time, and one that has expired leads to a new basket", async () => {
  const { shop } = await openShop();
  const keys = [];
  await shop.route("**/api/orders", (route) => {
    keys.push(route.request().postDataJSON().key);
    return route.fulfill({ status: 409, json: { code: "key_expired", detail: "Too old." } });
  });
  await button(shop, "Place order").click();
  await sees(shop, "Too old.");
  await button(shop, "Start a new order").click();

  assert.match(keys[0], /^[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/);
  const madeAt = Number.parseInt(keys[0].replace("-", "").slice(0, 12), 16);
  assert.ok(Math.abs(madeAt - Date.now()) < 600_000, keys[0]);
});

test("on a phone, a new order comes into view above a declined one", async () => {
  const { shop } = await openShop(PHONE);
  await shop.getByLabel("Card").selectOption("declined");
  for (let declined = 0; declined < 2; declined++) {
    await place(shop);
    await startNewOrder(shop);
  }
  const cards = listOf(shop).getByRole("article");
  await sees(cards.nth(1), "Your card was declined.");
  await cards.first().evaluate(() => scrollTo(0, 100));
  await shop.getByLabel("Card").selectOption("good");
  await place(shop);
  await sees(cards.first(), "You were charged");

  assert.ok(await cards.first().evaluate((card) => card.getBoundingClientRect().top >= 0));
});

test("the page stays still for the second tap of a double tap", async () => {
  const { shop } = await openShop(PHONE);
  await button(shop, "Place order").scrollIntoViewIfNeeded();
  await shop.clock.install();
  await shop.clock.pauseAt(Date.now() + 60_000);
  const before = await shop.evaluate(() => scrollY);
  await place(shop);
  await shop.clock.runFor(500);
  assert.equal(await shop.evaluate(() => scrollY), before);

  await shop.clock.runFor(500);
  assert.ok((await shop.evaluate(() => scrollY)) > before);
});

test("the page does not move under a finger that is on its way to a new order", async () => {
  const { shop } = await openShop(PHONE);
  await shop.clock.install();
  await shop.clock.pauseAt(Date.now() + 60_000);
  await place(shop);
  await button(shop, "Start a new order").hover();
  await shop.mouse.down();
  await shop.clock.runFor(1000);
  await shop.mouse.up();

  assert.equal(await showing(shop, "Order placed."), 0);
});

test("a name of spaces gets a plain refusal, which a reload does not turn into doubt", async () => {
  const { shop } = await openShop();
  await shop.getByLabel("Name").fill("   ");
  await press(shop, button(shop, "Place order"));
  await sees(shop, "Please give a name for the delivery. Your order was not placed.");
  assert.equal(await shop.evaluate(() => document.activeElement.id), "place");
  await shop.reload();
  await button(shop, "Place order").waitFor();

  assert.equal(await showing(shop, UNDECIDED), 0);
});

test("the shop appears though its products first fail to load", async () => {
  const shop = await browser.open("about:blank");
  await shop.route("**/api/products", (route) => route.abort(), { times: 1 });
  await shop.goto(cluster.file.shop_url);

  await button(shop, "Place order").waitFor();
});

test("an open order is called uncharged only as of its last reading", async () => {
  await cluster.setFaults("payment", [{ fault: "refuse" }]);
  const { shop } = await openShop();
  await place(shop);

  await sees(listOf(shop), /As of \d+:\d+:\d+.*:\s+You have not been charged\./);
});

test("two windows that wait for one order don't queue behind each other", async (context) => {
  const source = await (await fetch(`${cluster.url(1)}/assets/http.js`)).text();
  let waiting = 0;
  const server = createServer((request, response) => {
    if (request.url !== "/wait") {
      response.setHeader("content-type", "text/javascript").end(source);
    } else if (++waiting === 2) {
      server.emit("both");
    }
  }).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const both = once(server, "both");
  const first = await browser.open(`http://127.0.0.1:${server.address().port}/`);
  for (const page of [first, await browser.openBeside(first)]) {
    await page.evaluate(() => import("/http.js").then(({ request }) => void request("/wait").catch(() => {})));
  }

  // Chromium holds the second request back for 20 s.
  assert.ok(await Promise.race([both, setTimeout(15_000, false, { ref: false })]));
});

test("the list keeps its orders when its node dies, says when all are down, and returns with them", async () => {
  const { shop, guest } = await openShop();
  await cluster.setFaults("payment", [{ fault: "refuse" }]);
  for (let n = 0; n < 15; n++) {
    await cluster.place(guest);
  }
  const cards = listOf(shop).getByRole("article");
  await until(async () => (await cards.count()) === 15);

  process.kill(cluster.file.nodes[0].pid, "SIGKILL");
  await until(() => shop.frames().some((frame) => frame.url().startsWith(cluster.url(1))));
  await cards.nth(14).waitFor();

  for (const node of [1, 2]) {
    process.kill(cluster.file.nodes[node].pid, "SIGKILL");
  }
  await shop.reload();
  await sees(shop, "We can't reach your orders just now.");
  await inspect(shop, "shop-no-nodes");
  // The shop names a node that dies before the browser has asked it.
  await shop.route("**/api/pass", (route) => route.fulfill({ json: { node: cluster.url(0), guest, token: "" } }), {
    times: 1,
  });
  await shop.waitForEvent("requestfailed");
  await cluster.run("up");
  await cards.nth(14).waitFor();
});

test("an order that is placed in one window shows in the other without a poll", async () => {
  const { shop } = await openShop();
  const other = await browser.openBeside(shop);
  await sees(listOf(other), "No orders yet.");
  await other.clock.install();
  await other.reload();
  await sees(listOf(other), "No orders yet.");
  await other.clock.pauseAt(Date.now() + 5000);
  await place(shop);
  await sees(listOf(other), "$34.00");
});

test("a new guest is not shown the last guest's orders", async () => {
  const { shop } = await openShop();
  await place(shop);
  await sees(listOf(shop), "$34.00");
  await shop.context().clearCookies();
  await sees(shop.locator("form"), /Place order$/);
  await shop.clock.setFixedTime(Date.now());
  await sees(listOf(shop), "No orders yet.");
});

test("on the narrowest phones the shop fits, and no name breaks inside a word", async () => {
  for (const width of [320, 360, 390]) {
    const { shop } = await openShop({ ...PHONE, viewport: { width, height: 740 } });
    await inspect(shop, `shop-${width}`);
    const broken = await shop.locator(".goods strong").evaluateAll((names) =>
      names.flatMap(({ lastChild: text }) =>
        [...text.data.matchAll(/\w+/g)].filter(({ 0: word, index }) => {
          const range = new Range();
          range.setStart(text, index);
          range.setEnd(text, index + word.length);
          return range.getClientRects().length !== 1;
        }),
      ),
    );
    assert.deepEqual(broken, []);
  }
});

test("a switch goes back if its simulator is down", async () => {
  const { shop } = await openShop();
  const payment = shop.getByRole("radiogroup", { name: "Payment" });
  await payment.getByRole("radio", { name: "Working", checked: true }).waitFor();
  await shop.route("**/api/switches", (route) => route.fulfill({ status: 502, json: { detail: "It is down." } }));

  await payment.getByLabel("Slow").click();

  await sees(shop, "It is down.");
  await payment.getByRole("radio", { name: "Working", checked: true }).waitFor();
});

test("two tabs of a first visit are one guest", async () => {
  const first = await browser.open("about:blank");
  const guests = new Set();
  await first.context().route("**/api/pass", async (route) => {
    await setTimeout(1000);
    await route.continue();
  });
  first.context().on("response", async (response) => {
    if (response.url().endsWith("/api/pass")) {
      guests.add((await response.json().catch(() => ({ guest: [...guests][0] }))).guest);
    }
  });
  const tabs = await Promise.all([0, 1].map(() => browser.openBeside(first, cluster.file.shop_url)));
  await Promise.all(tabs.map((tab) => sees(listOf(tab), "No orders yet.")));
  assert.equal(guests.size, 1);
});

test("no page failed", () => assert.deepEqual(browser.errors, []));

test("a shopper cancels an order that is under way, and is not charged", async () => {
  await cluster.setFaults("payment", [{ fault: "hang", operation: "authorize" }]);
  const { shop, orders } = await openShop();
  await place(shop);
  await button(listOf(shop), "Cancel order").click();
  await button(listOf(shop), "Yes, cancel it").click();
  await sees(listOf(shop), "Your order is cancelled.");
  await cluster.setFaults("payment", []);

  await until(async () => (await orders())[0].hold === "none");
  assert.deepEqual(await cluster.payments((await orders())[0].id), []);
});

test("a shopper who presses twice gets one refund", async () => {
  const { shop, orders } = await openShop();
  await place(shop);
  await button(listOf(shop), "Get a refund").click();
  await button(listOf(shop), "Yes, refund it").dblclick();
  await sees(listOf(shop), "has been refunded");
  await inspect(shop, "shop-refunded");

  assert.deepEqual(await cluster.payments((await orders())[0].id), ["authorize", "capture", "refund"]);
});

test("clicks on the button that takes Cancel's place refund nothing", async () => {
  const { shop, orders } = await openShop();
  const asked = [];
  shop.on("request", (request) => request.url().endsWith("/api/refunds") && asked.push(request));
  await place(shop);

  await button(listOf(shop), "Get a refund").dblclick();

  await sees(listOf(shop), "This can't be undone.");
  await inspect(shop, "shop-refund-question");
  await button(listOf(shop), "No, go back").click();
  assert.deepEqual(asked, []);
  assert.deepEqual((await orders())[0].refunds, []);
});

test("a cancellation that no provider can note yet shows at once", async () => {
  const setFaults = (rules) => Promise.all(["payment", "warehouse"].map((each) => cluster.setFaults(each, rules)));
  await setFaults([{ fault: "refuse" }]);
  const { shop } = await openShop();
  await place(shop);
  await button(listOf(shop), "Cancel order").click();
  await button(listOf(shop), "Yes, cancel it").click();

  await sees(listOf(shop), "We're cancelling your order.").finally(() => setFaults([]));
  assert.equal(await button(listOf(shop), "Cancel order").count(), 0);
});

test("clicks on Cancel order only ask, and an answer that another order has moved takes no click", async () => {
  await cluster.setFaults("payment", [{ fault: "hang", operation: "authorize" }]);
  const { shop, guest, orders } = await openShop();
  const asked = [];
  shop.on("request", (request) => request.url().endsWith("/api/cancellations") && asked.push(request));
  await place(shop);
  await button(listOf(shop), "Cancel order").dblclick();
  await sees(listOf(shop), /Cancel this order of|cancelled/);
  assert.equal(asked.length, 0);
  const yes = button(listOf(shop), "Yes, cancel it");
  await yes.hover();

  await clickJustAfter(shop, yes, async () => {
    await cluster.place(guest);
    await listOf(shop).getByRole("article").nth(1).waitFor();
  });
  assert.equal(await yes.count(), 1);

  await yes.click();
  await sees(listOf(shop), "Your order is cancelled.");
  assert.deepEqual(
    (await orders()).map((order) => order.status),
    ["pending", "cancelled"],
  );
});

test("an order button that a notice has moved takes no click", async () => {
  const { shop, orders } = await openShop();
  await button(shop, "Place order").hover();

  await settled(shop, () =>
    clickJustAfter(shop, button(shop, "Place order"), async () => {
      await shop.route("**/api/switches", (route) => route.abort());
      await shop.getByRole("alert").waitFor();
    }),
  );

  assert.deepEqual(await orders(), []);
});

test("an order is not called unplaced while an earlier press may still reach the shop", async () => {
  const { shop, orders } = await openShop();
  const answerWith = async (code, detail) => {
    await shop.route("**/api/orders", (route) => route.fulfill({ status: 503, json: { code, detail } }), { times: 1 });
    await pressAgain(shop);
    await shop.locator("#place[aria-disabled=false]").waitFor();
    return shop.locator("form span[role=status]").textContent();
  };
  await answerWith("undecided", UNDECIDED);
  assert.equal(await answerWith("refused", "Not placed."), "Not placed.");

  await shop.route("**/api/orders", () => {}, { times: 1 });
  const [stalled] = await Promise.all([shop.waitForRequest("**/api/orders"), button(shop, "Place order").click()]);
  await shop.reload();
  assert.match(await answerWith("refused", "Not placed."), new RegExp(UNDECIDED));

  const headers = { "content-type": "application/json" };
  await shop.evaluate((late) => fetch("/api/orders", late), { method: "POST", headers, body: stalled.postData() });
  await place(shop);
  assert.equal((await orders()).length, 1);
});

test("a shopper refuses one challenge and gives other cards, and approves the next order's", async () => {
  const { shop, orders } = await openShop();
  const answer = async (asked, given) => {
    await button(listOf(shop), asked).click();
    await button(shop, given).click();
  };
  await shop.getByLabel("Card").selectOption("challenged");
  await place(shop);
  await sees(listOf(shop), "waiting to be confirmed with your bank");
  await answer("Confirm payment", "Not now");
  await button(listOf(shop), "Confirm payment").click();
  await inspect(shop, "shop-challenge");
  await button(shop, "No, refuse it").click();
  await answer("Use another card", "One that is declined");
  await until(async () => (await orders())[0].waits[0].tries_left === 1);
  await answer("Use another card", "One that works");
  await sees(listOf(shop), "You were charged");

  await startNewOrder(shop);
  await place(shop);
  await answer("Confirm payment", "Yes, approve it");
  await until(async () => (await orders()).filter((order) => order.charge === "charged").length === 2);
});

test("a shopper takes what is in stock, and pays only for that", async (context) => {
  const stock = (units) =>
    fetch(`${cluster.file.warehouse_url}/sim/stock/BLUE-TEAPOT`, { method: "PUT", body: JSON.stringify({ units }) });
  await stock(0);
  context.after(() => stock(null));
  const { shop, orders } = await openShop();
  await button(shop, "One more: Stoneware mug").click();
  await place(shop);
  await sees(listOf(shop), "BLUE-TEAPOT is sold out. We have set the rest aside for you, which comes to $12.50.");
  await inspect(shop, "shop-shortage");
  assert.deepEqual(await cluster.payments((await orders())[0].id), ["authorize"]);

  await button(listOf(shop), "Send me the rest").click();
  await sees(listOf(shop), "Pay $12.50 for the rest, instead of $46.50 for all?");
  await button(listOf(shop), "Yes, send it").click();
  await sees(listOf(shop), "You were charged $12.50");
  await listOf(shop).getByText("Details and history").click();
  await sees(listOf(shop), "It was placed for $46.50");
  assert.deepEqual(
    (await orders())[0].lines.map((line) => line.quantity),
    [0, 1],
  );
});

test("a shopper cancels in the grace period, and the hold is released", async () => {
  const { shop, orders } = await openShop();
  await shop.getByLabel("Send it").selectOption("minute");
  await place(shop);
  await sees(listOf(shop), "It goes on by");
  await inspect(shop, "shop-grace");
  await button(listOf(shop), "Cancel order").click();
  await button(listOf(shop), "Yes, cancel it").click();
  await sees(listOf(shop), "Your order is cancelled.");

  await until(async () => (await orders())[0].hold === "none");
  assert.deepEqual(await cluster.payments((await orders())[0].id), ["authorize", "void"]);
});
