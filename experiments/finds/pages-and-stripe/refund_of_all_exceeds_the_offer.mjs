#!/usr/bin/env node
// $30 of $39.98 is being refunded, so the console's dialog offers "all $9.98". That refund fails while the dialog is open. The button
// must not refund more than the dialog says. With --control it is pressed while the first is still pending.
import { button, CONTROL, main, openConsole, sleep, until } from "./pages.mjs";

await main(async (cluster, browser) => {
  const { id } = await cluster.place("ada", { payment_token: "tok_norefund" });
  const read = () => cluster.ask(`/v1/customers/ada/orders/${id}`);
  const page = await openConsole(browser, cluster, 0);
  await page.evaluate((hash) => location.assign(hash), `#/orders/ada/${id}`);
  await cluster.setFaults("payment", [{ fault: "refuse", operation: "refund" }]);
  await button(page, "Refund…").click();
  await page.locator("dialog input").fill("30");
  await button(page, "Refund order").click();
  await sleep(3000);
  await button(page, "Refund…").click();
  if (!CONTROL) {
    await cluster.setFaults("payment", []);
    await until(async () => (await read()).refunds[0].status === "failed");
    await sleep(5000);
  }
  const offer = await page.locator("dialog label span").textContent();
  await button(page, "Refund order").click();
  await sleep(3000);
  const amount = (await read()).refunds[1]?.amount ?? 0;
  await cluster.setFaults("payment", []);
  return [amount > Number(offer.replace(/\D/g, "")), `"${offer}" made a refund of ${amount} cents`];
});
