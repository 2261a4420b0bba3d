// The pages' reasoning, for states that a running cluster is seldom in.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { nameUuid } from "../../server/src/main/resources/larkspur/pages/console/name-uuid.js";
import { alarms, pollIntervalMs, Readings } from "../../server/src/main/resources/larkspur/pages/console/readings.js";
import { refundKey } from "../../server/src/main/resources/larkspur/pages/console/refund-key.js";
import { money } from "../../server/src/main/resources/larkspur/pages/format.js";
import { aboutMoney, mayChange, outlook, stepsDone } from "../../server/src/main/resources/larkspur/pages/wording.js";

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

test("a drained node raises no alarm, and stuck orders fill the backlog only in an outage", () => {
  const gate = { provider: "payment", down_operations: [], calls_per_second: null, in_flight: 0 };
  const cluster = {
    nodes: [
      { id: 0, state: "active", up: true, gates: [gate] },
      { id: 1, state: "drained", up: false, gates: [] },
    ],
    backlog: { moving: 10, stuck: 80, limit: 100, dead_letters: 0, unanswered_shards: [] },
    feed: { events: 0, lag_ms: 0 },
    moves: { degraded: 0, repairing: 0 },
  };
  assert.deepEqual(alarms(cluster), []);
  gate.down_operations.push("authorize");
  assert.deepEqual(
    alarms(cluster).map((alarm) => alarm.headline),
    ["The backlog is at 90% of its limit.", "The payment provider is down."],
  );
});

test("closed shards and missing fences raise alarms that name the way out", () => {
  const found = alarms({
    nodes: [
      {
        id: 0,
        state: "active",
        up: true,
        gates: [],
        closed_shards: [{ shard: 1, reason: "its folders are old", recovering: false }],
        missing_fences: [
          { shard: 2, region: "payment-r0", lost: true },
          { shard: 3, region: "warehouse-r0", lost: false },
        ],
      },
    ],
    backlog: { at_least: { dead_letters: 0 }, unanswered_shards: [1] },
    feed: { events: 0, lag_ms: 0 },
    moves: { degraded: 0, repairing: 0 },
  });
  assert.deepEqual(
    found.map((alarm) => alarm.headline),
    [
      "Customers get 503 from 1 shard that closed.",
      "The fences of 1 shard are lost at payment-r0.",
      "The fences of 1 shard are not yet installed at warehouse-r0.",
    ],
  );
  assert.match(found[0].detail, /its folders are old.*larkspur recover/);
});

test("a feed that is behind raises an alarm with its cause", () => {
  const [alarm] = alarms({
    nodes: [{ id: 0, state: "active", up: true, gates: [], feed_trouble: "Authentication failed" }],
    backlog: { moving: 0, limit: 100, dead_letters: 0, unanswered_shards: [] },
    feed: { events: 500, lag_ms: 90_000 },
    moves: { degraded: 0, repairing: 0 },
  });
  assert.equal(alarm.headline, "The feed is 90 s behind, with 500 events to send.");
  assert.equal(alarm.detail, "Authentication failed");
});

test("a charge that failed is followed, since a replay can still make it", () => {
  assert.ok(mayChange({ ...ORDER, status: "confirmed", charge: "failed" }));
});

test("orders that wait while none settles raise an alarm, as does a node that is catching up", () => {
  const readings = new Readings();
  const cluster = {
    nodes: [{ id: 0, state: "active", up: true, ready: true, gates: [] }],
    latency: { accept: {}, read: {} },
    backlog: { moving: 10, settled: 5, limit: 100, dead_letters: 0, unanswered_shards: [] },
    feed: { events: 0, lag_ms: 0 },
    moves: { degraded: 0, repairing: 0 },
  };
  const headlinesAt = (seconds, settled) => {
    readings.add(seconds, { ...cluster, backlog: { ...cluster.backlog, settled } });
    return alarms(cluster, readings.stalledSeconds).map((alarm) => alarm.headline);
  };
  assert.deepEqual([headlinesAt(0, 5), headlinesAt(10, 5)], [[], []]);
  assert.deepEqual(headlinesAt(20, 5), ["No order has settled for 20 s, with 10 waiting."]);
  cluster.nodes[0].ready = false;
  assert.deepEqual(headlinesAt(22, 6), ["Node 0 is catching up."]);
});

