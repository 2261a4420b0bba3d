// Three nodes and both simulators as separate processes, and Chromium. Ports from FIRST_PORT: 0 to 2, 100 to 102, and 197 to 199.
// The simulator sends no refund back, so a proxy before it serves the adapter's list of returned refunds (docs/providers.md).
// It needs `npm ci` in tests/pages, which is looked for beside the launcher, or in $PAGES.
import { execFile, execFileSync, spawn } from "node:child_process";
import { randomBytes, randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, openSync, rmSync, writeFileSync } from "node:fs";
import { createServer, request } from "node:http";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

export { sleep };
export const CONTROL = process.argv.includes("--control");
export const { LARKSPUR } = process.env;
export const PORT = Number(process.env.FIRST_PORT ?? 18000);
export const url = (offset) => `http://127.0.0.1:${PORT + offset}`;
export const dir = mkdtempSync(join(tmpdir(), "larkspur-"));
export const NODES = [0, 1, 2];
export const button = (scope, name) => scope.getByRole("button", { name });
const [storefront, operator, secret] = NODES.map(() => randomBytes(24).toString("hex"));
const env = { ...process.env, LARKSPUR_JAVA_OPTS: "-XX:TieredStopAtLevel=1 -Xms128m -Xmx500m -Xmn64m" };
const processes = new Map();
const returned = [];
let browser;

export async function until(test, what, seconds = 150) {
  for (const end = Date.now() + seconds * 1000; Date.now() < end; await sleep(200)) {
    const result = await test().catch(() => null);
    if (result) return result;
  }
  throw new Error(`waited in vain for ${what}`);
}

export const run = async (...words) => {
  const running = promisify(execFile)(LARKSPUR, words, { env });
  running.child.stdin.end();
  return (await running).stdout;
};
export const operate = (...words) => run(...words, "--url", url(0), "--operator-key", operator);
export const filesOf = (node, data = "node") => ["--config", join(dir, `${node}.properties`), "--data-dir", join(dir, `${data}-${node}`)];

export function start(name, ...words) {
  const log = openSync(join(dir, `${name}.log`), "a");
  processes.set(name, spawn(LARKSPUR, words, { env, stdio: ["ignore", log, log] }));
}

export async function signal(name, which) {
  const child = processes.get(name);
  if (child.exitCode === null && child.signalCode === null) {
    child.kill(which);
    await once(child, "exit");
  }
}

export async function startNodes(data) {
  for (const node of NODES) start(node, "node", ...filesOf(node, data));
  for (const node of NODES) await until(async () => (await fetch(`${url(node)}/readyz`)).ok, "a node");
}

export async function call(path, body, key = body ? storefront : operator, idempotencyKey = randomUUID()) {
  const headers = { authorization: `Bearer ${key}`, "content-type": "application/json", "idempotency-key": idempotencyKey };
  return until(async () => {
    const answer = await fetch(url(0) + path, { method: body ? "POST" : "GET", headers, body: body && JSON.stringify(body) });
    return answer.status < 500 && answer.json();
  }, path);
}

const pathOf = (order) => `/v1/customers/${order.customer}/orders/${order.id}`;
export const read = (order) => call(pathOf(order));
export const reach = (order, test, what) => until(async () => { const now = await read(order); return test(now) && now; }, what);
export const listed = async (order) => (await call("/v1/refunds?status=failed")).refunds.filter((row) => row.order === order.id).map((row) => row.amount);
export const sum = (amounts) => amounts.reduce((all, each) => all + each, 0);

export async function sell(customer, lines, payment_token = "tok_1") {
  const ship_to = { name: "A. Shopper", line1: "1 High Street", city: "Springfield", postal_code: "12345", country: "US" };
  const order = await call(`/v1/customers/${customer}/orders`, { lines, currency: "USD", payment_token, ship_to });
  return reach(order, (now) => now.charge === "charged", "the charge");
}

