// The console never calls an action a failure that may have run, and never shows an old state as the present one.
import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import {
  atOnce,
  Browser,
  button,
  clickJustAfter,
  DESKTOP,
  inspect,
  link,
  openConsole,
  PHONE,
  press,
  ready,
  sees,
  showing,
  until,
  watchChanges,
} from "./browser.js";
import { Cluster } from "./cluster.js";

const FAILED = "That didn't work";

const cluster = new Cluster(800);
const browser = new Browser();
const jobRow = (page, name) => page.getByRole("row", { name }).first();
let customers = 0;
/** The cluster's state before any test has broken something. */
let healthy;
let allClear;

before(async () => {
  await Promise.all([cluster.start("--retry-budget=1s"), browser.start()]);
  await until(async () => {
    [healthy, allClear] = await Promise.all([cluster.status(), cluster.ask("/v1/health")]);
    return allClear.status === "ok" && healthy.nodes.every((node) => node.ready);
  });
});
afterEach(async () => {
  await Promise.all([browser.closePages(), cluster.setFaults("payment", [])]);
  await cluster.run("dead-letters", "cancel", "--reason=payment_unavailable", "--yes");
});
after(() => Promise.all([browser.stop(), cluster.remove()]));

async function park(count) {
  await cluster.setFaults("payment", [{ fault: "refuse", operation: "authorize" }]);
  const orders = await Promise.all(Array.from({ length: count }, () => cluster.place(`parked-${customers++}`)));
  await until(async () => (await cluster.status()).backlog.stuck === count);
  return orders;
}

async function openLetters(device = DESKTOP) {
  const page = await openConsole(browser, cluster, 0, device);
  await link(page, "Dead letters").click();
  await sees(page, "By cause");
  return page;
}

/** Has the page's lists of jobs answered with what `list` gives for cancellations. */
function serveJobs(page, list) {
  return page.route(/\/v1\/(replays|cancellations|dismissals)(\/cancel_1)?$/, (route) => {
    const { jobs, unanswered_shards = [] } = list();
    const path = route.request().url();
    return route.fulfill({
      json: path.endsWith("cancel_1")
        ? jobs[0]
        : { jobs: path.endsWith("cancellations") ? jobs : [], unanswered_shards },
    });
  });
}

const JOB = {
  id: "cancel_1",
  verb: "cancel",
  filter: { service: null, reason: null },
  state: "running",
  started_at: "2027-01-05T10:00:00.000Z",
  sequence: 1,
  matched: 9,
  done: 4,
  refused: 0,
  missing_shards: [],
  unanswered_shards: [],
};

test("a bulk cancellation whose reply is lost may have started, and its job shows", async () => {
  await park(2);
  const page = await openLetters();
  await button(page, "Cancel…").click();
  await button(page, "Cancel 2 orders").waitFor();
  await page.route("**/v1/cancellations", (route) =>
    route.request().method() === "POST" ? route.fetch().then(() => route.abort()) : route.continue(),
  );
  const listed = page.waitForRequest((it) => it.method() === "GET" && it.url().endsWith("/v1/cancellations"));
  await button(page, "Cancel 2 orders").click();

  await sees(page, "It may have started.");
  assert.equal(await showing(page, FAILED), 0);
  await listed;
  await button(page, "Go back").click();
  await jobRow(page, /Cancel.*2 of 2/).waitFor();
});

test("a job shows though its dialog was left before the reply came", async () => {
  await park(3);
  const page = await openLetters();
  await button(page, "Cancel…").click();
  await button(page, "Cancel 3 orders").waitFor();
  await page.route("**/v1/cancellations", (route) =>
    route.request().method() === "POST" ? route.fetch() : route.continue(),
  );
  // With the time of day held still, the list that is due every 20 s never comes.
  await page.clock.setFixedTime(Date.now());
  await button(page, "Cancel 3 orders").click();
  await button(page, "Go back").click();

  await jobRow(page, /Cancel.*3 of 3/).waitFor();
});

