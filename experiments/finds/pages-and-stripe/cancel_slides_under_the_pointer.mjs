#!/usr/bin/env node
// In the demo shop, with the warehouse down, the pointer rests on "Details and history". The click comes 0.2 s after the order reads
// "paused". Nothing may be cancelled. With --control it comes before.
// TRIGGER=other: the pointer rests on "Cancel order" as an order from another device appears. Only the first may be cancelled.
import { button, CONTROL, main, sees, sleep } from "./pages.mjs";

await main(async (cluster, browser) => {
  const other = process.env.TRIGGER === "other";
  await cluster.setFaults("warehouse", [{ fault: "refuse" }]);
  const shop = await browser.open(cluster.file.shop_url);
  await button(shop, /Place order/).click();
  const frame = shop.frameLocator("iframe");
  await sees(frame, "Our warehouse isn't answering.");
  await sleep(2000);
  const id = await frame.locator("code").last().textContent();
  const { customer } = await cluster.ask(`/v1/orders/${id}`);
  const box = await (other ? button(frame, "Cancel order") : frame.locator("summary")).boundingBox();
  await shop.mouse.move(box.x + box.width / 2, box.y + box.height / 2);
  if (!CONTROL && other) {
    await cluster.place(customer);
    await frame.locator("article").nth(1).waitFor();
  } else if (!CONTROL) {
    await sees(frame, "We've paused your order.");
  }
  await sleep(200);
  await shop.mouse.down();
  await shop.mouse.up();
  await sleep(5000);
  const { orders } = await cluster.ask(`/v1/customers/${customer}/orders`);
  const wrong = orders.some((order) => order.status === "cancelled" && !(other && order.id === id));
  return [wrong, orders.map((order) => `${order.id === id ? "the order aimed at" : "another order"} is ${order.status}`).join(", ")];
});
