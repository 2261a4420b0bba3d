#!/usr/bin/env node
// A refund of $10 is slow on its way, so the operator presses "Go back". The console is "Live" and shows no trace of it, so it is entered
// again. $10 must be paid, and not $20. With --control the request is not stalled. The operator enters it again only if the page hides it.
import { button, CONTROL, linkTo, main, openConsole, sleep } from "./link.mjs";

await main(async (cluster, browser) => {
  const { id } = await cluster.place("ada");
  const link = linkTo(new URL(cluster.url(0)).port);
  const page = await openConsole(browser, { url: () => link.url, file: cluster.file }, 0);
  await page.evaluate((hash) => location.assign(hash), `#/orders/ada/${id}`);
  const refund = async () => {
    await button(page, "Refund…").click();
    await page.locator("dialog input").fill("10");
    await button(page, "Refund order").click();
    await sleep(4000);
  };
  const release = link.stall(CONTROL ? /^never/ : /^POST \S*refunds/);
  await refund();
  await button(page, "Go back").click({ timeout: 500 }).catch(() => {});
  await sleep(3000);
  const text = await page.locator("body").innerText();
  const hidden = !/\$10\.00|may have|Refund this order/.test(text);
  if (hidden) {
    await refund();
  }
  release();
  await sleep(4000);
  const { amount_refunded } = await cluster.ask(`/v1/customers/ada/orders/${id}`);
  const paid = (await cluster.payments(id)).filter((call) => call === "refund").length;
  const dialogs = await page.locator("dialog").count();
  return [paid > 1, `live: ${text.includes("Live")}, hidden: ${hidden}; ${paid} refunds of ${amount_refunded} cents in all, and ${dialogs} warnings`];
});