test("an order that was cancelled leaves the preview, and a replay of it says that it did nothing", async () => {
  const [first, second] = await park(2);
  const page = await openLetters();
  await button(page, "Preview").click();
  await link(page, first.id).click();
  await button(page, "Replay…").click();
  await cluster.run("dead-letters", "cancel", `payment~${first.customer}~${first.id}`);
  await button(page, "Replay order").click();
  await sees(page, "Nothing was replayed: the order is cancelled");

  await page.goBack();
  await link(page, second.id).waitFor();
  assert.equal(await showing(page, first.id), 0);
  assert.equal(await page.locator("dialog").count(), 0);
  assert.equal((await cluster.ask("/v1/actions?limit=1")).actions[0].verb, "cancel");
});

test("the overview warns of an order that slow providers have kept waiting", async () => {
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  const setLatency = (name, latency_ms) =>
    fetch(`${cluster.file[`${name}_url`]}/sim/settings`, { method: "PUT", body: JSON.stringify({ latency_ms }) });
  const [slow, prompt] = [8000, 0].map((ms) => ({ p50: ms, p99: ms }));
  await setLatency("payment", { authorize: slow });
  await setLatency("warehouse", { reserve: slow, book: slow });
  await cluster.place("waiting");
  await sees(page, "The oldest pending order has waited");
  await setLatency("payment", { authorize: prompt });
  await setLatency("warehouse", { reserve: prompt, book: prompt });
  await until(async () => (await cluster.status()).oldest_pending_ms === 0);
});

test("an order whose capture was dismissed says so, and offers no action", async () => {
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  const placed = await cluster.place("dismissed");
  const history = [{ step: "payment", outcome: "dismissed", at: placed.accepted_at }];
  const order = { ...placed, status: "confirmed", step: "done", charge: "failed", history };
  await page.route(`**/dismissed/orders/${order.id}`, (route) => route.fulfill({ json: order }));
  await page.goto(`${page.url().split("#")[0]}#/orders/dismissed/${order.id}`);
  await sees(page, "An operator has dismissed this order's capture");
  assert.equal(await button(page, /Replay…|Dismiss…/).count(), 0);
});

test("refused captures are called unpaid, and can be dismissed but not cancelled", async () => {
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  const order = { ...(await cluster.place("unpaid")), status: "confirmed", step: "done", charge: "failed" };
  const causes = [{ service: "payment", reason: "provider_refused", count: 3 }];
  await page.route("**/v1/dead-letters/causes", (route) => route.fulfill({ json: { total: 3, causes } }));
  await page.route("**/v1/dismissals?dry_run=true", async (route) =>
    route.fulfill({ json: { ...(await (await route.fetch()).json()), matched: 3 } }),
  );
  await page.route("**/unpaid/orders?*", (route) => route.fulfill({ json: { orders: [order], next_cursor: null } }));
  await link(page, "Dead letters").click();
  await sees(page, "booked and not paid for");
  assert.equal(await button(page, "Cancel…").count(), 0);
  await button(page, "Dismiss…").click();
  await button(page, "Dismiss 3 orders").click();
  await jobRow(page, /Dismiss.*Provider refused.*Finished/).waitFor();
  await inspect(page, "console-dismissed");

  await page.goto(`${cluster.url(0)}/console#/orders/unpaid`);
  await sees(page, "Confirmed, not paid");
});

test("while shards don't answer, a job keeps its last known state or is unknown", async () => {
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  let list = { jobs: [], unanswered_shards: [0, 1, 2] };
  await serveJobs(page, () => list);
  await link(page, "Dead letters").click();
  await sees(page, "The jobs are not known yet.");

  const partly = { jobs: [{ ...JOB, unanswered_shards: [1] }], unanswered_shards: [1] };
  list = partly;
  await jobRow(page, /At least 4 of 9.*Unknown/).waitFor();
  list = { jobs: [{ ...JOB, state: "finished", done: 9 }] };
  await jobRow(page, /9 of 9 Finished/).waitFor();

  list = { ...partly, jobs: [{ ...partly.jobs[0], id: "cancel_2", sequence: 2 }, ...partly.jobs] };
  await page.clock.setFixedTime(Date.now() + 21_000);
  await jobRow(page, /Unknown/).waitFor();
  assert.equal(await jobRow(page, /9 of 9 Finished/).count(), 1);
});

