// No page moves money that its reader has not seen, or leads anybody to pay twice.
import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import {
  atOnce,
  Browser,
  button,
  DESKTOP,
  inspect,
  link,
  openConsole,
  PHONE,
  press,
  sees,
  showing,
  until,
  watchChanges,
} from "./browser.js";
import { Cluster } from "./cluster.js";

const WINDOWS = {
  phone: { ...PHONE, viewport: { width: 390, height: 720 } },
  laptop: { ...DESKTOP, viewport: { width: 1440, height: 900 } },
  wide: { ...DESKTOP, viewport: { width: 1536, height: 864 } },
};
const LINES = ["TEAPOT", "MUG", "TRAY"].map((sku) => ({ sku, quantity: 1, unit_price: 1999 }));
const unit = (line) => ({ amount: 1999, lines: [{ line, quantity: 1 }] });

const cluster = new Cluster(1600);
const browser = new Browser();
const read = (order) => cluster.ask(`/v1/orders/${order.id}`);

before(() => Promise.all([cluster.start(), browser.start()]));
afterEach(async () => {
  await browser.closePages();
  assert.deepEqual(browser.errors, []);
});
after(() => Promise.all([browser.stop(), cluster.remove()]));

async function sell(customer, fields) {
  const order = await cluster.place(customer, { lines: LINES, ...fields });
  await until(async () => (await read(order)).charge === "charged");
  return order;
}

async function refund(order, body) {
  assert.equal((await cluster.change(order, "refunds", body)).status, 202);
  await until(async () => (await read(order)).refunds.at(-1).status !== "pending");
}

async function visit({ customer, id }, device = DESKTOP) {
  const page = await openConsole(browser, cluster, 0, device);
  await page.goto(`${cluster.url(0)}/console#/orders/${customer}/${id}`);
  return page;
}

/** Long enough for any request that a press has sent to be seen. */
const roundTrip = (page) => page.evaluate(() => fetch("assets/icon.svg"));

for (const [name, device] of Object.entries(WINDOWS)) {
  test(`a second click answers neither the bank nor the card form, in a ${name} window`, async () => {
    const shop = await browser.open(cluster.file.shop_url, device);
    const list = shop.frameLocator("iframe");
    await shop.getByLabel("Card").selectOption("challenged");
    await button(shop, "Place order").click();
    await sees(shop, "Order placed.");
    await shop.reload();

    for (const [opener, answers] of [
      ["Confirm payment", ["Yes, approve it", "No, refuse it"]],
      ["Use another card", ["One that is declined", "One that works"]],
    ]) {
      // The second opener appears only once the first answer has been sent, so that request is not counted.
      await button(list, opener).hover();
      const sent = watchChanges(shop);
      await atOnce(shop, async () => {
        await button(list, opener).evaluate((element) => [element.click(), element.click()]);
        for (const answer of answers) {
          await button(shop, answer).last().click({ force: true });
          await roundTrip(shop);
          assert.deepEqual(sent, []);
        }
      });
      assert.equal(await shop.locator("dialog").count(), 1);
      await inspect(shop, `decisions-${name}-${answers[0].split(/\W/)[0]}`);
      await button(shop, answers[1]).click();
    }
    await sees(list, "You were charged $34.00");
  });
}

test("a button that knows nothing of the rule takes no hasty press", async () => {
  const page = await openConsole(browser, cluster, 0, DESKTOP);
  const added = button(page, "Pay");
  const presses = () => page.evaluate(() => window.presses);
  await atOnce(page, async () => {
    await page.evaluate(() => {
      window.presses = 0;
      const element = Object.assign(document.createElement("button"), { textContent: "Pay" });
      element.addEventListener("click", () => window.presses++);
      document.body.prepend(element);
    });
    await added.click({ force: true });
    await added.press("Enter");
  });
  assert.equal(await presses(), 0);

  await added.dblclick();
  assert.equal(await presses(), 1);
  for (let repeats = 0; repeats < 3; repeats++) {
    await page.keyboard.down("Enter");
  }
  assert.equal(await presses(), 2);
});