/** The headlines for a healthy cluster with these changes. */
function headlines({ backlog = {}, gates = [], latency = {}, settledPerSecond = 100 }) {
  const healthy = {
    provider: "payment",
    down_operations: [],
    calls_per_second: null,
    recent_calls: 0,
    recent_failures: 0,
  };
  const cluster = {
    nodes: gates.map((gate, id) => ({ id, state: "active", up: true, gates: [{ ...healthy, ...gate }] })),
    latency,
    backlog: { moving: 100, finishing: 20, limit: 5e6, dead_letters: 0, unanswered_shards: [], ...backlog },
    feed: { events: 0, lag_ms: 0 },
    moves: { degraded: 0, repairing: 0 },
  };
  return alarms(cluster, 0, settledPerSecond).map((alarm) => alarm.headline);
}

test("refused orders raise an alarm with their cause", () => {
  assert.deepEqual(headlines({}), []);
  assert.deepEqual(headlines({ backlog: { shards_storage_full: 24 } }), [
    "New orders are refused in 24 shards: a disk is full.",
  ]);
  assert.deepEqual(headlines({ latency: { accept: { count: 90 }, turned_away: { count: 10 } } }), [
    "10 of 100 orders got a 503 in the last 5 s.",
  ]);
});

test("a backlog that runs away raises an alarm though orders settle and no call fails", () => {
  assert.deepEqual(headlines({ backlog: { moving: 480 }, settledPerSecond: 15 }), [
    "Orders are piling up: 500 are unfinished, and 15 settle each second.",
  ]);
});

test("a provider that failed its last calls raises an alarm until a later one succeeds", () => {
  const failed = { last_calls_failed: true, idle_ms: 30_000 };
  assert.deepEqual(headlines({ gates: [failed, { last_calls_failed: false, idle_ms: 60_000 }] }), [
    "The payment provider failed its last calls.",
  ]);
  assert.deepEqual(headlines({ gates: [failed, { last_calls_failed: false, idle_ms: 10_000 }] }), []);
});

test("failing calls raise an alarm though no order is moving, since a refund or a stuck order may wait", () => {
  const gates = [{ recent_calls: 10, recent_failures: 6 }];
  const expected = ["The payment provider has failed 6 of 10 calls in the last 90 s."];
  assert.deepEqual(headlines({ gates }), expected);
  assert.deepEqual(headlines({ gates, backlog: { moving: 0, finishing: 0 } }), expected);
});

test("a provider that throttles raises an alarm before any order has waited long", () => {
  assert.deepEqual(headlines({ gates: [{ calls_per_second: 7 }] }), ["The payment provider gets only so many calls."]);
});

test("a refund that failed is told, unless a later one was made", () => {
  const words = (...statuses) =>
    aboutMoney({ ...ORDER, charge: "charged", refunds: statuses.map((status) => ({ status, amount: 1000 })) });
  assert.match(words("failed"), /could not be made/);
  assert.doesNotMatch(words("failed", "refunded"), /could not be made/);
});

test("each trouble that status prints raises an alarm", () => {
  const backup = { store: "/backup", lag_ms: 900, groups_without_base: 0, trouble: null };
  const raised = (node, cluster = {}) =>
    alarms({
      nodes: [{ id: 0, state: "active", up: true, gates: [], backup, ...node }],
      backlog: { moving: 0, limit: 100, dead_letters: 0, unanswered_shards: [] },
      feed: { events: 0, lag_ms: 0 },
      moves: { degraded: 0, repairing: 0 },
      ...cluster,
    })
      .map((alarm) => `${alarm.headline} ${alarm.detail}`)
      .join();
  assert.equal(raised({ replicas: [{ service: "directory", leader: 0 }] }), "");
  assert.match(raised({ replicas: [{ service: "directory", leader: null }] }), /directory has no leader/);
  assert.match(raised({ backup: { ...backup, trouble: "no folder" } }), /backup has failed.*no folder/);
  assert.match(raised({ backup: { ...backup, lag_ms: 45_000 } }), /45 s behind/);
  assert.match(raised({ backup: { ...backup, groups_without_base: 2 } }), /no current base of 2 groups/);
  for (const field of ["archive_trouble", "version_mismatch", "doubt"]) {
    assert.match(raised({ [field]: "its cause" }), /its cause/, field);
  }
  const nodes = ["No map.", "No map.", "One peer."].map((doubt, id) => ({ id, up: true, gates: [], doubt }));
  assert.match(raised({}, { nodes }), /Node 0: No map. Node 2: One peer./);
  assert.equal(raised({ feed_trouble: "no brokers" }), "");
  assert.match(raised({ feed_trouble: "no brokers" }, { feed: { shards_on: 3 } }), /no brokers/);
  assert.match(raised({}, { shards_without_archive: 3 }), /archive=PLACE/);
  assert.match(raised({}, { shards_without_archive: 3, detached: true }), /Never give it/);
  assert.match(raised({}, { feed: { shards_on: 2, shards_off: 1 } }), /off in 1 shard/);
});
