// Headless Chromium, with what must hold on every page watched all along.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import axe from "axe-core";
import { chromium } from "playwright-core";

const SCREENSHOTS = fileURLToPath(new URL("target/", import.meta.url));
/** Only a hang should ever reach it, also on a busy machine. */
const PATIENCE_MS = 120_000;

export const DESKTOP = { viewport: { width: 1280, height: 800 }, colorScheme: "light" };
export const PHONE = { viewport: { width: 360, height: 740 }, colorScheme: "dark", isMobile: true, hasTouch: true };

export class Browser {
  /** Every URL that any page asked for. */
  requested = [];
  /** Uncaught errors, and whatever the Content-Security-Policy blocked. */
  errors = [];
  #chromium;

  async start() {
    const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
    this.#chromium = await chromium.launch({ executablePath });
  }

  /** As a new visitor. */
  async open(url, device = DESKTOP) {
    return this.#openIn(await this.#chromium.newContext({ ...device, locale: "en-US", reducedMotion: "reduce" }), url);
  }

  /** As the same visitor. */
  openBeside(page, url = page.url()) {
    return this.#openIn(page.context(), url);
  }

  async #openIn(context, url) {
    const page = await context.newPage();
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("request", (request) => this.requested.push(request.url().split("#")[0]));
    page.on("pageerror", (error) => this.errors.push(error.stack));
    page.on(
      "console",
      (entry) => /Content Security Policy|Trusted/.test(entry.text()) && this.errors.push(entry.text()),
    );
    await page.goto(url);
    return page;
  }

  async closePages() {
    await Promise.all(this.#chromium.contexts().map((context) => context.close()));
  }

  async stop() {
    await this.#chromium?.close();
  }
}

export const button = (scope, name) => scope.getByRole("button", { name });
export const link = (scope, name) => scope.getByRole("link", { name }).first();

export async function openConsole(browser, cluster, node, device) {
  const page = await browser.open(`${cluster.url(node)}/console`, device);
  await page.getByLabel("Operator's key").fill(cluster.file.operator_key);
  await page.keyboard.press("Enter");
  await sees(page, "Providers");
  return page;
}

export const showing = (scope, text) => scope.getByText(text).count();

export function sees(scope, text) {
  return scope.getByText(text).first().waitFor();
}

export async function until(condition) {
  for (const deadline = Date.now() + PATIENCE_MS; !(await condition()); await setTimeout(100)) {
    assert.ok(Date.now() < deadline, `Never true: ${condition}`);
  }
}

/** Waits for as long as a control that is new takes no press. */
export function ready(control) {
  return control.evaluate((element) => Promise.all(element.getAnimations().map((each) => each.finished)));
}

/** Reaches a control by the Tab key alone. */
export async function tabTo(page, control) {
  await control.waitFor();
  for (let presses = 0; !(await control.evaluate((element) => element === document.activeElement)); presses++) {
    assert.ok(presses < 40, `Tab never reaches ${control}`);
    await page.keyboard.press("Tab");
  }
  await ready(control);
}

export async function press(page, control) {
  await tabTo(page, control);
  await page.keyboard.press("Enter");
}

/** The clock of the page's animations stands still meanwhile, so no machine is too slow for what must come at once. */
export async function atOnce(page, steps) {
  const devtools = await page.context().newCDPSession(page);
  await devtools.send("Animation.setPlaybackRate", { playbackRate: 0 });
  await steps();
  await devtools.send("Animation.setPlaybackRate", { playbackRate: 1 });
}

/** Clicks where a control is after a change. */
export function clickJustAfter(page, control, change) {
  return atOnce(page, async () => {
    await change();
    await control.click({ force: true });
  });
}

/** Has the page's requests for changes added to the list that this returns. */
export function watchChanges(page) {
  const sent = [];
  page.on("request", (request) => request.method() === "POST" && sent.push(request.url()));
  return sent;
}

/** Fails if the page is wider than the screen or breaks a rule of accessibility, and leaves a screenshot in target/. */
export async function inspect(page, name) {
  await page.screenshot({ path: `${SCREENSHOTS}${name}.png`, fullPage: true });
  assert.ok(
    (await page.evaluate(() => document.documentElement.scrollWidth)) <= page.viewportSize().width,
    `${name} is too wide`,
  );
  await page.evaluate(`if (!window.axe) { ${axe.source} }`);
  const { violations } = await page.evaluate(() =>
    window.axe.run({ iframes: false, preload: false, resultTypes: ["violations"] }),
  );
  assert.deepEqual(
    violations.flatMap((rule) =>
      rule.nodes.map((node) => `${name}: ${rule.id} at ${node.target}: ${node.failureSummary}`),
    ),
    [],
  );
}