for (const [name, device] of Object.entries({ desktop: DESKTOP, phone: PHONE })) {
  test(`Enter in an amendment shows its new total and charges nothing, on a ${name}`, async () => {
    const order = await cluster.place(`amending-${name}`, {
      lines: LINES,
      adjustments: [{ kind: "tax", amount: 600 }],
      // biome-ignore lint/suspicious/noThenProperty: the API names this field
      waits: [{ name: "grace", before: "shipping", timeout: "1h", then: "pass" }],
    });
    await until(async () => (await read(order)).waits[0].state === "open");
    const page = await visit(order, device);
    const sent = watchChanges(page);
    await button(page, "Amend at grace…").click();
    await page.getByLabel("Units of TEAPOT").fill("0");
    await page.keyboard.press("Enter");
    await roundTrip(page);
    assert.deepEqual(sent, []);
    await sees(page, "The order's total is $65.97 now.");
    await button(page, "new total $45.98").waitFor();
    await inspect(page, `decisions-amendment-${name}`);

    await page.getByLabel("Tax").fill("70");
    await press(page, button(page, "new total $109.98"));
    await sees(page, "no more than $65.97");
    await page.getByLabel("Tax").fill("4");
    await press(page, button(page, "new total $43.98"));
    await until(async () => (await read(order)).charge === "charged");
    assert.equal((await read(order)).total, 4398);
  });

  test(`the console shows which items were refunded, and refunds none twice, on a ${name}`, async () => {
    const order = await sell(`returning-${name}`);
    await refund(order, { ...unit(0), reason: "chipped", metadata: { rma: "R-17" } });
    const page = await visit(order, device);
    await button(page, "Refund…").waitFor();
    assert.equal(await page.getByRole("row", { name: /\$19.99.*1 × TEAPOT chipped.*Paid/ }).count(), 1);
    assert.equal(await page.getByRole("row", { name: /Refund 1.*rma.*R-17/ }).count(), 1);
    await inspect(page, `decisions-refunded-${name}`);

    await button(page, "Refund…").click();
    await page.getByLabel("Units of MUG").fill("1");
    assert.equal(await page.getByLabel("Units of TEAPOT").count(), 0);
    await button(page, "Refund order").click();
    await sees(page, "Give an amount");
    await page.getByLabel("Amount in USD").fill("19.99");
    await inspect(page, `decisions-refund-${name}`);
    await button(page, "Refund order · $19.99").click();
    await sees(page, "$39.98 has been refunded");

    assert.equal((await (await cluster.change(order, "refunds", unit(1))).json()).code, "too_many_units");
  });
}

test("a refund that has failed three times is owed once", async () => {
  const order = await sell("unlucky", { payment_token: "tok_norefund" });
  await refund(order, unit(0));
  await refund(order, unit(0));
  const page = await visit(order);
  await sees(page, "A refund has failed.");
  assert.equal(await showing(page, "$19.99 is still owed"), 1);

  await button(page, "Try again…").click();
  await button(page, "Refund order · $19.99").click();
  await sees(page, "turned the refund down");
  await button(page, "Go back").click();
  await sees(page, "3. $19.99");
  await inspect(page, "decisions-owed");
  const { refunds, owed_refunds } = await read(order);
  assert.deepEqual([refunds[2].lines, owed_refunds], [unit(0).lines, [{ id: refunds[2].id, amount: 1999 }]]);

  await link(page.getByRole("navigation"), "Refunds").click();
  await sees(page, "Failed refunds");
  assert.equal(await page.getByRole("row", { name: order.id }).count(), 1);
});

for (const [name, lines, bodies, most] of [
  ["their sum", LINES, [unit(0), unit(1), { amount: 3998 }], "$59.97"],
  ["one of two units", [{ ...LINES[0], quantity: 2 }], [unit(0), unit(0)], "$39.98"],
]) {
  test(`failed refunds are not offered again after a refund of ${name}, which the page and its dialog name`, async () => {
    const order = await sell("doubtful", { lines, payment_token: "tok_norefund" });
    for (const body of bodies) {
      await refund(order, body);
    }
    const page = await visit(order);
    await sees(page, "A refund has failed.");

    assert.equal(await showing(page, `Up to ${most} may be owed, but Larkspur can't tell.`), 1);
    assert.equal(await button(page, "Try again…").count(), 1, "only the last refund has none after it");
    await inspect(page, `decisions-doubt-${bodies.length}`);
    await button(page, "Refund…").click();
    await page.locator("dialog").getByText(`may have been made again as refund ${bodies.length}`).waitFor();
  });
}

