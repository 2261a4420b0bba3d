// The pages as part of a shop's own site: behind its proxy, read from its origin, and after the sale.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request } from "node:http";
import { after, afterEach, before, test } from "node:test";
import { Browser, button, inspect, link, openConsole, sees, showing, until } from "./browser.js";
import { Cluster } from "./cluster.js";

const PREFIX = "/any/path";

const cluster = new Cluster(1000);
const browser = new Browser();
/** Serves node 0 under the prefix, and an empty page anywhere else. */
const site = createServer((incoming, outgoing) => {
  if (incoming.url.startsWith(`${PREFIX}/`)) {
    const { method, headers } = incoming;
    const passed = request(cluster.url(0) + incoming.url.slice(PREFIX.length), { method, headers }, (answer) =>
      answer.pipe(outgoing.writeHead(answer.statusCode, answer.headers)),
    );
    incoming.pipe(passed).on("error", () => outgoing.destroy());
  } else {
    outgoing.writeHead(200, { "content-type": "text/html" }).end("<title>Our shop</title>");
  }
}).listen(process.env.FIRST_PORT ? Number(process.env.FIRST_PORT) + 1150 : 0, "127.0.0.1");
const origin = () => `http://127.0.0.1:${site.address().port}`;

before(() => Promise.all([cluster.start(), browser.start(), site.listening || once(site, "listening")]));
afterEach(() => browser.closePages());
after(() => Promise.all([browser.stop(), cluster.remove(), site.close()]));

async function charged(customer, fields) {
  const order = await cluster.place(customer, fields);
  await until(async () => (await cluster.ask(`/v1/orders/${order.id}`)).charge === "charged");
  return order;
}

test("behind a proxy, the shopper's page shows tracking that comes later", async () => {
  const order = await charged("ada");
  const page = await browser.open(`${origin()}${PREFIX}/orders/#token=${cluster.token("ada")}`);
  await page.getByText("Details and history").click();

  await cluster.addShipment(order, { carrier: "<b>DHL</b>", tracking_number: "JD01" });

  await sees(page, "<b>DHL</b> JD01");
  await inspect(page, "shipment");
});

test("behind a proxy, an operator erases a customer from the console", async () => {
  const order = await charged("bob", { name: "Bob Leaver", metadata: { note: "Ring twice" } });
  const page = await openConsole(browser, { url: () => origin() + PREFIX, file: cluster.file }, 0);
  await page.goto(`${origin()}${PREFIX}/console#/orders/bob`);

  await button(page, "Erase customer…").click();
  await inspect(page, "erase");
  await button(page, "Erase for good").click();
  await page.getByRole("dialog").waitFor({ state: "detached" });
  await sees(page, "This customer was erased.");
  await link(page, order.id).click();

  await sees(page, "No longer on record");
  assert.equal(await showing(page, /Bob Leaver|Ring twice/), 0);
});

test("no page asked for anything outside the proxy's path", () => {
  assert.deepEqual(
    browser.requested.filter((url) => !url.startsWith(`${origin()}${PREFIX}/`)),
    [],
  );
  assert.deepEqual(browser.errors, []);
});

test("a shop's own page reads with a token only once its origin is listed, and sees the token expire", async () => {
  const order = await charged("cy");
  const page = await browser.open(`${origin()}/account`);
  const read = (token, headers = {}) =>
    page.evaluate(
      ([url, headers]) =>
        fetch(url, { headers }).then(
          (answer) => `${answer.status} ${answer.headers.get("etag")}`,
          () => "blocked",
        ),
      [`${cluster.url(0)}/v1/customers/cy/orders/${order.id}`, { authorization: `Bearer ${token}`, ...headers }],
    );
  assert.equal(await read(cluster.token("cy")), "blocked");

  await cluster.run("settings", `allowed-origins=${origin()}`);

  await until(async () => (await read(cluster.token("cy"))) !== "blocked");
  const [status, tag] = (await read(cluster.token("cy"))).split(" ");
  assert.equal(status, "200");
  assert.equal(await read(cluster.token("cy"), { "if-none-match": tag }), `304 ${tag}`);
  assert.equal(await read(cluster.token("cy", -60)), "401 null");
});
