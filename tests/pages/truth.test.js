// The pages say no more than they know, and do no more than they showed.
import assert from "node:assert/strict";
import { after, afterEach, before, describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Browser, button, DESKTOP, inspect, link, openConsole, PHONE, sees, showing, until } from "./browser.js";
import { Cluster } from "./cluster.js";

const ALL_CLEAR = "Nothing needs attention";
const UNCHARGED = "You have not been charged";

const browser = new Browser();

before(() => browser.start());
after(() => browser.stop());

describe("with a long retry budget", () => {
  const cluster = new Cluster(200);

  before(() => cluster.start());
  afterEach(() => Promise.all([browser.closePages(), cluster.setFaults("payment", [])]));
  after(() => cluster.remove());

  // It comes first, while no failure has raised an alarm.
  test("the console gives no all-clear while a provider throttles", async () => {
    const page = await openConsole(browser, cluster, 0, DESKTOP);
    const limit = (capacity) =>
      fetch(`${cluster.file.payment_url}/sim/settings`, { method: "PUT", body: JSON.stringify({ capacity }) });
    await limit(10);
    try {
      await Promise.all(
        Array.from({ length: 60 }, (_, n) => cluster.place(`slow-${n}`, { sku: `S-${n}`, payment_token: `tok_${n}` })),
      );
      await sees(page, "The payment provider gets only so many calls.");
      assert.equal(await showing(page, ALL_CLEAR), 0);
    } finally {
      await limit(null);
    }
    await sees(page, ALL_CLEAR);
  });

  test("the console reports ten failing orders of ten, which are too few to close a gate", async () => {
    const page = await openConsole(browser, cluster, 0, DESKTOP);
    await sees(page, ALL_CLEAR);
    await cluster.setFaults("payment", [{ fault: "refuse" }]);
    await Promise.all(Array.from({ length: 10 }, (_, n) => cluster.place(`few-${n}`)));

    await sees(page, /The payment provider is down for .*authorize/);
    assert.equal(await showing(page, ALL_CLEAR), 0);
    assert.match(await cluster.statusInTrouble(), /The payment provider is down for .*authorize/);
    await inspect(page, "console-failing");
  });

  test("an order beyond the first page follows its state after it is final", async () => {
    const oldest = await cluster.place("olga");
    for (let n = 0; n < 10; n++) {
      await cluster.place("olga");
    }
    await until(async () => (await cluster.ask(`/v1/customers/olga/orders/${oldest.id}`)).charge === "charged");
    const page = await browser.open(`${cluster.url(2)}/orders#token=${cluster.token("olga")}&orders=11`, PHONE);
    const card = page.getByRole("article").nth(10);
    await sees(card, "You were charged");

    await cluster.addShipment(oldest, { carrier: "DHL", tracking_number: "PARCEL-11" });

    await until(async () => (await card.textContent()).includes("PARCEL-11"));
  });

  test("a customer from an identity provider sees a free order with its discount", async () => {
    const customer = "auth0|a+b/<i>ë</i> 100%#?";
    await cluster.place(customer, { adjustments: [{ kind: "discount", amount: -3998, label: "GIFT-CARD" }] });
    const page = await browser.open(`${cluster.url(2)}/orders#token=${cluster.token(customer)}`, PHONE);

    await sees(page, "There is nothing to pay.");
    assert.equal(await showing(page, "GIFT-CARD"), 1);
  });

  test("all of 15 open orders are kept up to date, and none reads uncharged while the node is out of reach", async () => {
    await cluster.setFaults("payment", [{ fault: "refuse" }]);
    for (let n = 0; n < 15; n++) {
      await cluster.place("many");
    }
    const page = await browser.open(`${cluster.url(2)}/orders#token=${cluster.token("many")}`, PHONE);
    await until(async () => (await showing(page, UNCHARGED)) === 15);

    // The newest ten stay open, so that the oldest five are never among those that are followed.
    const { orders } = await cluster.ask("/v1/customers/many/orders");
    const newest = orders.slice(0, 10);
    await page.route("**/orders?*", (route) => route.fulfill({ json: { orders: newest, next_cursor: "more" } }));
    // An answer that came after the node was cut off would rightly end the warning.
    let reachable = true;
    for (const order of newest) {
      await page.route(`**/orders/${order.id}*`, (route) =>
        setTimeout(1000).then(() => (reachable ? route.fulfill({ json: order }) : route.abort())),
      );
    }
    await cluster.setFaults("payment", []);
    for (let index = 10; index < 15; index++) {
      await sees(page.getByRole("article").nth(index), "You were charged $39.98.");
    }

    reachable = false;
    await page.route("**/v1/**", (route) => route.abort());
    await sees(page, "We can't reach the shop just now.");
    assert.equal(await showing(page, UNCHARGED), 0);
    assert.equal(await showing(page.getByRole("article").last(), "You were charged"), 1);
    await inspect(page, "orders-stale");
  });

  test("over HTTP/1.1 two windows' waits don't keep a new order out of sight", async () => {
    await cluster.setFaults("payment", [{ fault: "refuse" }]);
    for (let n = 0; n < 3; n++) {
      await cluster.place("twice");
    }
    const address = `${cluster.url(0)}/orders#token=${cluster.token("twice")}`;
    const page = await browser.open(address, PHONE);
    const other = await browser.openBeside(page, address);
    await until(async () => (await other.getByRole("article").count()) === 3);
    await cluster.place("twice");
    await until(async () => (await page.getByRole("article").count()) === 4);

    // A list queues for as long as a wait may last.
    const waits = browser.requested.filter((url) => url.includes("/customers/twice/") && url.includes("wait="));
    assert.deepEqual([...new Set(waits.map((url) => new URL(url).searchParams.get("wait")))], ["2s"]);
  });

  test("the newest order comes first, though its node's clock was behind", async () => {
    const older = await cluster.place("nina");
    const orders = [
      { ...older, id: older.id.replace(/^ord_./, "ord_7"), accepted_at: "2001-01-01T00:00:00.000Z", total: 123 },
      older,
    ];
    const page = await browser.open("about:blank", PHONE);
    await page.route("**/orders?*", (route) => route.fulfill({ json: { orders, next_cursor: null } }));
    // The node has no such order, and its 404 would take the card away.
    await page.route(`**/orders/${orders[0].id}*`, () => {});
    await page.goto(`${cluster.url(2)}/orders#token=${cluster.token("nina")}`);

    await until(async () => (await page.getByRole("article").count()) === 2);
    assert.match(await page.getByRole("article").first().innerText(), /\$1\.23/);
  });

  test("an order that is no longer found is said to be, and the others are still read", async () => {
    await cluster.setFaults("payment", [{ fault: "refuse" }]);
    const older = await cluster.place("rita");
    const lost = { ...older, id: older.id.replace(/^ord_./, "ord_7"), accepted_at: "2999-01-01T00:00:00.000Z" };
    const page = await browser.open("about:blank", PHONE);
    await page.route("**/orders?*", (route) => route.fulfill({ json: { orders: [lost, older], next_cursor: null } }), {
      times: 1,
    });
    await page.goto(`${cluster.url(2)}/orders#token=${cluster.token("rita")}`);

    await sees(page, "We can no longer find an order");
    await cluster.setFaults("payment", []);
    await sees(page, "You were charged $39.98.");
    assert.equal(await page.getByRole("article").count(), 1);
    assert.equal(await showing(page, "We can't reach the shop"), 0);
  });

  test("so is one that old folders may have lost, and its card goes", async () => {
    const older = await cluster.place("ruth");
    // About a minute after the shard's last order.
    const stamp = (BigInt(`0x${older.id.slice(4, 20)}`) + 2n ** 38n).toString(16);
    const lost = { ...older, id: `ord_${stamp.padStart(16, "0")}${older.id.slice(20)}` };
    const page = await browser.open("about:blank", PHONE);
    await page.route("**/orders?*", (route) => route.fulfill({ json: { orders: [lost, older], next_cursor: null } }), {
      times: 1,
    });
    const answer = page.waitForResponse((response) => response.url().includes(lost.id));
    await page.goto(`${cluster.url(2)}/orders#token=${cluster.token("ruth")}`);

    assert.equal((await answer).status(), 503);
    await sees(page, "We can no longer find an order");
    assert.equal(await page.getByRole("article").count(), 1);
  });

  test("an expired hold has words of its own, also on an order whose basket was lost", async () => {
    const order = await cluster.place("wanda");
    const stuck = { ...order, status: "stuck", step: "stock", hold: "unknown" };
    const orders = [{ ...stuck, id: "expired", reason: "hold_expired", lines: [], ship_to: null }];
    const page = await browser.open("about:blank", PHONE);
    await page.route("**/orders?*", (route) => route.fulfill({ json: { orders, next_cursor: null } }));
    await page.route("**/orders/*", () => {});
    await page.goto(`${cluster.url(2)}/orders#token=${cluster.token("wanda")}`);

    await sees(page, /longer than a hold on your card lasts.*new hold/);
    assert.equal(await showing(page, UNCHARGED), 1);
    await inspect(page, "orders-expired");
  });
});

