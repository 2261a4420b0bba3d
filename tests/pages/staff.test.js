// Support and the engineer on call, each under their own name behind an authenticating proxy, during a sale.
import assert from "node:assert/strict";
import { generateKeyPairSync, randomUUID, sign } from "node:crypto";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer, request } from "node:http";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { parseMoney } from "../../server/src/main/resources/larkspur/pages/format.js";
import { Browser, button, DESKTOP, inspect, link, PHONE, sees, showing, until } from "./browser.js";
import { Cluster } from "./cluster.js";
import { POSTGRES, SearchExample } from "./search-example.js";

const ISSUER = "https://login.example.com";
const { publicKey, privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
const cluster = new Cluster(1400);
const browser = new Browser();
const search = POSTGRES ? new SearchExample() : null;
const proxies = [];
let sale;

function tokenOf(sub, scope) {
  const claims = { iss: ISSUER, aud: "orders", sub, scope, exp: Math.floor(Date.now() / 1000) + 3600 };
  const signed = [{ alg: "RS256" }, claims]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  return `${signed}.${sign("sha256", Buffer.from(signed), privateKey).toString("base64url")}`;
}

async function consoleOf(name, scope, hash, device = DESKTOP) {
  const authorization = `Bearer ${tokenOf(name, scope)}`;
  const proxy = createServer((asked, answer) => {
    const options = { method: asked.method, headers: { ...asked.headers, authorization } };
    const onward = request(cluster.url(0) + asked.url, options, (given) =>
      given.pipe(answer.writeHead(given.statusCode, given.headers)),
    );
    asked.pipe(onward.on("error", () => answer.destroy()));
  }).listen(0, "127.0.0.1");
  proxies.push(proxy);
  await once(proxy, "listening");
  return browser.open(`http://127.0.0.1:${proxy.address().port}/console#/${hash}`, device);
}

async function send(method, path, bearer, headers = {}) {
  const options = {
    method,
    headers: { authorization: `Bearer ${bearer}`, "idempotency-key": randomUUID(), ...headers },
  };
  const body = path.endsWith("/refunds") ? Buffer.from("{}") : undefined;
  const answer = await fetch(cluster.url(2) + path, { ...options, body });
  assert.ok(answer.ok, await answer.clone().text());
  return answer.json();
}

const pathOf = (order) => `/v1/customers/${order.customer}/orders/${order.id}`;

async function reaches(order, condition) {
  await until(async () => condition(await cluster.ask(pathOf(order))));
  return cluster.ask(pathOf(order));
}

before(async () => {
  await Promise.all([cluster.start("--retry-budget=3s"), browser.start(), search?.start()]);
  const jwks = join(cluster.dir, "jwks.json");
  writeFileSync(jwks, JSON.stringify({ keys: [publicKey.export({ format: "jwk" })] }));
  const feed = search ? [`feed=${search.url}`, `feed-secret=${search.secret}`] : [];
  await cluster.run("settings", `staff-issuer=${ISSUER}`, "staff-audience=orders", `staff-jwks=${jwks}`, ...feed);
  await until(async () => !search || (await cluster.status()).feed.shards_on === 3);
  sale = setInterval(() => cluster.place(`shopper-${randomUUID()}`), 100);
});

afterEach(async () => {
  await browser.closePages();
  assert.deepEqual(browser.errors, []);
});

after(async () => {
  clearInterval(sale);
  await browser.stop();
  for (const proxy of proxies) {
    proxy.close().closeAllConnections();
  }
  await cluster.remove();
  search?.stop();
});

test("amounts are read as people type them, unless they could mean two things", () => {
  const cases = {
    "USD en-US": {
      "$5.00": 500,
      "5 usd": 500,
      "5,50": 550,
      "1,000.00": 100_000,
      "1,000": 100_000,
      ".5": 50,
      "1.000": null,
      "€5": null,
      "-5": null,
      "1,00,0": null,
      "1.2.3": null,
      "0,500": null,
      $: null,
    },
    "EUR de-DE": {
      "39,98\u00a0€": 3998,
      "1.000,5": 100_050,
      "1.000": 100_000,
      "1,000": null,
      "12.50": 1250,
      "1 000,00": 100_000,
    },
    "JPY en-US": { "¥1,500": 1500, "１５００": 1500, 15.5: null },
    "KWD en-US": { "1.500": 1500, "1,500": null, "1,500.250": 1_500_250 },
    "INR en-IN": { "₹1,23,456.00": 12_345_600 },
  };
  for (const [reader, amounts] of Object.entries(cases)) {
    for (const [typed, expected] of Object.entries(amounts)) {
      assert.equal(parseMoney(typed, ...reader.split(" ")), expected, `${typed} in ${reader}`);
    }
  }
});

test("an amount is read as the reader's locale writes it", () => {
  for (const locale of ["en-US", "de-DE", "he-IL", "ar-EG", "fa-IR", "bn-BD"]) {
    for (const [currency, amount, minorUnits] of [
      ["USD", 1212.5, 121250],
      ["JPY", 1212, 1212],
      ["KWD", 1.25, 1250],
    ]) {
      const written = new Intl.NumberFormat(locale, { style: "currency", currency }).format(amount);
      assert.equal(parseMoney(written, currency, locale), minorUnits, `${written} in ${locale}`);
    }
  }
});

test("support finds an order by its number, refunds it under their own name, and the shopper sees neither name nor notes", async () => {
  const lines = [{ sku: "MUG", quantity: 2, unit_price: 1999, metadata: { seller: "s_17" } }];
  const placed = await cluster.place("ada", { lines, reference: "SO-1042 ü", private_metadata: { risk: "0.93" } });
  const { payment_reference } = await reaches(placed, (order) => order.charge === "charged");

  const reader = await consoleOf("rita", "read", `orders/ada/${placed.id}`);
  await sees(reader, "SO-1042 ü");
  await sees(reader, "0.93");
  assert.equal(await button(reader, /Refund|Sign out/).count(), 0);

  const page = await consoleOf("sam <b>", "read refund", `orders/ada/${placed.id}`);
  await button(page, "Refund…").click();
  await page.getByLabel("Amount in USD").fill("$12,50");
  await button(page, "Refund order").click();
  await sees(page, "Refund of $12.50 asked for (paid) by sam <b>");
  await send("POST", `${pathOf(placed)}/refunds`, cluster.file.storefront_key, { "acting-for": "tom" });
  await sees(page, "Refund of $27.48 asked for (paid) by the storefront's key, for tom");
  await sees(page, "Confirmed, refunded");
  await inspect(page, "staff-order");
  await link(page, "Actions").click();
  await page.getByRole("row", { name: /Refund ord_\w+ sam <b>/ }).waitFor();
  await inspect(page, "staff-actions");

  for (const path of [pathOf(placed), "/v1/customers/ada/orders"]) {
    const seen = JSON.stringify(await send("GET", path, cluster.token("ada")));
    assert.match(seen, /SO-1042/);
    assert.doesNotMatch(seen, /risk|sam|actions/);
  }
  await send("POST", "/v1/customers/ada/erase", tokenOf("olga", "operate"));
  const erased = await cluster.ask(pathOf(placed));
  assert.deepEqual([erased.private_metadata, erased.reference, erased.actions.length], [undefined, "SO-1042 ü", 2]);
  assert.equal((await cluster.ask("/v1/actions")).actions[0].by, "staff:olga");

  if (search) {
    const row = `SELECT id, status, refunded, sellers FROM orders WHERE reference = 'SO-1042 ü' AND payment_reference = '${payment_reference}'`;
    await until(() => search.query(row) === `${placed.id}|confirmed|3998|{}`);
    assert.equal(
      search.query("SELECT author FROM events WHERE kind = 'refund.paid' ORDER BY amount"),
      "staff:sam <b>\nstorefront:tom",
    );
  }
});

test("an order's id in the customer's field leads to the order", async () => {
  const placed = await cluster.place("bea", { reference: "SO-1043" });
  const page = await consoleOf("rita", "read", `orders/${placed.id}`);
  await link(page, "Open that order").click();
  await sees(page, "SO-1043");
});

test("the empty file of a failed download shuts no staff out", async () => {
  const jwks = join(cluster.dir, "failed.json");
  writeFileSync(jwks, "");
  await assert.rejects(cluster.run("settings", `staff-jwks=${jwks}`), /is empty/);
  assert.equal((await send("GET", "/v1/me", tokenOf("rita", "read"))).by, "staff:rita");
});

test("a stuck order's timeline says who replayed it in bulk and who cancelled it, also on a phone with large text", async () => {
  await cluster.setFaults("payment", [{ fault: "refuse", operation: "authorize", match: "tok_odd" }]);
  const placed = await cluster.place("bob", { payment_token: "tok_odd", metadata: { seller: "s_9" } });
  await reaches(placed, (order) => order.status === "stuck");
  const headers = { authorization: `Bearer ${tokenOf("olga", "operate")}` };
  await fetch(`${cluster.url(1)}/v1/replays`, { method: "POST", headers, body: Buffer.from("{}") });
  await reaches(placed, (order) => order.replays === 1);
  await send("POST", `${pathOf(placed)}/cancel`, tokenOf("carl", "cancel"));
  await cluster.setFaults("payment", []);

  const page = await consoleOf("rita", "read", `orders/bob/${placed.id}`, PHONE);
  await sees(page, "Replay asked for by olga");
  await sees(page, "Cancellation asked for by carl");
  await page.evaluate(() => document.documentElement.style.setProperty("font-size", "200%"));
  await inspect(page, "staff-order-large");
  if (search) {
    await until(
      () => search.query("SELECT id, status FROM orders WHERE sellers @> '{s_9}'") === `${placed.id}|cancelled`,
    );
  }
});

test("staff see that a payment waits for its shopper, and are not offered to pass that", async () => {
  const placed = await cluster.place("di", { payment_token: "tok_challenge", payment: { interactive: true } });
  const page = await consoleOf("fay", "read pass:payment", `orders/di/${placed.id}`);
  await sees(page, "Waits for the shopper or the bank to confirm the payment");
  assert.equal(await button(page, "Pass payment…").count(), 0);
  await send("POST", `${pathOf(placed)}/cancel`, cluster.file.storefront_key);
  await sees(page, "Closed");
});

test("an analyst finds an order that waits for her, and can pass only her own wait, whose author the shopper does not see", async () => {
  // biome-ignore lint/suspicious/noThenProperty: the API names this field
  const terms = (name, before, timeout) => ({ name, before, timeout, then: "pass" });
  const waits = [terms("grace", "payment", "1s"), terms("fraud", "stock", "1h"), terms("seller", "shipping", "1h")];
  const placed = await cluster.place("cy", { waits });
  await reaches(placed, (order) => order.waits[1].state === "open");
  const listed = (names) => until(() => !search || search.query("SELECT name FROM open_waits") === names);
  await listed("fraud");

  const page = await consoleOf("fay", "read pass:fraud", "waits/seller");
  await sees(page, "No order is in a wait named seller.");
  await page.getByLabel("Name of the wait").fill(" Fraud ");
  await button(page, "Find").click();
  await sees(page, "before stock");
  await inspect(page, "staff-open-waits");
  await page.getByRole("link", { name: placed.id }).click();
  await sees(page, "The wait grace ran out of time");
  assert.equal(await button(page, "Pass seller…").count(), 0);
  assert.equal(await button(page, "Amend at fraud…").count(), 0);
  await button(page, "Pass fraud…").click();
  await page.getByLabel("A note").fill("Address checked");
  await button(page, "Pass wait").click();
  await sees(page, "Passed by fay");
  await sees(page, "Address checked");
  await inspect(page, "staff-waits");
  await listed("seller");

  const { actions } = await cluster.ask(pathOf(placed));
  assert.deepEqual(
    actions.map(({ verb, subject, by }) => [verb, subject, by]),
    [["pass", "fraud", "staff:fay"]],
  );
  assert.doesNotMatch(JSON.stringify(await send("GET", pathOf(placed), cluster.token("cy"))), /fay/);
  await send("POST", `${pathOf(placed)}/cancel`, cluster.file.storefront_key);
  await listed("");
});

test("support drops a line and corrects the address in a grace period", async () => {
  const placed = await cluster.place("gil", {
    lines: [
      { sku: "TEAPOT", quantity: 2, unit_price: 1000 },
      { sku: "CUP", quantity: 1, unit_price: 300 },
    ],
    adjustments: [{ kind: "discount", amount: -230 }],
    // biome-ignore lint/suspicious/noThenProperty: the API names this field
    waits: [{ name: "grace", before: "shipping", timeout: "1h", then: "pass" }],
  });
  const page = await consoleOf("sam", "read pass:grace amend", `orders/gil/${placed.id}`);
  await button(page, "Amend at grace…").click();
  await button(page, "Amend and pass").click();
  await sees(page, "Nothing is changed yet.");
  await page.getByLabel("Units of CUP").fill("0");
  await page.getByLabel("Discount").fill("2");
  await page.getByText("Another address").click();
  await page.getByLabel("City").fill("Leeds");
  await inspect(page, "staff-amendment");
  await button(page, "Amend and pass").click();
  await sees(page, "Passed by sam");

  const { total, ship_to } = await reaches(placed, (order) => order.charge === "charged");
  assert.deepEqual([total, ship_to], [1800, { ...placed.ship_to, city: "Leeds" }]);
});

test("a provider's slow minute still shows after a reload, beside each node and shard", async () => {
  await cluster.setFaults("warehouse", [{ fault: "slow", operation: "book", delay_ms: 1500 }]);
  await reaches(await cluster.place("eve"), (order) => order.charge === "charged");
  await cluster.setFaults("warehouse", []);
  await until(async () => {
    const { kinds } = await cluster.ask("/v1/latency");
    const book = kinds.find(({ kind }) => kind === "provider_p99").slowest.find(({ of }) => of === "warehouse-r0 book");
    return Math.max(...book.ms) >= 1500;
  });

  for (const device of [DESKTOP, PHONE]) {
    const page = await consoleOf("olga", "read", "latency", device);
    await sees(page, "Answers by shard");
    await page.reload();
    await page.locator("section", { hasText: "Calls by provider" }).getByText(/^All/).click();
    await page.getByRole("row", { name: /Warehouse-r0 book.* \d,\d{3} ms/ }).waitFor();
    assert.ok((await showing(page, "Shard 2")) > 0 && (await showing(page, "Node 1")) > 0);
    await inspect(page, `staff-latency-${device.viewport.width}`);
  }
});
