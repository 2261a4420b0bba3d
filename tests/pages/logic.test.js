// The pages' reasoning, for states that a running cluster is seldom in.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { nameUuid } from "../../server/src/main/resources/larkspur/pages/console/name-uuid.js";
import { pollIntervalMs, Readings } from "../../server/src/main/resources/larkspur/pages/console/readings.js";
import { refundKey } from "../../server/src/main/resources/larkspur/pages/console/refund-key.js";
import { money } from "../../server/src/main/resources/larkspur/pages/format.js";
import {
  aboutMoney,
  mayChange,
  outlook,
  standing,
  stepsDone,
} from "../../server/src/main/resources/larkspur/pages/wording.js";

const ORDER = {
  status: "pending",
  step: "payment",
  hold: "none",
  charge: "uncharged",
  total: 1000,
  currency: "USD",
  history: [],
};
const digits = (text) => text.replace(/\D+/g, " ").trim();

test("the words about money follow the charge and the hold, in every state", () => {
  for (const status of ["pending", "stuck", "replaying", "confirmed", "rejected", "cancelled"]) {
    for (const hold of ["none", "unknown", "held"]) {
      for (const charge of status === "confirmed" ? ["uncharged", "charging", "charged", "failed"] : ["uncharged"]) {
        const words = aboutMoney({ ...ORDER, status, hold, charge });
        assert.equal(words.includes("You have not been charged"), status !== "confirmed", words);
        assert.equal(words.includes("You were charged"), charge === "charged", words);
        assert.equal(words.includes("hold"), status !== "confirmed" && hold !== "none", words);
      }
    }
  }
});

test("a free order has nothing to pay, and is followed only until it is final", () => {
  const free = { ...ORDER, total: 0 };
  assert.equal(aboutMoney({ ...free, status: "confirmed" }), "There is nothing to pay.");
  assert.deepEqual([mayChange(free), mayChange({ ...free, status: "confirmed" })], [true, false]);
  assert.equal(stepsDone({ ...free, status: "cancelled", history: [{ outcome: "reserved" }] }), 2);
});

test("the countdown stops at zero, and an order without a time waits for its turn", () => {
  const waiting = { ...ORDER, reason: "payment_unavailable", attempt: 3, next_attempt_at: "1970-01-01T00:00:08.000Z" };
  assert.equal(outlook(waiting, 500), "Attempt 3, next in 8\u00a0s.");
  assert.equal(outlook(waiting, 9000), "Attempt 3, next any moment.");
  assert.equal(outlook({ ...waiting, next_attempt_at: null }, 0), "Attempt 3, waiting for its turn.");
});

test("a final order shows where it stopped, and is followed until its money is settled", () => {
  const final = { ...ORDER, step: "done" };
  assert.equal(stepsDone({ ...final, status: "rejected", reason: "undeliverable" }), 2);
  assert.equal(
    stepsDone({ ...final, status: "cancelled", history: [{ outcome: "authorized" }, { outcome: "stuck" }] }),
    1,
  );
  assert.ok(mayChange({ ...final, status: "rejected", hold: "held" }));
  assert.ok(!mayChange({ ...final, status: "rejected" }));
  assert.ok(!mayChange({ ...final, status: "confirmed", hold: "held", charge: "charged" }));
});

test("money has its currency's minor units, and the largest total is exact", () => {
  assert.deepEqual(
    ["JPY", "USD", "IQD", "RSD"].map((code) => digits(money(123, code))),
    ["123", "1 23", "0 123", "1 23"],
  );
  assert.equal(money(Number.MAX_SAFE_INTEGER, "USD").replace(/\D/g, ""), "9007199254740991");
});

test("a name's UUID is its MD5 but for the version and the variant, at each length", () => {
  for (let name = ""; name.length < 200; name += String.fromCharCode(33 + (name.length % 90))) {
    const digest = createHash("md5").update(name).digest("hex");
    const pattern = digest.replace(/(.{8})(.{4}).(.{3}).(.{3})/, "$1-$2-3$3-[89ab]$4-");
    assert.match(nameUuid(name), new RegExp(`^${pattern}$`));
  }
});

test("a refund's key follows the last of a console, whatever a storefront has added or a restore has lost", () => {
  const refund = (key) => ({ id: `ref_${nameUuid(`ord_1${nameUuid(key)}`).replaceAll("-", "")}` });
  const keyAfter = (...keys) => refundKey({ id: "ord_1", refunds: keys.map(refund) });

  assert.deepEqual([keyAfter(), keyAfter("postage")], ["console-refund-0", "console-refund-0"]);
  assert.equal(keyAfter("postage", "console-refund-0", "goodwill"), "console-refund-1");
  assert.equal(keyAfter("console-refund-2", "console-refund-0"), "console-refund-3");
  assert.equal(keyAfter("console-refund-99", "console-refund-100"), "console-refund-101");
});

test("a shard that misses a reading leaves a gap, and no dip or burst", () => {
  const readings = new Readings();
  const latency = { accept: {}, read: {} };
  for (const [seconds, accepted, unanswered_shards] of [
    [0, 1000, []],
    [2, 1200, []],
    [4, 700, [1]],
    [6, 1600, []],
  ]) {
    readings.add(seconds, { latency, backlog: { accepted, settled: 0, unanswered_shards } });
  }
  assert.deepEqual(
    readings.points.map((point) => point.accepted),
    [null, 100, null, 100],
  );
  readings.addGap(400);
  assert.deepEqual(readings.points, [{ seconds: 400 }]);
});

test("a large cluster is asked less often", () => {
  assert.equal(pollIntervalMs(12, 24), 2000);
  assert.equal(pollIntervalMs(100, 2000), 42_000);
});

test("a charge that failed is followed, since a replay can still make it", () => {
  assert.ok(mayChange({ ...ORDER, status: "confirmed", charge: "failed" }));
});

test("a refund that failed is told for as long as it is owed", () => {
  const words = (owed_refunds) =>
    aboutMoney({ ...ORDER, charge: "charged", refunds: [{ status: "failed", amount: 1000 }], owed_refunds });
  assert.match(words([{ amount: 1000 }]), /could not be made/);
  assert.doesNotMatch(words(undefined), /could not be made/);
});

test("a waiting order doesn't claim that its step is under way, or tell the wait's name", () => {
  const wait = { name: "fraud", state: "open", until: "2030-01-01T00:00:00Z" };
  const headline = (order, fields) => standing({ ...ORDER, ...order, waits: [{ ...wait, ...fields }] }).headline;
  assert.equal(headline({ step: "shipping" }), "We have your order, and it is waiting for its next step.");
  assert.match(headline({ step: "shipping" }, { state: "passed" }), /booking your delivery/);
  assert.match(headline({ status: "stuck" }), /paused/);
  assert.match(headline({}, { needs: "payment_token", decline_code: "stolen_card" }), /^Your card was declined\. You/);
  const rejected = { status: "rejected", reason: "payment_declined" };
  assert.match(headline(rejected, { state: "closed", needs: "action", by: "timeout" }), /not confirmed in time/);
});

test("a wait whose time is long past names no deadline that is still to come", () => {
  // biome-ignore lint/suspicious/noThenProperty: the API names this field
  const waits = [{ name: "grace", state: "open", then: "pass", until: new Date(60_000).toISOString() }];
  assert.match(outlook({ ...ORDER, waits }, 0), /It goes on by/);
  assert.match(outlook({ ...ORDER, waits }, 100_000), /holding it up/);
});
