// Enters refunds in the console, one after another, and prints what any dialog says. Arguments: URL KEY CUSTOMER/ORDER AMOUNT...
import { Browser, button, openConsole, sleep } from "../pages-and-stripe/pages.mjs";

const [url, operator_key, order, ...amounts] = process.argv.slice(2);
const browser = new Browser();
await browser.start();
try {
  const page = await openConsole(browser, { url: () => url, file: { operator_key } }, 0);
  await page.goto(`${url}/console#/orders/${order}`);
  for (const amount of amounts) {
    await button(page, "Refund…").click();
    await page.locator("dialog input").fill(amount);
    await button(page, "Refund order").click();
    await sleep(2000);
    for (const text of await page.locator("dialog").allInnerTexts()) {
      console.log(text);
      await button(page, "Go back").click();
    }
  }
} finally {
  await browser.stop();
}
