#!/usr/bin/env node
// Console refunds from two tabs, after a failed refund, after a refused amount, and beside a storefront's refund. CASES names some of them.
// With --control no amount is refused first, and the storefront makes no refund.
import { button, CONTROL, linkTo, main, openConsole, sees, sleep } from "../deliberate-acts/link.mjs";

await main(async (cluster, browser) => {
  const link = linkTo(new URL(cluster.url(0)).port);
  const visit = async (order, url = cluster.url(1)) => {
    const page = await openConsole(browser, { url: () => url, file: cluster.file }, 0);
    await page.goto(`${url}/console#/orders/${order.customer}/${order.id}`);
    await button(page, "Refund…").click();
    return page;
  };
  const enter = async (page, amount) => {
    await page.locator("dialog input").fill(amount);
    await button(page, "Refund order").click();
    await sleep(2500);
    return (await page.locator("dialog").allInnerTexts()).join().replace(/\s+/g, " ").replace(/.*empty for all/, "");
  };
  const refunds = async ({ id }) => (await cluster.ask(`/v1/orders/${id}`)).refunds.map((each) => `${each.amount} ${each.status}`);
  const cases = {
    async together() {
      const order = await cluster.place("together");
      const tabs = [await visit(order), await visit(order, cluster.url(2))];
      const said = await Promise.all(tabs.map((tab) => enter(tab, "10")));
      return [(await refunds(order)).length !== 1 || said.filter(Boolean).length !== 1, said, await refunds(order)];
    },
    async failed() {
      const order = await cluster.place("failed", { payment_token: "tok_norefund" });
      const [first, second] = [await visit(order), await visit(order)];
      await enter(first, "10");
      await sees(first, "Could not be refunded");
      const said = await enter(second, "10");
      await button(first, "Refund…").click();
      await enter(first, "10");
      return [/is paid/.test(said) || (await refunds(order)).length !== 2, said, await refunds(order)];
    },
    async refusedFirst() {
      const order = await cluster.place("typo");
      const [first, second] = [await visit(order), await visit(order)];
      CONTROL || (await enter(second, "100"));
      await enter(first, "10");
      const said = await enter(second, "10");
      return [!said && (await refunds(order)).length === 1, said || "the dialog closed as after a success", await refunds(order)];
    },
    async storefrontBetween() {
      const order = await cluster.place("between");
      const page = await visit(order, link.url);
      const release = link.stall(/^POST \S*refunds/);
      await enter(page, "10");
      await button(page, "Go back").click();
      if (!CONTROL) {
        const headers = { authorization: `Bearer ${cluster.file.storefront_key}`, "content-type": "application/json", "idempotency-key": "postage" };
        await fetch(`${cluster.url(1)}/v1/customers/between/orders/${order.id}/refunds`, { method: "POST", headers, body: '{"amount":300}' });
        await sees(page, "$3.00");
      }
      await button(page, "Refund…").click();
      await enter(page, "10");
      release();
      await sleep(3000);
      return [(await refunds(order)).filter((each) => each.startsWith("1000")).length > 1, await refunds(order)];
    },
  };
  const shown = [];
  for (const name of process.env.CASES?.split(",") ?? Object.keys(cases)) {
    const [bug, ...facts] = await cases[name]();
    console.log(name, bug ? "BUG" : "held", JSON.stringify(facts));
    bug && shown.push(name);
    await browser.closePages();
  }
  return [shown.length > 0, shown.join(", ")];
});
