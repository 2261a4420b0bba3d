// What the console shows of the nodes' health report, on real processes beside healthy orders.
import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Browser, button, DESKTOP, inspect, link, openConsole, PHONE, sees, showing, until } from "./browser.js";
import { Cluster } from "./cluster.js";

const ALL_CLEAR = "Nothing needs attention";

const cluster = new Cluster(1200);
const browser = new Browser();
let customers = 0;
/** @type {() => Promise<void>} */
let stopSale = async () => {};

before(() => Promise.all([cluster.start("--retry-budget=20s"), browser.start()]));
beforeEach(() => until(() => cluster.isAllClear()));
afterEach(async () => {
  await Promise.all([
    stopSale(),
    browser.closePages(),
    cluster.setFaults("payment", []),
    cluster.setFaults("warehouse", []),
  ]);
  assert.deepEqual(browser.errors, []);
});
after(() => Promise.all([browser.stop(), cluster.remove()]));

/** About 20 orders a second, until the test ends. */
function startSale() {
  let selling = true;
  const sale = (async () => {
    while (selling) {
      await Promise.all([cluster.place(`shopper-${customers++}`), setTimeout(50)]);
    }
  })();
  stopSale = () => {
    selling = false;
    return sale;
  };
}

/**
 * @param {import("playwright-core").Page} page
 * @param {string} token
 */
async function refundNewOrder(page, token) {
  const { customer, id } = await cluster.place(`returning-${customers++}`, { payment_token: token });
  await page.goto(`${cluster.url(0)}/console#/orders/${customer}/${id}`);
  await button(page, "Refund…").click();
  await button(page, "Refund order").click();
  return id;
}

/** @param {string} name */
const openView = (page, name) => link(page.getByRole("navigation"), name).click();

test("refunds that fail beside healthy orders are named in every view, and by status", async () => {
  startSale();
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  await sees(page, ALL_CLEAR);
  await inspect(page, "health-all-clear");
  await cluster.setFaults("payment", [{ fault: "refuse", operation: "refund" }]);

  const id = await refundNewOrder(page, "tok_1");
  await sees(page, "The refund is recorded, but has not been paid yet.");
  await inspect(page, "health-refund-waits");
  await button(page, "Go back").click();
  for (const view of ["Orders", "Dead letters", "Nodes", "Refunds", "Overview"]) {
    await openView(page, view);
    await sees(page, "The payment provider is down for refund.");
  }
  await sees(page, "The oldest refund has waited");
  assert.equal(await showing(page, ALL_CLEAR), 0);
  await inspect(page, "health-refunds-fail");
  assert.match(await cluster.statusInTrouble(), /CRITICAL +The payment provider is down for refund/);
  await openView(page, "Refunds");
  await sees(page, id);

  await cluster.setFaults("payment", []);
  await sees(page, "No refund is pending.");
  await openView(page, "Overview");
  await sees(page, ALL_CLEAR);
});

test("an outage is named with no traffic", async () => {
  const page = await openConsole(browser, cluster, 0, PHONE);
  await cluster.setFaults("payment", [{ fault: "refuse" }]);
  await sees(page, /The payment provider is down for .*authorize/);
  assert.equal(await showing(page, ALL_CLEAR), 0);
  await inspect(page, "health-idle-outage");
});

test("slow authorizations are named", async () => {
  startSale();
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  await cluster.setFaults("payment", [{ fault: "slow", operation: "authorize", delay_ms: 8000 }]);
  await sees(page, "Half of the answers took 8 s or more");
  assert.equal(await showing(page, ALL_CLEAR), 0);
  await inspect(page, "health-slow-provider");
});

test("a node that is mostly paused is not shown as ready", async () => {
  startSale();
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  await openView(page, "Nodes");
  const { pid } = cluster.file.nodes[2];
  let pausing = true;
  const pauses = (async () => {
    while (pausing) {
      process.kill(pid, "SIGSTOP");
      await setTimeout(600);
      process.kill(pid, "SIGCONT");
      await setTimeout(150);
    }
  })();
  try {
    await sees(page, "A node has lately stood still");
    await page.getByRole("row", { name: /Node 2.*Needs attention/ }).waitFor();
    await inspect(page, "health-paused-node");
  } finally {
    pausing = false;
    await pauses;
  }
});

test("a bulk replay during an outage does not read as finished with no dead letters", async () => {
  await cluster.setFaults("warehouse", [{ fault: "refuse" }]);
  await Promise.all(Array.from({ length: 20 }, () => cluster.place(`parked-${customers++}`)));
  await until(async () => (await cluster.status()).backlog.stuck === 20);
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  await openView(page, "Dead letters");
  await button(page, "Replay…").click();
  await button(page, "Replay 20 orders").click();

  await page.getByRole("row", { name: /20 of 20 Sent again/ }).waitFor();
  await sees(page, "20 replayed orders have not settled yet.");
  await sees(page, /The warehouse is down for/);
  assert.deepEqual([await showing(page, "No dead letters"), await showing(page, "Finished")], [0, 0]);
  await inspect(page, "health-replay-in-outage");

  await cluster.setFaults("warehouse", []);
  await until(async () => (await cluster.status()).backlog.moving === 0);
  await cluster.run("dead-letters", "replay", "--all", "--yes");
});

test("a node of a release without the report gives no all-clear", async () => {
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  await sees(page, ALL_CLEAR);
  await until(() => cluster.run("status", "--check").catch(() => false));
  await page.route("**/v1/health", (route) => route.fulfill({ status: 404, json: { code: "not_found" } }));
  await sees(page, "The state of the cluster is unknown.");
  assert.equal(await showing(page, ALL_CLEAR), 0);
});

// It comes last, since its finding stays for an hour.
test("a refund that the provider turns down is shown as a failure, and can be found", async () => {
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  const id = await refundNewOrder(page, "tok_norefund");
  await sees(page, "The payment provider turned the refund down.");
  await inspect(page, "health-refund-turned-down");
  await button(page, "Go back").click();
  await sees(page, "A refund has failed.");

  await link(page, "See refunds").click();
  await page.getByRole("row", { name: new RegExp(`${id}.*39.98`) }).waitFor();
  await inspect(page, "health-failed-refunds");
});
