// Real double clicks, double taps and held keys on the buttons that open a question, in the shop and the console. Exits 1 if one decides.
// It uses the helpers of tests/pages, in $PAGES or beside the launcher. --control presses each button once.
import { dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const pages = process.env.PAGES ?? join(dirname(process.env.LARKSPUR), "tests/pages");
const { Browser, button, openConsole, sees, until, watchChanges } = await import(join(pages, "browser.js"));
const { Cluster } = await import(join(pages, "cluster.js"));
const touch = (width, height) => ({ viewport: { width, height }, isMobile: true, hasTouch: true });
const WINDOWS = [touch(360, 640), touch(740, 360), { viewport: { width: 1024, height: 600 } }, { viewport: { width: 1440, height: 900 } }];
const [cluster, browser] = [new Cluster(), new Browser()];
let [tries, faults] = [0, 0];

async function hammer(page, device, name, opener, close) {
  const sent = watchChanges(page);
  const ways = process.argv.includes("--control") ? [[0.5]] : [[0.15, 60], [0.85, 250], [0.5, 500], ["Enter"], ["Space"]];
  for (const [where, gap] of ways) {
    await opener.hover();
    if (typeof where === "string") {
      await opener.focus();
      await sleep(800);
      for (let repeats = 0; repeats < 25; repeats++) await page.keyboard.down(where).then(() => sleep(40));
      await page.keyboard.up(where);
    } else {
      await sleep(800);
      const box = await opener.boundingBox();
      const at = [box.x + box.width * where, box.y + box.height / 2];
      const press = () => (device.hasTouch ? page.touchscreen.tap(...at) : page.mouse.click(...at));
      await press();
      if (gap) await sleep(gap).then(press);
    }
    await sleep(300);
    tries++;
    if (sent.length > 0) return console.log(`FAULT ${++faults}: ${name}`, device.viewport, where, gap, sent);
    await close();
  }
}

async function shopAt(device) {
  const shop = await browser.open(cluster.file.shop_url, device);
  const list = shop.frameLocator("iframe");
  const escape = () => shop.keyboard.press("Escape");
  const back = () => button(list, "No, go back").click();
  await shop.getByLabel("Card").selectOption("challenged");
  await button(shop, "Place order").click();
  await sees(shop, "Order placed.");
  await sleep(1500);
  await hammer(shop, device, "Confirm payment", button(list, "Confirm payment"), escape);
  await hammer(shop, device, "Cancel order", button(list, "Cancel order"), back);
  await button(list, "Confirm payment").click();
  await button(shop, "No, refuse it").click();
  await hammer(shop, device, "Use another card", button(list, "Use another card"), escape);
  await button(list, "Use another card").click();
  await button(shop, "One that works").click();
  await hammer(shop, device, "Get a refund", button(list, "Get a refund"), back);
}

async function consoleAt(device) {
  const order = await cluster.place(`clerk-${device.viewport.width}`, { payment_token: "tok_norefund" });
  await until(async () => (await cluster.ask(`/v1/orders/${order.id}`)).charge === "charged");
  await cluster.change(order, "refunds", { amount: 1000 });
  const page = await openConsole(browser, cluster, 0, device);
  await page.goto(`${cluster.url(0)}/console#/orders/${order.customer}/${order.id}`);
  for (const name of ["Try again…", "Refund…"]) await hammer(page, device, name, button(page, name), () => page.keyboard.press("Escape"));
}

try {
  await Promise.all([cluster.start(), browser.start()]);
  for (const story of [shopAt, consoleAt]) {
    const ends = await Promise.allSettled(WINDOWS.map(story));
    for (const { reason } of ends.filter((end) => end.reason)) [process.exitCode] = [2, console.log("The set-up failed:", reason)];
  }
  console.log(`${faults} of ${tries} tries decided something. Errors in pages:`, browser.errors);
  if (faults) process.exitCode = 1;
} finally {
  await Promise.all([browser.stop(), cluster.remove()]);
}
