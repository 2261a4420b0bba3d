#!/usr/bin/env node
// The folders of the backup and the archive vanish, as with a lost mount. For 45 s orders come, and archived ones get 503. The console
// must not say "Nothing needs attention". With --control the folders stay, and so must the all-clear.
import { mkdirSync, renameSync } from "node:fs";
import { CONTROL, main, openConsole, sleep } from "./pages.mjs";

await main(async (cluster, browser) => {
  const mount = `${cluster.dir}/mount`;
  for (const name of ["backup", "archive"]) {
    mkdirSync(`${mount}/${name}`, { recursive: true });
  }
  await cluster.run("settings", `backup=${mount}/backup`, `archive=${mount}/archive`, "archive-after=10s");
  const { id } = await cluster.place("ada");
  const page = await openConsole(browser, cluster, 0);
  await sleep(40_000);
  CONTROL || renameSync(mount, `${mount}-away`);
  for (let second = 0; second < 45; second++) {
    await Promise.all([cluster.place(`c${second}`), sleep(1000)]);
  }
  const banner = (await page.locator(".alarms").innerText()).replaceAll("\n", " ");
  const status = await cluster.run("status").catch((failure) => failure.stdout);
  console.log(status, "The first order reads", (await cluster.ask(`/v1/customers/ada/orders/${id}`)).status);
  CONTROL || renameSync(`${mount}-away`, mount);
  return [banner.includes("Nothing needs attention") === /has failed/.test(status), banner];
});