test("a stop that got no decision is reported only while its job runs, and keeps the focus on the page", async () => {
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  let job = JOB;
  await serveJobs(page, () => ({ jobs: [job] }));
  const detail = "A shard did not answer. Send it again, with the same Idempotency-Key if it has one.";
  await page.route("**/stop", (route) => route.fulfill({ status: 503, json: { detail } }));
  await link(page, "Dead letters").click();
  await button(page, "Stop").click();
  await sees(page, "A shard did not answer.");
  assert.equal(await showing(page, "Idempotency-Key"), 0);

  job = { ...JOB, state: "finished", done: 9 };
  await jobRow(page, /Finished/).waitFor();
  assert.equal(await showing(page, "A shard did not answer."), 0);
  assert.equal(await page.evaluate(() => document.activeElement.id), "jobs");
});

test("a job's Stop takes no click as it appears, which may be under the pointer that has started the job", async () => {
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  await serveJobs(page, () => ({ jobs: [JOB] }));
  await page.route("**/stop", (route) => route.fulfill({ json: JOB }));
  const sent = watchChanges(page);

  await clickJustAfter(page, button(page, "Stop"), () => link(page, "Dead letters").click());
  await page.waitForResponse("**/v1/cluster");
  assert.deepEqual(sent, []);

  await Promise.all([page.waitForRequest("**/stop"), button(page, "Stop").click()]);
});

test("the search shows the customer that it lists, and takes an id of dots calmly", async () => {
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  await page.goto(`${cluster.url(0)}/console#/orders/unpaid`);
  await page.getByLabel("Customer").fill("somebody-else");
  await page.getByRole("heading", { name: "Orders of unpaid" }).waitFor();
  await page.getByRole("row").nth(1).getByRole("link").click();
  await sees(page, "Timeline");
  assert.equal(await page.getByLabel("Customer").inputValue(), "unpaid");

  const orderField = page.getByRole("textbox", { name: "Order" });
  const { id } = await cluster.place("known-by-id");
  await page.getByLabel("Customer").fill("");
  await orderField.fill(id);
  await orderField.press("Enter");
  await sees(page, id);

  await orderField.fill(".");
  await page.keyboard.press("Enter");
  await sees(page, "only dots");
});

test("every view's tab is on a phone's screen, whatever the count of dead letters", async () => {
  const page = await openConsole(browser, cluster, 0, PHONE);
  const real = await cluster.status();
  await page.route("**/v1/cluster", (route) =>
    route.fulfill({ json: { ...real, backlog: { ...real.backlog, dead_letters: 11_400 } } }),
  );
  await sees(page, "11.4K");

  const { x, width } = await link(page.getByRole("navigation"), "Orders").boundingBox();
  assert.ok(x + width <= PHONE.viewport.width);
});

test("signing in twice starts one round of polling", async () => {
  const page = await browser.open(cluster.url(0));
  let rounds = 0;
  await page.route("**/v1/topology", (route) => {
    rounds++;
    return route.continue();
  });
  await page.getByLabel("Operator's key").fill(cluster.file.operator_key);
  await page.locator("form").evaluate((form) => [form.requestSubmit(), form.requestSubmit()]);
  await sees(page, "Providers");

  assert.equal(rounds, 1);
});

test("every reason for a dead letter has a metric", async () => {
  const rejections = ["payment_declined", "out_of_stock", "undeliverable"];
  const { detail } = await cluster.ask("/v1/dead-letters?reason=none");
  const reasons = detail.match(/one of (.*)\./)[1].split(", ");
  const scrapes = await Promise.all([0, 1, 2].map(async (n) => (await fetch(`${cluster.url(n)}/metrics`)).text()));

  for (const reason of reasons.filter((each) => !rejections.includes(each))) {
    assert.ok(scrapes.join().includes(`larkspur_dead_letters{reason="${reason}"`), reason);
  }
});

test("the focus stays near after the last Show more, and after a bulk replay", async () => {
  await park(21);
  const page = await openLetters();
  const focusIsIn = (selector) => page.evaluate((it) => document.activeElement.closest(it) !== null, selector);
  await press(page, button(page, "Preview"));
  await press(page, button(page, "Show more"));
  await sees(page, "21 shown");
  assert.ok(await focusIsIn("#preview tbody tr:last-child"));

  await cluster.setFaults("payment", []);
  await button(page, "Replay…").press("Enter");
  await press(page, button(page, "Replay 21 orders"));
  await sees(page, "No dead letters.");
  assert.ok(await focusIsIn("#jobs"));
});

