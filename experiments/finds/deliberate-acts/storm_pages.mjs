#!/usr/bin/env node
// Two tabs of the shop get clicks, double clicks, held keys and reloads while nodes freeze and die and payment fails. There must be one
// order for each key that the page called placed, and no other. The console then refunds through lost answers and refusals.
import { button, main, openConsole, sees, sleep, until } from "./link.mjs";

const any = (list) => list[Math.floor(Math.random() * list.length)];

await main(async (cluster, browser) => {
  const first = await browser.open(`http://127.0.0.1:${Number(new URL(cluster.url(0)).port) + 99}`);
  const tabs = [first, await browser.openBeside(first)];
  await button(first, "Place order").waitFor();
  const checkout = () => first.evaluate(() => JSON.parse(localStorage.getItem("larkspur.checkout")));
  const [placed, wrong, quick, end] = [new Set(), [], { timeout: 400, force: true }, Date.now() + 110_000];
  const faults = (async () => {
    for (let round = 0; Date.now() < end; round++) {
      const { pid } = cluster.file.nodes[round % 2 ? any([1, 2]) : 0];
      await cluster.setFaults("payment", any([[], [{ fault: "refuse" }], [{ fault: "lose_reply", share: 0.3 }]]));
      process.kill(pid, "SIGSTOP");
      await sleep(6000);
      process.kill(pid, round % 3 ? "SIGCONT" : "SIGKILL");
      await cluster.setFaults("payment", []);
      await sleep(500);
      await (round % 3 ? sleep(3000) : cluster.run("up"));
    }
  })();
  let acts = 0;
  for (; Date.now() < end; acts++) {
    const page = any(tabs);
    const { key, state } = await checkout();
    state === "placed" && placed.add(key);
    await any([
      () => page.locator("#place").dblclick(quick),
      () => page.locator("#place").click(quick).then(() => page.reload()),
      () => page.locator("#place").focus(quick).then(() => Promise.all([1, 2, 3].map(() => page.keyboard.down("Enter")))),
      () => button(page, "One more").first().click(quick),
      async () => state === "placed" && button(page, "Start a new order").dblclick(quick),
    ])().catch(() => {});
  }
  await faults;
  await sleep(12_000);
  const { key, state, guest } = await checkout();
  const { orders } = await cluster.ask(`/v1/customers/${guest}/orders?limit=100`);
  state === "placed" && placed.add(key);
  (orders.length < placed.size || orders.length > placed.size + (state === "sent")) && wrong.push("orders");

  const { id } = await cluster.place("ada");
  const page = await openConsole(browser, cluster, 0);
  await page.evaluate((hash) => location.assign(hash), `#/orders/ada/${id}`);
  await button(page, "Refund…").focus();
  for (let repeat = 0; repeat < 30; repeat++) {
    await page.keyboard.down("Enter");
  }
  const enter = async (text) => {
    await page.locator("dialog input").fill(text);
    await page.keyboard.press("Enter");
    await sleep(700);
  };
  for (const text of ["", " ", "0", "-1", "1,50", "1e1", "$5", "1.234", "５", "400"]) {
    await enter(text);
  }
  await page.route("**/refunds", (route) => route.fetch().then((response) => (response.ok() ? route.abort() : route.fulfill({ response }))));
  await enter("4");
  await enter("4.00");
  await page.unroute("**/refunds");
  await enter("5");
  await sees(page, "The amount that you gave first was accepted");
  const read = () => cluster.ask(`/v1/customers/ada/orders/${id}`);
  await until(async () => (await read()).amount_refunded > 0);
  String((await read()).refunds.map((refund) => refund.amount)) !== "400" && wrong.push("refunds");
  wrong.push(...browser.errors);
  return [wrong.length > 0, `${acts} acts, ${placed.size} baskets and ${orders.length} orders; wrong: [${wrong}]`];
});
