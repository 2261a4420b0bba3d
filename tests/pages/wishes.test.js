// A shopper is told plainly whether a request has taken effect, whatever fails meanwhile.
import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { Browser, button, DESKTOP, inspect, PHONE, press, sees, showing, until } from "./browser.js";
import { Cluster } from "./cluster.js";

const cluster = new Cluster(1800);
const browser = new Browser();

const setBoth = (rules) => Promise.all(["payment", "warehouse"].map((each) => cluster.setFaults(each, rules)));
const stockTeapots = (units) =>
  fetch(`${cluster.file.warehouse_url}/sim/stock/BLUE-TEAPOT`, { method: "PUT", body: JSON.stringify({ units }) });

before(() => Promise.all([cluster.start(), browser.start()]));
afterEach(async () => {
  await browser.closePages();
  await Promise.all([setBoth([]), stockTeapots(null)]);
  assert.deepEqual(browser.errors, []);
});
after(() => Promise.all([browser.stop(), cluster.remove()]));

async function order(choose, device = DESKTOP) {
  const shop = await browser.open(cluster.file.shop_url, device);
  await choose(shop);
  await button(shop, "Place order").click();
  await sees(shop, "Order placed.");
  return { shop, list: shop.frameLocator("iframe") };
}

const withChallenge = (shop) => shop.getByLabel("Card").selectOption("challenged");

async function hasNoRemark(shop, list) {
  await until(async () => (await showing(shop, "has not gone through yet")) === 0);
  assert.deepEqual(await list.locator("article [role=alert], article [role=status]").allTextContents(), []);
}

test("an answered challenge is not asked again while payment is down", async () => {
  const { shop, list } = await order(withChallenge);
  await button(list, "Confirm payment").waitFor();
  await cluster.setFaults("payment", [{ fault: "refuse" }]);
  await button(list, "Confirm payment").click();
  // The first reply is lost, so the shop meets its own answer at the bank.
  await shop.route("**/api/payments", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await Promise.all([shop.waitForResponse("**/api/payments"), button(shop, "Yes, approve it").click()]);
  await sees(list, "We have your answer, and are checking with your bank.");
  await shop.reload();
  await sees(list, "We have your answer, and are checking with your bank.");
  assert.equal(await button(list, "Confirm payment").count(), 0);
  await inspect(shop, "wishes-challenge-answered");

  const other = await browser.openBeside(shop);
  await button(other.frameLocator("iframe"), "Confirm payment").click();
  await button(other, "No, refuse it").click();
  await sees(other.frameLocator("iframe"), "that first one stands");

  await cluster.setFaults("payment", []);
  for (const page of [shop, other]) {
    await sees(page.frameLocator("iframe"), "You were charged $34.00");
    await hasNoRemark(page, page.frameLocator("iframe"));
  }
});

test("a card that was given in an outage leaves no warning on the paid order", async () => {
  const { shop, list } = await order(withChallenge);
  await button(list, "Confirm payment").click();
  await button(shop, "No, refuse it").click();
  await sees(list, "Your payment was not confirmed with your bank.");
  await button(list, "Use another card").click();
  await button(shop, "One that is declined").click();
  await sees(list, "You can try only one more.");
  await cluster.setFaults("payment", [{ fault: "refuse" }]);
  await button(list, "Use another card").click();
  await Promise.all([shop.waitForResponse("**/api/payments"), button(shop, "One that works").click()]);

  await cluster.setFaults("payment", []);
  await sees(list, "You were charged $34.00");
  await hasNoRemark(shop, list);
});

test("taking the rest shows at once while the providers are down", async () => {
  await stockTeapots(0);
  const { shop, list } = await order((page) => button(page, "One more: Stoneware mug").click(), PHONE);
  await button(list, "Send me the rest").click();
  await setBoth([{ fault: "refuse" }]);
  await button(list, "Yes, send it").click();
  await sees(list, "We're updating your order.");
  await sees(shop, "Your answer has not gone through yet.");
  assert.equal(await button(list, "Send me the rest").count(), 0);
  await inspect(shop, "wishes-rest-phone");

  await setBoth([]);
  await sees(list, "You were charged $12.50");
  await hasNoRemark(shop, list);
});

test("a cancellation that comes too late says so, also after a reload", async () => {
  await cluster.setFaults("warehouse", [{ fault: "refuse" }]);
  const { shop, list } = await order(() => {});
  await shop.route("**/api/cancellations", (route) => route.abort());
  await button(list, "Cancel order").click();
  await button(list, "Yes, cancel it").click();
  await sees(list, "Your order is not cancelled yet.");
  await cluster.setFaults("warehouse", []);
  await sees(list, "You were charged $34.00");
  await shop.unrouteAll();

  await shop.reload();
  await sees(list, "It is too late to cancel");
  await until(async () => (await showing(shop, "has not gone through yet")) === 0);
});

test("on a small phone, the next button is in view", async () => {
  const { shop, list } = await order(withChallenge, { ...PHONE, viewport: { width: 360, height: 640 } });
  const isInView = async (control) => {
    const [box, frame] = await Promise.all([control.boundingBox(), shop.locator("iframe").boundingBox()]);
    return box.y + box.height <= Math.min(frame.y + frame.height, 640);
  };
  await shop.evaluate(() => scrollTo(0, document.body.scrollHeight));
  assert.ok(await isInView(button(list, "Confirm payment")));

  await button(list, "Cancel order").click();
  assert.ok(await isInView(button(list, "Yes, cancel it")));
  await inspect(shop, "wishes-small-phone");
});

test("on the smallest phone, the button that an order waits for is in view", async () => {
  await stockTeapots(0);
  const device = { ...PHONE, viewport: { width: 320, height: 568 } };
  const choose = (shop) => withChallenge(shop).then(() => button(shop, "One more: Stoneware mug").click());
  const { shop, list } = await order(choose, device);
  const liesInFrame = (name) =>
    button(list, name).evaluate((element) => {
      scrollTo(0, 0);
      return element.getBoundingClientRect().bottom <= innerHeight;
    });

  assert.ok(await liesInFrame("Confirm payment"));
  await button(list, "Confirm payment").click();
  await button(shop, "Yes, approve it").click();
  assert.ok(await liesInFrame("Send me the rest"));
});

test("the focus returns to the order once its shopper has answered the bank", async () => {
  const { shop, list } = await order(withChallenge);
  await button(list, "Confirm payment").click();
  await press(shop, button(shop, "Yes, approve it"));
  await sees(list, "You were charged");

  await until(() => list.locator("article").evaluate((card) => document.hasFocus() && document.activeElement === card));
});

test("a cancellation takes effect though the page's node and another die as it is sent", async () => {
  await cluster.setFaults("warehouse", [{ fault: "refuse" }]);
  const { shop, list } = await order(() => {});
  await button(list, "Cancel order").click();
  await shop.route(
    "**/api/cancellations",
    (route) => {
      for (const node of [0, 1]) {
        process.kill(cluster.file.nodes[node].pid, "SIGKILL");
      }
      return route.continue();
    },
    { times: 1 },
  );
  await Promise.all([shop.waitForResponse("**/api/cancellations"), button(list, "Yes, cancel it").click()]);
  await sees(shop, "Your cancellation has not gone through yet.");
  await inspect(shop, "wishes-no-quorum");

  await cluster.run("up");
  await sees(list, "Your order is cancelled.");
  await hasNoRemark(shop, list);
});
