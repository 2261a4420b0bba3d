// The three pages as people use them, in turn, on one cluster.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readdirSync, readFileSync } from "node:fs";
import { get } from "node:http";
import { join } from "node:path";
import { after, afterEach, before, describe, test } from "node:test";
import { Browser, button, DESKTOP, inspect, link, openConsole, PHONE, press, sees, tabTo, until } from "./browser.js";
import { Cluster } from "./cluster.js";

const MARKUP = `<img src=x onerror="document.title='markup'">`;

const cluster = new Cluster();
const browser = new Browser();

const position = (shop, group, name) => shop.getByRole("radiogroup", { name: group }).getByLabel(name);
const newest = (shop) => shop.frameLocator("iframe").getByRole("article").first();

/** Returns once the simulator has the new setting. */
async function flip(shop, action) {
  await Promise.all([shop.waitForResponse((response) => response.request().method() === "PUT"), action()]);
}

describe("the pages", () => {
  let printed;

  before(async () => {
    [printed] = await Promise.all([cluster.start(), browser.start()]);
  });
  afterEach(() => browser.closePages());
  after(() => Promise.all([browser.stop(), cluster.remove()]));

  test("a newcomer follows up's link, breaks payment by keyboard, and is charged once when it is back", async () => {
    const shop = await browser.open(printed.match(/break payment: (\S+)/)[1]);
    const operator = await openConsole(browser, cluster, 1, DESKTOP);
    await sees(shop.frameLocator("iframe"), "No orders yet.");

    await shop.getByRole("radio", { name: "In stock", checked: true }).waitFor();
    await tabTo(shop, position(shop, "Payment", "Working"));
    for (const _ of ["Slow", "Down"]) {
      await flip(shop, () => shop.keyboard.press("ArrowRight"));
    }
    await press(shop, button(shop, "Place order"));
    await sees(
      newest(shop),
      /Our payment provider isn't answering\.\s+Attempt \d+, next in \d+\ss\.\s+As of .*:\s+You have not been charged\./,
    );
    await inspect(shop, "shop-outage");

    await Promise.all(Array.from({ length: 40 }, (_, n) => cluster.place(`crowd-${n}`)));
    await sees(operator, /The payment provider is down for .*authorize/);
    await sees(operator, "41 in all");
    await sees(operator.locator(".u-legend").nth(2), /Moving\s*41/);
    await inspect(operator, "console-outage");

    await flip(shop, () => position(shop, "Payment", "Working").check());
    await sees(newest(shop), "You were charged $34.00.");
    assert.deepEqual(await cluster.payments(await newest(shop).locator("code").last().textContent()), [
      "authorize",
      "capture",
    ]);
  });

  test("on a phone, each kind of rejection says why", async () => {
    const shop = await browser.open(cluster.file.shop_url, PHONE);
    const rejected = async (why) => {
      await button(shop, "Place order").tap();
      await sees(newest(shop), new RegExp(`${why}\\s+You have not been charged\\.\\s*$`));
      await button(shop, "Start a new order").tap();
      await button(shop, "One more: Blue teapot").tap();
    };
    await shop.getByLabel("Card").selectOption("declined");
    await rejected("Your card was declined.");
    await shop.getByLabel("Card").selectOption("good");
    await shop.getByLabel("Address").selectOption("nowhere");
    await rejected("we can't deliver to this address.");
    await flip(shop, () => position(shop, "Teapots", "Sold out").tap());
    await rejected("is sold out.");
    await inspect(shop, "shop-phone");
    await flip(shop, () => position(shop, "Teapots", "In stock").tap());
  });

  test("the shopper's page shows text as text, forgets no token on reload, and says when one has expired", async () => {
    await Promise.all(Array.from({ length: 10 }, () => cluster.place("ada")));
    await cluster.place("ada", { sku: MARKUP, name: `${MARKUP}${"W".repeat(200)}` });
    const address = `${cluster.url(2)}/orders`;
    const page = await browser.open(`${address}#token=${cluster.token("ada")}`, PHONE);
    await sees(page, "You were charged $39.98.");
    assert.equal(page.url(), address);

    await until(async () =>
      (await cluster.ask("/v1/customers/ada/orders")).orders.every((it) => it.charge === "charged"),
    );
    await page.reload();
    await press(page, button(page, "Show older orders"));
    await page.locator("article:nth-of-type(11):focus").waitFor();
    await press(page, page.getByRole("article").filter({ hasText: MARKUP }).locator("summary"));
    await sees(page, `2 × ${MARKUP}`);
    assert.equal(await page.locator("img").count(), 0);
    await inspect(page, "orders-phone");

    await page.goto(`${address}#token=${cluster.token("grace", -60)}`);
    await sees(page, "This link is no longer valid.");
    assert.equal(await page.getByRole("article").count(), 0);
  });

  test("the console takes only the operator's key, and forgets it", async () => {
    const page = await browser.open(cluster.url(0));
    const type = async (key) => {
      await page.getByLabel("Operator's key").fill(key);
      await page.keyboard.press("Enter");
    };
    await type("wrong");
    await sees(page, "not one of this cluster's keys");
    await type(cluster.file.storefront_key);
    await sees(page, "needs the operator's key");
    await inspect(page, "sign-in");
    await type(` "${cluster.file.operator_key}", `);
    await press(page, button(page, "Sign out"));
    await sees(page, "Sign in to the console");
    assert.ok(!(await page.evaluate(() => JSON.stringify(sessionStorage))).includes(cluster.file.operator_key));
  });

  test("the shop sets the prices, signs only for its guests, and answers only its own page", async () => {
    const url = cluster.file.shop_url;
    const basket = {
      key: "k",
      name: "A",
      card: "good",
      undeliverable: false,
      items: [{ sku: "JASMINE-TEA", quantity: 1 }],
    };
    const post = async (type, body, cookie = "larkspur_guest=guest-0123456789ab") =>
      (
        await fetch(`${url}/api/orders`, {
          method: "POST",
          headers: { "content-type": type, cookie },
          body: JSON.stringify(body),
        })
      ).status;
    for (const items of [[{ ...basket.items[0], price: 1 }], [{ sku: "YACHT", quantity: 1 }], [null], [], null]) {
      assert.equal(await post("application/json", { ...basket, items }), 400, JSON.stringify(items));
    }
    assert.equal(await post("text/plain", basket), 415);
    assert.equal(await post("application/json", basket, "larkspur_guest=ada"), 403);

    const { token } = await (await fetch(`${url}/api/pass`, { headers: { cookie: "larkspur_guest=ada" } })).json();
    assert.match(JSON.parse(Buffer.from(token.split(".")[1], "base64url")).sub, /^guest-/);
    const [response] = await once(get(`${url}/api/pass`, { headers: { host: "shop.invalid" } }), "response");
    assert.equal(response.resume().statusCode, 403);
  });

  test("the console pages through a large fleet, and shows its zones and moves", async () => {
    const page = await openConsole(browser, cluster, 0, DESKTOP);
    const real = await cluster.status();
    const fleet = Array.from({ length: 102 }, (_, id) => ({ ...real.nodes[0], id, zone: id % 2 ? "west" : "east" }));
    fleet[1] = { ...fleet[1], state: "lost", up: false };
    const group = {
      service: "orders",
      shard: 7,
      state: "repairing",
      voters: [0, 1, 2],
      learners: [3],
      target: [0, 2, 3],
    };
    const moves = { ...real.moves, repairing: 1, groups: [group] };
    await page.route("**/v1/cluster", (route) =>
      route.fulfill({ json: { ...real, moves, nodes: fleet.slice(0, 100), next_cursor: "100" } }),
    );
    await page.route("**/v1/cluster?cursor=100", (route) =>
      route.fulfill({ json: { nodes: fleet.slice(100), next_cursor: null } }),
    );

    await link(page, "Nodes").click();
    await page.reload();
    await sees(page, "east: 50 of 50 up · west: 49 of 50 up");
    await sees(page.locator("tr", { hasText: "orders 7" }), "Repairing");
    await page.getByText("Next nodes").click();
    await sees(page, "Node 101");
  });

  test("when a node dies, its pages say so, the others show it, and the shop carries on", async () => {
    const [onDead, onLive] = [
      await openConsole(browser, cluster, 0, DESKTOP),
      await openConsole(browser, cluster, 1, PHONE),
    ];
    const shop = await browser.open(cluster.file.shop_url);
    await sees(shop.frameLocator("iframe"), "No orders yet.");
    process.kill(cluster.file.nodes[0].pid, "SIGKILL");

    await sees(onLive, "1 node did not answer. Stop no other node. Node 0.");
    await inspect(onLive, "console-phone");
    await link(onLive, "Nodes").tap();
    await sees(onLive, "2 of 3 up");
    await inspect(onLive, "nodes-phone");
    await sees(onDead, "What you see is from");
    await link(onDead, "Open node 1").waitFor();

    await button(shop, "Place order").click();
    await sees(newest(shop), "You were charged $34.00.");
  });

  test("an operator previews, replays and cancels dead letters by keyboard, and the shopper sees it", async () => {
    await cluster.run("down");
    await cluster.run("up", "--retry-budget=1s");
    // One provider at a time, since a gate that sees only failures holds back every order.
    await cluster.setFaults("warehouse", [{ fault: "refuse", operation: "reserve" }]);
    const cancelled = await cluster.place("cy", { name: MARKUP });
    await until(async () => (await cluster.payments(cancelled.id)).length > 0);
    await cluster.setFaults("payment", [{ fault: "refuse", operation: "authorize" }]);
    const [replayed] = await Promise.all([cluster.place("ann"), cluster.place("bo")]);
    const shopper = await browser.open(`${cluster.url(1)}/orders#token=${cluster.token("ann")}`);
    const page = await openConsole(browser, cluster, 0, DESKTOP);
    await sees(shopper, /We've paused your order\.[\s\S]*You have not been charged\./);
    await inspect(shopper, "orders-stuck");

    await press(page, link(page, "Dead letters"));
    const cause = (name) => page.getByRole("row", { name }).first();
    await cause(/Payment unavailable payment 2/).waitFor();
    await press(page, button(cause(/Warehouse unavailable stock 1/), "Preview"));
    await press(page, link(page, cancelled.id));
    await sees(page, MARKUP);
    await inspect(page, "order");
    await Promise.all([cluster.setFaults("payment", []), cluster.setFaults("warehouse", [])]);
    await press(page, button(page, "Cancel…"));
    await press(page, button(page, "Cancel order"));
    await sees(page, "Hold released");
    assert.deepEqual(await cluster.payments(cancelled.id), ["authorize", "void"]);

    await press(page, link(page, "Dead letters"));
    await press(page, button(cause(/Payment unavailable/), "Cancel…"));
    await button(page, "Cancel 2 orders").waitFor();
    await inspect(page, "preview");
    await page.keyboard.press("Escape");
    await until(() => cluster.gatesAreOpen());
    await press(page, button(cause(/Payment unavailable/), "Replay…"));
    await press(page, button(page, "Replay 2 orders"));
    await page.getByRole("row", { name: /Replay.*2 of 2 Sent again/ }).waitFor();
    await sees(page, "No dead letters.");
    await inspect(page, "jobs");
    await sees(shopper, "You were charged $39.98.");
    assert.deepEqual(await cluster.payments(replayed.id), ["authorize", "capture"]);

    await press(page, link(page, "Orders"));
    await page.getByLabel("Customer").fill(" ann ");
    await page.keyboard.press("Enter");
    await press(page, link(page, replayed.id));
    await sees(page.getByRole("list", { name: "History" }), /Order placed.*Stuck.*Replayed.*Authorized.*Captured/s);
  });

  test("no page failed or asked another host, and no secret was in a URL or a log", () => {
    assert.deepEqual(browser.errors, []);
    assert.deepEqual(new Set(browser.requested.map((url) => new URL(url).hostname)), new Set(["127.0.0.1"]));
    const folder = join(cluster.dir, "logs");
    const written = [...browser.requested, ...readdirSync(folder).map((log) => readFileSync(join(folder, log)))].join(
      "\n",
    );
    // The last is how every JWT begins.
    for (const secret of [cluster.file.operator_key, cluster.file.storefront_key, cluster.file.token_key, "eyJ"]) {
      assert.ok(!written.includes(secret));
    }
  });
});