test("no page failed", () => assert.deepEqual(browser.errors, []));

test("a partial refund whose reply is lost is paid once", async () => {
  const { id } = await cluster.place("returning");
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  await page.goto(`${cluster.url(0)}/console#/orders/returning/${id}`);
  await button(page, "Refund…").click();
  await page.getByLabel("Amount in USD").fill("12.505");
  await button(page, "Refund order").click();
  await sees(page, "above zero, such as $12.50");

  await page.getByLabel("Amount in USD").fill("12.5");
  await page.route("**/refunds", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await button(page, "Refund order").click();
  await sees(page, "It may have started.");
  await inspect(page, "console-refund");
  await button(page, "Refund order").click();

  await sees(page, "$12.50 has been refunded");
  assert.deepEqual(await cluster.payments(id), ["authorize", "capture", "refund"]);
});

test("a refund that was too large can be corrected in its dialog", async () => {
  const { id } = await cluster.place("correcting");
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  await page.goto(`${cluster.url(0)}/console#/orders/correcting/${id}`);
  await button(page, "Refund…").click();
  await page.getByLabel("Amount in USD").fill("1250");
  await button(page, "Refund order").click();
  await sees(page, "more than its total");

  await page.getByLabel("Amount in USD").fill("12.50");
  await button(page, "Refund order").click();

  await sees(page, "$12.50 has been refunded");
});

test("a refund in an outage of payment shows at once, and is not offered again", async () => {
  const { id } = await cluster.place("returning-in-an-outage");
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  await page.goto(`${cluster.url(0)}/console#/orders/returning-in-an-outage/${id}`);
  await button(page, "Refund…").click();
  await cluster.setFaults("payment", [{ fault: "refuse" }]);
  await button(page, "Refund order").click();
  await sees(page, "It may have started.");
  await button(page, "Go back").click();

  await sees(page, "is being refunded");
  assert.equal(await button(page, "Refund…").count(), 0);

  await cluster.setFaults("payment", []);
  await sees(page, "has been refunded");
  assert.deepEqual(await cluster.payments(id), ["authorize", "capture", "refund"]);
});

async function openOrder(customer, fields) {
  const { id } = await cluster.place(customer, fields);
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  await page.goto(`${cluster.url(0)}/console#/orders/${customer}/${id}`);
  await button(page, "Refund…").waitFor();
  return { page, refunds: async () => (await cluster.ask(`/v1/customers/${customer}/orders/${id}`)).refunds };
}

test("a refund of all is for the amount shown, though an earlier one has failed since", async () => {
  const { page, refunds } = await openOrder("offered", { payment_token: "tok_norefund" });
  await cluster.setFaults("payment", [{ fault: "refuse", operation: "refund" }]);
  await button(page, "Refund…").click();
  await page.getByLabel("Amount in USD").fill("30");
  await button(page, "Refund order").click();
  await sees(page, "has not been paid yet");
  await button(page, "Go back").click();
  await button(page, "Refund…").click();
  await cluster.setFaults("payment", []);
  await until(async () => (await refunds())[0].status === "failed");

  await sees(page, "empty for all $9.98");
  await button(page, "Refund order").click();

  await until(async () => (await refunds()).length === 2);
  assert.equal((await refunds())[1].amount, 998);
});

test("a dialog's answer takes no click as it appears", async () => {
  const { page, refunds } = await openOrder("hasty");
  const sent = watchChanges(page);

  await ready(button(page, "Refund…"));
  await clickJustAfter(page, button(page, "Refund order"), () => button(page, "Refund…").press("Enter"));
  await page.waitForResponse("**/v1/cluster");

  assert.deepEqual([sent, await refunds()], [[], []]);
});

test("Enter in a refund's amount, which may begin with its point, only leads to a button that names it", async () => {
  const { page, refunds } = await openOrder("typing");
  const sent = watchChanges(page);
  await button(page, "Refund…").click();
  const answer = button(page, "Refund order");
  for (const typed of ["", ".5"]) {
    await page.getByLabel("Amount in USD").fill(typed);
    // Typing shields the button too, which would hide what Enter does.
    await ready(answer);
    await atOnce(page, async () => {
      await page.keyboard.press("Enter");
      await page.keyboard.press("Enter");
    });
    await page.waitForResponse("**/v1/cluster");
    assert.deepEqual(sent, []);
    assert.ok(await answer.evaluate((element) => element === document.activeElement));
  }

  await press(page, button(page, "Refund order · $0.50"));
  await sees(page, "$0.50 has been refunded");
  assert.equal((await refunds()).length, 1);
});

test("a long metadata value does not widen the page", async () => {
  const { page } = await openOrder("wordy", { metadata: { link: "x".repeat(400) } });
  await inspect(page, "console-metadata");
});

test("a finished job says why it left orders out", async () => {
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  await serveJobs(page, () => ({ jobs: [{ ...JOB, state: "finished" }] }));
  await link(page, "Dead letters").click();
  assert.match(await jobRow(page, /4 of 9/).textContent(), /5 left out: replayed, cancelled or dismissed/);
});

test("an order whose capture is parked in doubt says so, and offers a replay", async () => {
  await cluster.setFaults("payment", [{ fault: "refuse", operation: "capture" }]);
  const { id } = await cluster.place("doubtful");
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  await page.route(`**/v1/dead-letters/payment~doubtful~${id}`, (route) =>
    route.fulfill({ json: { dead_letter: { error: "capture has no known outcome" } } }),
  );
  await page.goto(`${cluster.url(0)}/console#/orders/doubtful/${id}`);

  await sees(page, "capture has no known outcome");
  assert.deepEqual([await button(page, "Replay…").count(), await button(page, "Dismiss…").count()], [1, 0]);
});

async function visit({ customer, id }, node = 0) {
  const page = await openConsole(browser, cluster, node, DESKTOP);
  await page.goto(`${cluster.url(node)}/console#/orders/${customer}/${id}`);
  return page;
}

async function refund(page, amount) {
  await button(page, "Refund…").click();
  await page.getByLabel("Amount in USD").fill(amount);
  await button(page, "Refund order").click();
}

/** Returns the request's route, which waits to be continued. */
async function stallRefund(page, amount) {
  let stalled;
  await page.route("**/refunds", (route) => {
    stalled ??= route;
    return stalled === route || route.continue();
  });
  await refund(page, amount);
  await until(() => stalled);
  return stalled;
}

test("a refund on its way shows after Go back, and is paid once if it is entered again", async () => {
  const page = await visit(await cluster.place("impatient"));
  const stalled = await stallRefund(page, "10");
  await button(page, "Go back").click();
  await sees(page, "Sent, and not answered yet.");
  await inspect(page, "console-under-way");
  await refund(page, "10");
  await sees(page, "$10.00 has been refunded");
  await stalled.continue();
  await sees(page, "A refund of this amount had already been accepted.");
  assert.equal(await showing(page, "Sent, and not answered yet."), 0);

  await button(page, "Go back").click();
  await refund(page, "10");
  await sees(page, "$20.00 has been refunded");
});

test("a refund that arrives late is not paid beside one entered after a reload, or on another node", async () => {
  const order = await cluster.place("reloading");
  const page = await visit(order);
  const arrive = async (request) => (await page.request.fetch(request)).status();
  const first = (await stallRefund(page, "10")).request();
  await page.reload();
  await refund(page, "10");
  await sees(page, "$10.00 has been refunded");
  await arrive(first);

  const second = (await stallRefund(page, "5")).request();
  await refund(await visit(order, 2), "6");
  await until(async () => (await cluster.ask(`/v1/orders/${order.id}`)).refunds.at(-1).amount === 600);
  await arrive(second);

  const { refunds } = await cluster.ask(`/v1/orders/${order.id}`);
  assert.deepEqual(
    refunds.map((each) => each.amount),
    [1000, 600],
  );
});

/** A refund of $10 stalls, $3 is refunded by the API, and the $10 is entered again. Returns what was refunded. */
async function enterAgainAfterOtherRefund(customer, leaveDialog, otherNode = null) {
  const order = await cluster.place(customer);
  const page = await visit(order);
  const late = (await stallRefund(page, "10")).request();
  await leaveDialog(page);
  const headers = { ...late.headers(), "idempotency-key": "postage" };
  await page.request.fetch(late, { headers, data: { amount: 300 } });
  const again = otherNode === null ? page : await visit(order, otherNode);
  await sees(again, "$3.00 has been refunded");
  await refund(again, "10");
  await sees(again, "$13.00 has been refunded");
  await page.request.fetch(late);
  return (await cluster.ask(`/v1/orders/${order.id}`)).refunds.map((each) => each.amount);
}

test("a refund on its way is paid once, though a storefront's refund comes before it is entered again", async () => {
  const amounts = await enterAgainAfterOtherRefund("overtaken", (page) => button(page, "Go back").click());

  assert.deepEqual(amounts, [300, 1000]);
});

test("a refund on its way is paid once after a storefront's refund and a reload", async () => {
  const amounts = await enterAgainAfterOtherRefund("forgetful", (page) => page.reload());

  assert.deepEqual(amounts, [300, 1000]);
});

test("a refund on its way is paid once after a storefront's refund, if it is entered again on another node", async () => {
  const amounts = await enterAgainAfterOtherRefund("roaming", (page) => page.reload(), 2);

  assert.deepEqual(amounts, [300, 1000]);
});

test("a refund that another tab's has displaced says so, also after a refused amount", async () => {
  const order = await cluster.place("mistyping");
  const page = await visit(order);
  await Promise.all([page.waitForResponse("**/refunds"), refund(page, "100")]);
  const other = await visit(order, 2);
  await refund(other, "10");
  await sees(other, "$10.00 has been refunded");

  await page.getByLabel("Amount in USD").fill("10");
  await button(page, "Refund order").click();
  const warnings = () => showing(page, "A refund of this amount had already been accepted.");
  await until(async () => (await warnings()) > 0 || (await page.locator("dialog").count()) === 0);
  assert.equal(await warnings(), 1);
  assert.equal(await showing(page.locator("dialog"), "is paid"), 0);
});

test("an order whose undo was refused can be dismissed, but not with a letter that its dialog lacks", async () => {
  const order = await cluster.place("undone", { payment_token: "tok_decline" });
  const page = await visit(order);
  const file = (service, error) =>
    page.route(`**/v1/dead-letters/${service}~undone~${order.id}`, (route) =>
      route.fulfill({ json: { dead_letter: { reason: "provider_refused", error } } }),
    );
  await file("stock", "release was refused");
  await sees(page, "release was refused");
  assert.equal(await button(page, "Replay…").count(), 1);
  await button(page, "Dismiss…").click();
  await sees(page.locator("dialog"), "release was refused");

  await file("payment", "void was refused");
  await button(page, "Dismiss order").click();
  await sees(page, "The order has a new dead letter");
  assert.ok(!browser.requested.some((url) => url.endsWith(`${order.id}/dismiss`)));
});

test("an action on an order that the cluster does not know has not started", async () => {
  const page = await visit(await cluster.place("unknown"));
  const json = { code: "order_unknown", detail: "The cluster has no such order." };
  await page.route("**/refunds", (route) => route.fulfill({ status: 503, json }));
  await refund(page, "10");

  await sees(page, json.detail);
  assert.deepEqual([await showing(page, FAILED), await showing(page, "It may have started.")], [1, 0]);
});

test("a node that waits for an operator is not said to be catching up", async () => {
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  const [first, ...others] = healthy.nodes;
  let leader = null;
  await page.route("**/v1/cluster", (route) => {
    const node = { ...first, ready: false, doubt: "Put its folder back.", replicas: [{ ready: false, leader }] };
    return route.fulfill({ json: { ...healthy, nodes: [node, ...others] } });
  });
  await link(page.getByRole("navigation"), "Nodes").click();
  await page.getByRole("row", { name: /Node 0.*Not ready/ }).waitFor();

  leader = 1;
  await page.getByRole("row", { name: /Node 0.*Catching up/ }).waitFor();
});

test("a stopped job shows the orders that it has taken", async () => {
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  await serveJobs(page, () => ({ jobs: [{ ...JOB, state: "stopped", awaiting: 3 }] }));
  await link(page, "Dead letters").click();
  assert.match(await jobRow(page, /4 of 9/).textContent(), /3 more taken/);
});

for (const late of ["cluster", "health"]) {
  test(`the all-clear goes once a reading of /v1/${late} is a second late`, async () => {
    const page = await openConsole(browser, cluster, 0, DESKTOP);
    let frozen = false;
    let unanswered = false;
    for (const [path, json] of Object.entries({ cluster: healthy, health: allClear })) {
      await page.route(`**/v1/${path}`, (route) => {
        unanswered ||= frozen && path === late;
        return (frozen && path === late) || route.fulfill({ json });
      });
    }
    await page.clock.install();
    await page.clock.pauseAt(Date.now() + 60_000);
    await page.reload();
    await sees(page, "Nothing needs attention.");

    frozen = true;
    await until(async () => unanswered || (await page.clock.runFor(200)));
    await page.clock.runFor(1000);
    assert.deepEqual([await showing(page, "Nothing needs attention."), await showing(page, /^Live/)], [0, 0]);
  });
}

// biome-ignore lint/suspicious/noThenProperty: the API names this field
const waitNamed = (name) => ({ waits: [{ name, before: "shipping", timeout: "1h", then: "cancel" }] });

test("an order that was paid with a second card says so", async () => {
  const payment = { interactive: true, tries: 3 };
  const order = await cluster.place("second-card", { payment_token: "tok_decline_insufficient_funds", payment });
  const page = await visit(order);
  await sees(page, "Waits for another card");
  await cluster.change(order, "waits/payment/pass", { payment_token: "tok_2" });
  await sees(page, "You were charged");

  assert.match(
    await page.locator("main").innerText(),
    /Passed. It waited for another card until.*insufficient_funds.*left: 2/s,
  );
});

test("a second reviewer hears that the wait had been passed, and a long name fits a phone", async () => {
  const name = "x".repeat(32);
  const order = await cluster.place("c".repeat(64), { sku: "S".repeat(64), ...waitNamed(name) });
  const page = await openConsole(browser, cluster, 0, PHONE);
  await page.goto(`${cluster.url(0)}/console#/orders/${order.customer}/${order.id}`);
  await sees(page, "Open. It cancels");
  await inspect(page, "console-long-names");
  await button(page, `Pass ${name}…`).click();
  await page.getByLabel("A note").fill("second");
  await cluster.change(order, `waits/${name}/pass`, { note: "first" });
  await button(page, "Pass wait").click();

  await sees(page, "Your note was not kept.");
});

test("an id that is pasted beside the last customer finds another customer's order", async () => {
  const [first, second] = await Promise.all([cluster.place("earlier"), cluster.place("pasted")]);
  const page = await visit(first);
  await sees(page, "Timeline");
  await page.getByRole("textbox", { name: "Order" }).fill(second.id);
  await page.keyboard.press("Enter");

  await sees(page, /^pasted$|no such order/);
  assert.equal(await showing(page, "no such order"), 0);
});

test("an open preview grows with its cause", async () => {
  await park(3);
  const page = await openLetters();
  await button(page.getByRole("row", { name: /Payment unavailable/ }), "Preview").click();
  await sees(page, "3 shown");
  await cluster.place("parked-later");

  await sees(page, "4 shown");
  const tops = await page.locator("nav a").evaluateAll((links) => links.map((each) => each.offsetTop));
  assert.equal(new Set(tops).size, 1);
});

test("a console whose key is no longer taken says so", async () => {
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  await page.route("**/v1/cluster", (route) => route.fulfill({ status: 401, json: {} }), { times: 1 });
  await sees(page, "Sign in to the console");

  assert.equal(await showing(page, "Your token has expired"), 1);
});

// It comes last, since it leaves the warehouse down.
test("a pass in an outage reads as recorded, and is not offered again", async () => {
  const page = await visit(await cluster.place("passed-in-an-outage", waitNamed("fraud")));
  await sees(page, "Open. It cancels");
  await Promise.all(["payment", "warehouse"].map((each) => cluster.setFaults(each, [{ fault: "refuse" }])));
  await button(page, "Pass fraud…").click();
  await button(page, "Pass wait").click();
  await sees(page, "It may have started.");
  assert.equal(await showing(page, "It is recorded, and takes effect when its provider is back."), 1);
  await button(page, "Go back").click();

  await sees(page, "Its pass is recorded");
  assert.equal(await showing(page, "Pass asked for: fraud (not in effect yet)"), 1);
  assert.equal(await button(page, "Pass fraud…").count(), 0);
});