/** As a storefront. Waits for the provider's answer. */
export async function refund(order, body, key) {
  const { id } = await call(`${pathOf(order)}/refunds`, body, storefront, key);
  await reach(order, (now) => now.refunds.find((each) => each.id === id).status !== "pending", "the refund");
  return id;
}

export const sendBack = (order, id) => returned.push({ order: order.id, customer: order.customer, refund: id });
export const noticed = (order, id) => reach(order, (now) => now.refunds.find((each) => each.id === id).status === "failed", "the news of the return");

export async function newPage(device = { viewport: { width: 1440, height: 900 } }) {
  const { chromium } = createRequire(join(process.env.PAGES ?? join(dirname(LARKSPUR), "tests/pages"), "package.json"))("playwright-core");
  browser ??= chromium.launch({ executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim() });
  const page = await (await (await browser).newContext({ locale: "en-US", ...device })).newPage();
  page.setDefaultTimeout(60_000);
  return page;
}

export async function visit(order, device) {
  const page = await newPage(device);
  await page.goto(`${url(0)}/console`);
  await page.getByLabel("Operator's key").fill(operator);
  await page.keyboard.press("Enter");
  await page.getByText("Providers").first().waitFor();
  await page.goto(`${url(0)}/console#/orders/${order.customer}/${order.id}`);
  await page.getByText("Timeline").first().waitFor();
  return page;
}

/** What the order's page says about failed refunds, after a reload. */
export async function says(page) {
  await page.reload();
  await page.getByText("Timeline").first().waitFor();
  return (await page.locator("main").innerText()).match(/\S+ is still owed|\S+ did not go back|Failed\. A later[^\n\t]*/g) ?? [];
}

/** Does what the page advises, for as long as it does. */
export async function tryAllAgain(page) {
  while ((await says(page), await button(page, "Try again…").count()) > 0) {
    await button(page, "Try again…").first().click();
    await button(page, /^Refund order/).click();
    await page.locator("dialog").waitFor({ state: "detached" });
  }
}

/** The story returns whether the fault showed. */
export async function main(story) {
  createServer((asked, answer) => {
    if (asked.url.startsWith("/v1/returned-refunds")) {
      answer.setHeader("content-type", "application/json");
      answer.end(JSON.stringify({ refunds: returned.slice(Number(asked.url.split("cursor=")[1] || 0)), cursor: `${returned.length}` }));
    } else {
      const onward = request(url(198) + asked.url, { method: asked.method, headers: asked.headers }, (reply) => reply.pipe(answer.writeHead(reply.statusCode, reply.headers)));
      asked.pipe(onward.on("error", () => answer.destroy()));
    }
  }).listen(PORT + 197, "127.0.0.1").keepAliveTimeout = 600_000;
  let code = 2;
  try {
    for (const id of NODES) {
      const options = { id, nodes: NODES.map(url), shards: 1, "payment-url": url(197), "warehouse-url": url(199), "storefront-key": storefront,
        "operator-key": operator, "cluster-secret": secret, "quick-cold-start": true, "warm-up": "0s", backup: mkBackup() };
      writeFileSync(join(dir, `${id}.properties`), Object.entries(options).map(([name, value]) => `${name}=${value}\n`).join(""), { mode: 0o600 });
    }
    start("payment", "simulate", "payment", "--port", `${PORT + 198}`, "--data-dir", join(dir, "payment"));
    start("warehouse", "simulate", "warehouse", "--port", `${PORT + 199}`, "--data-dir", join(dir, "warehouse"));
    await run("init", ...filesOf(0));
    await startNodes();
    code = (await story()) ? 1 : 0;
    console.log(code ? "FAULT" : "no fault");
  } catch (failure) {
    console.log("The set-up failed:", failure);
  }
  await (await browser)?.close();
  await Promise.all([...processes.keys()].map((name) => signal(name, "SIGKILL")));
  rmSync(dir, { recursive: true });
  process.exit(code);
}

let backup;
export const mkBackup = () => (backup ??= mkdtempSync(join(dir, "backup-")));