describe("with a short retry budget", () => {
  const cluster = new Cluster(400);

  before(() => cluster.start("--retry-budget=1s"));
  afterEach(() => browser.closePages());
  after(() => cluster.remove());

  const backlog = async () => (await cluster.status()).backlog;

  async function park(count) {
    const wanted = (await backlog()).stuck + count;
    await Promise.all(Array.from({ length: count }, (_, n) => cluster.place(`parked-${n}`)));
    await until(async () => (await backlog()).stuck === wanted);
  }

  // It comes first, while no failure has raised an alarm.
  test("the console gives no all-clear while its own node is frozen", async () => {
    const page = await openConsole(browser, cluster, 0, DESKTOP);
    await sees(page, ALL_CLEAR);
    const { pid } = cluster.file.nodes[0];
    process.kill(pid, "SIGSTOP");
    try {
      await sees(page, "What you see is from");
      assert.equal(await showing(page, ALL_CLEAR), 0);
      await inspect(page, "console-offline");
    } finally {
      process.kill(pid, "SIGCONT");
    }
    await sees(page, ALL_CLEAR);
  });

  test("the console cancels only what its dialog counted", async () => {
    await cluster.setFaults("payment", [{ fault: "refuse", operation: "authorize" }]);
    await park(2);
    const page = await openConsole(browser, cluster, 0, DESKTOP);
    await link(page, "Dead letters").click();
    await button(page, "Cancel…").click();
    await button(page, "Cancel 2 orders").waitFor();
    await park(5);
    await inspect(page, "preview-overtaken");

    await button(page, "Cancel 2 orders").click();
    const job = page.getByRole("row", { name: /Cancel.*Finished/ });
    assert.match(await job.textContent(), /2 of 2/);
    assert.equal((await backlog()).stuck, 5);
  });

  test("the command line cancels only what it asked about", async () => {
    await park(1);
    const { stuck } = await backlog();
    const printed = await cluster.runAnswering(["dead-letters", "cancel", "--all"], () => park(3).then(() => "y"));

    assert.match(printed, new RegExp(`finished: ${stuck} of ${stuck} done`));
    assert.equal((await backlog()).stuck, 3);
  });

  test("nothing shows a backlog of 0 while shards don't answer", async () => {
    const page = await openConsole(browser, cluster, 1, DESKTOP);
    for (const node of [0, 2]) {
      process.kill(cluster.file.nodes[node].pid, "SIGKILL");
    }
    await sees(page, "2 nodes did not answer.");
    // The figures come from another request than the findings.
    await sees(page, "Unknown until every shard answers");
    assert.match(await page.locator(".figures .card").last().textContent(), /^Backlog–Unknown/);
    await inspect(page, "console-no-shards");
    assert.equal((await backlog()).stuck, null);
    assert.match(await cluster.run("status"), /Backlog: \? moving and \? stuck/);
  });
});

test("no page failed", () => assert.deepEqual(browser.errors, []));