test("a refund must say whether it pays what is owed, and then takes the debts over", async () => {
  const order = await sell("owed-twice", { payment_token: "tok_norefund" });
  await refund(order, { amount: 500 });
  await refund(order, { amount: 700, retry_of: [] });
  const page = await visit(order);
  await sees(page, "$12.00 is still owed");
  const sent = watchChanges(page);

  await button(page, "Refund…").click();
  await page.getByLabel("Amount in USD").fill("12");
  await button(page, "Refund order · $12.00").click();
  await sees(page, "Say whether this refund pays what is owed");
  assert.deepEqual(sent, []);
  await page.getByLabel("This refund pays").selectOption("owed");
  await inspect(page, "decisions-purpose");
  await button(page, "Refund order · $12.00").click();
  await sees(page, "turned the refund down");

  const { refunds, owed_refunds } = await read(order);
  assert.deepEqual(owed_refunds, [{ id: refunds[2].id, amount: 1200 }]);
  const again = await cluster.change(order, "refunds", { amount: 500, retry_of: [refunds[0].id] });
  assert.equal((await again.json()).code, "not_owed");
});

test("a retry that must wait for the end of an upgrade says so", async () => {
  const order = await sell("upgrading", { payment_token: "tok_norefund" });
  await refund(order, { amount: 500 });
  const page = await visit(order);
  await page.route("**/refunds", (route) => route.fulfill({ status: 409, json: { code: "unsafe", detail: "No." } }));

  await button(page, "Try again…").click();
  await button(page, "Refund order · $5.00").click();

  await sees(page, "only once an operator has finished the upgrade");
});

test("a refund's dialog sends nothing once somebody else has made a refund", async () => {
  const order = await sell("contested");
  const page = await visit(order);
  await button(page, "Refund…").click();
  await page.getByLabel("Amount in USD").fill("10");
  await refund(order, { amount: 1000 });

  await button(page, "Refund order").click();

  await sees(page, /another refund meanwhile|\$20.00 has been refunded/);
  assert.equal((await read(order)).refunds.length, 1);
});

/** The timeline's entries without their times and authors, once the order is charged. */
async function timelineOf(order) {
  const page = await visit(order);
  await sees(page, "You were charged");
  const entries = await page.locator(".timeline li > span").allInnerTexts();
  return entries.map((entry) => entry.replace(/ (by the|\w+, \+).*/, ""));
}

async function passOnceOpen(order, name, body, isDue = () => true) {
  await until(async () =>
    (await read(order)).waits?.some((wait) => wait.name === name && wait.state === "open" && isDue(wait)),
  );
  assert.equal((await cluster.change(order, `waits/${name}/pass`, body)).status, 202);
}

test("the timeline has each card that was given after a decline", async () => {
  const payment = { interactive: true, tries: 3 };
  const order = await cluster.place("three-cards", { payment_token: "tok_decline", payment });
  await passOnceOpen(order, "payment", { payment_token: "tok_decline_insufficient_funds" });
  await passOnceOpen(order, "payment", { payment_token: "tok_2" }, (wait) => wait.tries_left === 1);

  assert.deepEqual((await timelineOf(order)).slice(0, 5), [
    "Order placed",
    "Another card given in place of a declined one",
    "Another card needed, after a decline with insufficient_funds",
    "Another card given in place of a declined one",
    "Authorized",
  ]);
});

test("the timeline calls a pass an amendment as far as the order tells", async () => {
  const passesOf = async (customer, passes) => {
    // biome-ignore lint/suspicious/noThenProperty: the API names this field
    const waits = passes.map(([before]) => ({ name: `at_${before}`, before, timeout: "1h", then: "cancel" }));
    const order = await cluster.place(customer, { waits });
    for (const [before, body] of passes) {
      await passOnceOpen(order, `at_${before}`, body);
    }
    return (await timelineOf(order)).filter((entry) => entry.includes("asked for"));
  };
  const amending = ["shipping", { quantities: [1] }];

  assert.deepEqual(await passesOf("passed", [["shipping", {}]]), ["Pass asked for: at_shipping"]);
  assert.deepEqual(await passesOf("amended", [amending, ["confirm", {}]]), [
    "Amendment and pass asked for: at_shipping",
    "Pass asked for: at_confirm",
  ]);
  assert.deepEqual(await passesOf("amended-or-not", [["stock", {}], amending]), [
    "Pass, perhaps with an amendment, asked for: at_stock",
    "Pass, perhaps with an amendment, asked for: at_shipping",
  ]);
});
