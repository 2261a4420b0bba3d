// Borrows the browser tests' rig from the checkout of $LARKSPUR (run `npm ci` in tests/pages). PORT is the first of 200 free ports.
// CLUSTER_DIR may name a running cluster of `up`.
import { rmSync } from "node:fs";
import { dirname, resolve } from "node:path";

process.env.FIRST_PORT = process.env.PORT ?? "16000";
const tests = resolve(dirname(process.env.LARKSPUR), "tests/pages");
export const { Browser, button, openConsole, sees, until } = await import(`${tests}/browser.js`);
const { Cluster } = await import(`${tests}/cluster.js`);
export const CONTROL = process.argv.includes("--control");
export { setTimeout as sleep } from "node:timers/promises";

export async function main(story) {
  const [cluster, browser, given] = [new Cluster(), new Browser(), process.env.CLUSTER_DIR];
  try {
    if (given) {
      rmSync(cluster.dir, { recursive: true });
      cluster.dir = given;
    } else {
      await cluster.start("--retry-budget=30s");
    }
    await browser.start();
    const [shown, text] = await story(cluster, browser);
    console.log(`${shown ? "BUG" : "OK"}: ${text}`);
    process.exitCode = shown ? 1 : 0;
  } catch (failure) {
    console.log("SET-UP FAILED:", failure);
    process.exitCode = 2;
  } finally {
    await browser.stop();
    await (given ? null : cluster.remove());
  }
}
