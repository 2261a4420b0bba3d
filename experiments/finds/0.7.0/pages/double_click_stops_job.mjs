// The second click of a double click on "Replay N orders" lands on the new job's "Stop". --control clicks once.
// It uses the helpers of tests/pages, in $PAGES or beside the launcher.
import { dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const pages = process.env.PAGES ?? join(dirname(process.env.LARKSPUR), "tests/pages");
const { Browser, button, link, openConsole, until } = await import(join(pages, "browser.js"));
const { Cluster } = await import(join(pages, "cluster.js"));
const [cluster, browser] = [new Cluster(), new Browser()];
const ORDERS = 1000;
let customers = 0;

async function park() {
  await cluster.setFaults("payment", [{ fault: "refuse", operation: "authorize" }]);
  for (let lacking = ORDERS - (await cluster.status()).backlog.stuck; lacking > 0; lacking -= 50) {
    await Promise.all(Array.from({ length: Math.min(50, lacking) }, () => cluster.place(`parked-${customers++}`)));
  }
  await until(async () => (await cluster.status()).backlog.stuck >= ORDERS);
  await cluster.setFaults("payment", []);
  await until(() => cluster.gatesAreOpen());
}

try {
  await Promise.all([cluster.start("--retry-budget=1s"), browser.start()]);
  for (let round = 0; round < 6; round++) {
    await park();
    const page = await openConsole(browser, cluster, 0, { viewport: { width: 1024, height: 600 } });
    await link(page, "Dead letters").click();
    await button(page, "Replay…").click();
    await button(page, /^Replay 1/).hover();
    const box = await button(page, /^Replay 1/).boundingBox();
    await page.mouse.move(box.x + box.width * 0.7, box.y + box.height * 0.8);
    const began = Date.now();
    await page.mouse.down().then(() => page.mouse.up());
    await sleep(350 - (Date.now() - began));
    const gap = Date.now() - began;
    if (!process.argv.includes("--control")) await page.mouse.down({ clickCount: 2 }).then(() => page.mouse.up({ clickCount: 2 }));
    await sleep(1000);
    let job;
    await until(async () => (job = (await cluster.ask("/v1/replays")).jobs[0]).state !== "running");
    await sleep(3000);
    console.log(`clicks ${gap} ms apart: the job is ${job.state}, ${job.done} of ${job.matched}`);
    if (job.state !== "finished") process.exitCode = 1;
    await browser.closePages();
  }
} catch (failure) {
  console.log("The set-up failed:", failure);
  process.exitCode = 2;
} finally {
  await Promise.all([browser.stop(), cluster.remove()]);
}
