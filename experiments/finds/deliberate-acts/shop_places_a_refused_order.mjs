#!/usr/bin/env node
// A press of "Place order" is slow on its way to the shop. The shopper reloads, presses again, and reads "yours was not placed", since the
// backlog is full. The first request then arrives, with room in the backlog, and must make no order, unless the page has said
// instead that it can't tell. With --control it is not stalled.
import { button, CONTROL, linkTo, main, sees, sleep, until } from "./link.mjs";

await main(async (cluster, browser) => {
  const link = linkTo(Number(new URL(cluster.url(0)).port) + 99);
  const page = await browser.open(link.url);
  await button(page, "Place order").waitFor();
  const { guest } = await page.evaluate(async () => (await fetch("/api/pass")).json());
  await cluster.run("settings", "backlog-limit=30");
  await cluster.setFaults("payment", [{ fault: "slow", operation: "authorize", delay_ms: 8000 }]);
  await Promise.allSettled(Array.from({ length: 120 }, (_, number) => cluster.place(`other-${number}`)));
  const release = link.stall(CONTROL ? /^never/ : /^POST \/api\/orders/);
  const began = Date.now();
  await button(page, "Place order").click();
  await sleep(2000);
  await page.reload();
  await button(page, "Place order").click();
  await sleep(3000);
  await sees(page, /yours was not placed|can't tell yet/);
  const denied = (await page.getByText("yours was not placed").count()) > 0;
  await cluster.setFaults("payment", []);
  await until(async () => (await cluster.status()).backlog.moving === 0);
  release();
  const seconds = Math.round((Date.now() - began) / 1000);
  await sleep(8000);
  await cluster.run("settings", "backlog-limit=5000000");
  const { orders } = await cluster.ask(`/v1/customers/${guest}/orders`);
  const said = await page.locator("form [role=status]").last().innerText();
  return [denied && orders.length > 0, `after a stall of ${CONTROL ? 0 : seconds} s the shop says "${said}", and the orders are [${orders.map((order) => order.charge)}]`];
});
