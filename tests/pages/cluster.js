// A real cluster for the tests, handled only through what users have: the commands, cluster.json and HTTP.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { createHmac, randomInt, randomUUID } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const LAUNCHER = process.env.LARKSPUR ?? fileURLToPath(new URL("../../larkspur", import.meta.url));

/** Sends a request again until it has a decision, as a storefront does. A node on a busy machine may turn any request away. */
async function decide(url, request, undecided = ["overloaded", "unavailable"]) {
  for (;;) {
    const response = await fetch(url, request);
    if (response.status !== 503 || !undecided.includes((await response.clone().json()).code)) {
      return response;
    }
  }
}

export class Cluster {
  dir = mkdtempSync(join(tmpdir(), "larkspur-pages-"));
  #portOffset;

  /** Clusters that may run at once need offsets 200 apart, for when FIRST_PORT is set. */
  constructor(portOffset = 0) {
    this.#portOffset = portOffset;
  }

  get file() {
    return JSON.parse(readFileSync(join(this.dir, "cluster.json")));
  }

  url(node) {
    return this.file.nodes[node].url;
  }

  /** On ports below the range from which systems serve outgoing connections. Returns what `up` printed. */
  async start(...options) {
    for (;;) {
      try {
        const port = process.env.FIRST_PORT
          ? Number(process.env.FIRST_PORT) + this.#portOffset
          : randomInt(10_000, 19_800);
        return await this.run("up", "--shards=3", `--port=${port}`, ...options);
      } catch (failure) {
        if (process.env.FIRST_PORT || !failure.stderr?.includes("can't have port")) {
          throw failure;
        }
      }
    }
  }

  async run(...words) {
    return (await this.#launch(words)).stdout;
  }

  /** Waits for the command's question, and then types what `answer` gives. */
  async runAnswering(words, answer) {
    const running = this.#launch(words);
    let asked = "";
    await Promise.race([
      running,
      new Promise((resolve) =>
        running.child.stderr.on("data", (text) => {
          asked += text;
          asked.includes("[y/N]") && resolve();
        }),
      ),
    ]);
    running.child.stdin.end(`${await answer()}\n`);
    return (await running).stdout;
  }

  #launch(words) {
    const env = { ...process.env, LARKSPUR_JAVA_OPTS: "-XX:TieredStopAtLevel=1" };
    return promisify(execFile)(LAUNCHER, [...words, "--dir", this.dir], { env });
  }

  async remove() {
    await this.run("down");
    rmSync(this.dir, { recursive: true });
  }

  token(customer, seconds = 600) {
    const claims = { sub: customer, aud: "larkspur", exp: Math.floor(Date.now() / 1000) + seconds };
    const signed = [{ alg: "HS256" }, claims]
      .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
      .join(".");
    return `${signed}.${createHmac("sha256", this.file.token_key).update(signed).digest("base64url")}`;
  }

  async place(customer, { sku = "TEAPOT-1", name = "A. Shopper", ...fields } = {}) {
    const request = {
      method: "POST",
      headers: {
        authorization: `Bearer ${this.file.storefront_key}`,
        "content-type": "application/json",
        "idempotency-key": randomUUID(),
      },
      body: JSON.stringify({
        lines: [{ sku, quantity: 2, unit_price: 1999 }],
        currency: "USD",
        payment_token: "tok_1",
        ship_to: { name, line1: "1 High Street", city: "Springfield", postal_code: "12345", country: "US" },
        ...fields,
      }),
    };
    const response = await decide(`${this.url(1)}/v1/customers/${encodeURIComponent(customer)}/orders`, request);
    const answer = await response.json();
    assert.equal(response.status, 202, answer.detail);
    return answer;
  }

  /** Changes an order as its storefront, at a path such as "refunds". */
  change({ customer, id }, path, body) {
    const headers = { authorization: `Bearer ${this.file.storefront_key}`, "idempotency-key": randomUUID() };
    return decide(`${this.url(1)}/v1/customers/${customer}/orders/${id}/${path}`, {
      method: "POST",
      headers: { ...headers, "content-type": "application/json" },
      body: JSON.stringify(body),
    });
  }

  async addShipment(order, shipment) {
    const response = await this.change(order, "shipments", shipment);
    assert.equal(response.status, 202, await response.text());
  }

  async setFaults(provider, rules) {
    assert.ok(
      (await fetch(`${this.file[`${provider}_url`]}/sim/faults`, { method: "PUT", body: JSON.stringify(rules) })).ok,
    );
  }

  status() {
    return this.ask("/v1/cluster");
  }

  async isAllClear() {
    return (await this.ask("/v1/health")).status === "ok";
  }

  /** What `larkspur status --check` prints while something needs attention, which its exit code must say too. */
  async statusInTrouble() {
    const failure = await this.run("status", "--check").then(assert.fail, (ending) => ending);
    assert.equal(failure.code, 3, failure.stderr);
    return failure.stdout;
  }

  /** Reads as an operator. */
  async ask(path) {
    const headers = { authorization: `Bearer ${this.file.operator_key}` };
    return (await decide(this.url(1) + path, { headers }, ["overloaded"])).json();
  }

  async gatesAreOpen() {
    const { nodes } = await this.status();
    return nodes.every((node) => node.up && node.gates.every((gate) => gate.down_operations.length === 0));
  }

  /** The calls that moved money for an order. */
  async payments(order) {
    const ledger = await (await fetch(`${this.file.payment_url}/sim/ledger?order=${order}`)).text();
    return ledger
      .split("\n")
      .filter(Boolean)
      .map((line) => JSON.parse(line))
      .filter((call) => call.executed)
      .map((call) => call.operation);
  }
}
