// Turns answers of /v1/cluster into what the charts and alarms show.
import { counted, number } from "../format.js";

export const SPAN_S = 300;
/** A healthy provider drops the odd call, and a retry hides that. From this share on, shoppers notice. */
const FAILING_SHARE = 0.01;
/** A healthy order settles in about a second, and a failed call's first retries come well within this time. */
const STALLED_AFTER_S = 20;
/** The bound of the alert LarkspurOrderWaiting. */
const LONG_WAIT_MS = 15_000;
/** The bound of the alert LarkspurBackupBehind. */
const BACKUP_BEHIND_MS = 30_000;
/** The backlog of a healthy shop is a second's orders. These are the bounds of the alert LarkspurSlowSettling. */
const BEHIND = { orders: 100, seconds: 10 };

/** One reading asks every shard and every node. This keeps it to about 50 such messages a second, at any size. */
export function pollIntervalMs(nodes, shards) {
  return Math.max(2000, 20 * (nodes + shards));
}

/** The last few minutes, one point for each answer. A value that is not known is null, which leaves a gap. */
export class Readings {
  points = [];
  /** The last answer that every shard gave. Sums over fewer shards would look like a fall, and then like a burst. */
  #whole = null;

  /** The time since which orders have been moving and none has settled, or null. */
  #stalledSince = null;

  get stalledSeconds() {
    return this.#stalledSince === null ? 0 : this.latest.seconds - this.#stalledSince;
  }

  get latest() {
    return this.points.at(-1) ?? {};
  }

  add(seconds, { backlog, latency }) {
    const whole = backlog.unanswered_shards.length === 0;
    const before = whole ? this.#whole : null;
    const rate = (name) =>
      before ? Math.max(0, backlog[name] - before.backlog[name]) / (seconds - before.seconds) : null;
    const count = (name) => (whole ? backlog[name] : null);
    this.#append({
      seconds,
      accepted: rate("accepted"),
      settled: rate("settled"),
      moving: count("moving"),
      stuck: count("stuck"),
      finishing: count("finishing"),
      acceptP50: latency.accept.p50_ms,
      acceptP99: latency.accept.p99_ms,
      readP99: latency.read.p99_ms,
    });
    const stalled =
      before && before.backlog.moving > 0 && backlog.moving > 0 && backlog.settled === before.backlog.settled;
    this.#stalledSince = stalled ? (this.#stalledSince ?? before.seconds) : null;
    this.#whole = whole ? { seconds, backlog } : this.#whole;
  }

  /** Nothing was read for a while, so no line may be drawn across that time. */
  addGap(seconds) {
    this.#append({ seconds });
    this.#whole = null;
    this.#stalledSince = null;
  }

  #append(point) {
    this.points = [...this.points.filter((old) => old.seconds > point.seconds - SPAN_S), point];
  }
}

/** Nodes that were drained or declared gone are not expected to answer. */
export function isInService(node) {
  return !["gone", "drained"].includes(node.state);
}

/** One provider, as all the nodes that answered see it. */
export function provider(cluster, name) {
  const gates = cluster.nodes.flatMap((node) => node.gates).filter((gate) => gate.provider === name);
  const closed = gates.filter((gate) => gate.down_operations.length > 0);
  const [latest] = gates.filter((gate) => gate.idle_ms != null).sort((a, b) => a.idle_ms - b.idle_ms);
  return {
    lastFailed: Boolean(latest?.last_calls_failed) && gates.every((gate) => gate.recent_calls === 0),
    gates: gates.length,
    closed: closed.length,
    operations: [...new Set(closed.flatMap((gate) => gate.down_operations))].sort(),
    limited: gates.filter((gate) => gate.calls_per_second !== null).length,
    inFlight: gates.reduce((sum, gate) => sum + gate.in_flight, 0),
    calls: gates.reduce((sum, gate) => sum + gate.recent_calls, 0),
    failures: gates.reduce((sum, gate) => sum + gate.recent_failures, 0),
  };
}

/** A gate closes only after many orders in a row have failed on its node, which a quiet shop never has. */
export function isFailing({ calls, failures }) {
  return failures > 0 && failures >= FAILING_SHARE * calls;
}

export const PROVIDERS = { payment: "The payment provider", warehouse: "The warehouse" };

/** What is wrong with a provider, or null. The alarms and the table of providers both show this, so that they can't disagree. */
export function providerTrouble(cluster, name) {
  const { gates, closed, limited, operations, calls, failures, lastFailed } = provider(cluster, name);
  const title = PROVIDERS[name];
  if (closed > 0) {
    return {
      tone: "bad",
      badge: `Closed on ${closed} of ${gates}`,
      headline: `${title} is down.`,
      detail: `Calls to ${operations.join(", ")} are held back on ${closed} of ${counted(gates, "node")}. Orders wait for it, up to their retry budget.`,
    };
  }
  if (lastFailed) {
    return {
      tone: "warn",
      badge: "Open, last calls failed",
      headline: `${title} failed its last calls.`,
      detail: "None has been made since, so it may still be down.",
    };
  }
  if (isFailing({ calls, failures })) {
    return {
      tone: 2 * failures >= calls ? "bad" : "warn",
      badge: "Open, calls failing",
      headline: `${title} has failed ${number(failures)} of ${counted(calls, "call")} in the last 90 s.`,
      detail: "Failed calls are tried again. An order becomes stuck once its retry budget is spent.",
      view: "nodes",
    };
  }
  if (limited > 0) {
    return {
      tone: "warn",
      badge: `Limited on ${limited} of ${gates}`,
      headline: `${title} gets only so many calls.`,
      detail: `Calls are slowed on ${limited} of ${counted(gates, "node")}, after 429s or an outage.`,
      view: "nodes",
    };
  }
  return null;
}

/** As in `larkspur status`. Time alone may not mend a node that gives a reason, and copies from no leader. */
export function isCatchingUp(node) {
  const isCopying = (replica) => !replica.ready && Number.isInteger(replica.leader);
  return node.ready === false && (!node.doubt || node.replicas.some(isCopying));
}

function fenceAlarms(closedGroups, cluster) {
  const missing = cluster.nodes.flatMap((node) => node.missing_fences ?? []);
  const distinct = (entries, field) => [...new Set(entries.map((entry) => entry[field]))];
  const shards = (entries) => counted(distinct(entries, "shard").length, "shard");
  const regions = (entries) => distinct(entries, "region").join(", ");
  const lost = missing.filter((fence) => fence.lost);
  const awaited = missing.filter((fence) => !fence.lost);
  const next = closedGroups.some((group) => group.recovering)
    ? "A recovery is under way."
    : "If these folders are the ones to keep, run larkspur recover.";
  return [
    closedGroups.length > 0 && {
      tone: "bad",
      headline: `Customers get 503 from ${shards(closedGroups)} that closed.`,
      detail: `The cause: ${closedGroups[0].reason}. ${next}`,
    },
    lost.length > 0 && {
      tone: "bad",
      headline: `The fences of ${shards(lost)} are lost at ${regions(lost)}.`,
      detail: "If its adapter has lost data, rebuild that from the provider's records, and then run larkspur recover.",
    },
    awaited.length > 0 && {
      tone: "warn",
      headline: `The fences of ${shards(awaited)} are not yet installed at ${regions(awaited)}.`,
      detail: "Calls to it wait until they are, and so do bookings and captures.",
    },
  ].filter(Boolean);
}

/** Every trouble that a node words itself, by its field. `larkspur status` prints the same ones. */
const NODE_TROUBLES = [
  [(node) => node.archive_trouble, "bad", "The archive has failed in the last minute."],
  [(node) => node.backup?.trouble, "bad", "The backup has failed in the last minute."],
  [(node, feed) => feed.shards_on > 0 && node.feed_trouble, "warn", "The feed can't send events."],
  [(node) => node.version_mismatch, "warn", "A node's release does not fit the cluster."],
  [(node) => node.doubt, "warn", "A node is not ready."],
];

const MOST_TROUBLES_OF_A_KIND = 3;

function reportedAlarms({ nodes, feed }) {
  return NODE_TROUBLES.flatMap(([troubleOf, tone, headline]) => {
    // One node's trouble may be only the result of another's.
    const troubles = nodes.map((node) => troubleOf(node, feed));
    const details = [...new Set(troubles.filter(Boolean))]
      .slice(0, MOST_TROUBLES_OF_A_KIND)
      .map((trouble) => `Node ${nodes[troubles.indexOf(trouble)].id}: ${trouble}`);
    return details.length > 0 ? { tone, headline, detail: details.join(" ") } : [];
  });
}

/** What needs attention, the worst first. */
export function alarms(cluster, stalledSeconds = 0, settledPerSecond = null) {
  const { backlog, feed, moves } = cluster;
  const sums = backlog.at_least ?? backlog;
  const parked = sums.dead_letters;
  const [accepted, turnedAway] = ["accept", "turned_away"].map((kind) => cluster.latency?.[kind]?.count ?? 0);
  const unfinished = backlog.moving + (backlog.finishing ?? 0);
  const damaged = cluster.nodes.filter((node) => node.replicas?.some((replica) => replica.damaged));
  const behind = cluster.nodes.filter((node) => isInService(node) && node.up && isCatchingUp(node));
  const silent = cluster.nodes.filter((node) => isInService(node) && !node.up).map((node) => node.id);
  const lacking = moves.degraded + moves.repairing;
  // Stuck orders count toward the limit only while their provider is down.
  const outage = Object.keys(PROVIDERS).some((name) => provider(cluster, name).closed > 0);
  const share = (backlog.moving + (outage ? backlog.stuck : 0)) / backlog.limit;
  const closedGroups = cluster.nodes.flatMap((node) => node.closed_shards ?? []);
  const unanswered = backlog.unanswered_shards.filter((shard) => !closedGroups.some((group) => group.shard === shard));
  const throttled = Object.keys(PROVIDERS)
    .filter((name) => provider(cluster, name).limited > 0)
    .map((name) => `${PROVIDERS[name]} takes only so many calls.`)
    .join(" ");
  const backups = cluster.nodes.flatMap((node) => (node.backup?.store ? node.backup : []));
  const backupLagMs = Math.max(0, ...backups.map((backup) => backup.lag_ms));
  const withoutBase = backups.reduce((sum, backup) => sum + backup.groups_without_base, 0);
  const directory = cluster.nodes.flatMap((node) =>
    (node.replicas ?? [])
      .filter((replica) => replica.service === "directory")
      .map(({ leader }) => ({ leads: leader === node.id })),
  );
  const found = [];
  const raise = (condition, tone, headline, detail, view) => condition && found.push({ tone, headline, detail, view });

  found.push(...fenceAlarms(closedGroups, cluster));
  raise(
    unanswered.length > 0,
    "bad",
    `${counted(unanswered.length, "shard")} did not answer.`,
    "Their customers may be unable to order, and the totals are unknown.",
    "nodes",
  );
  raise(
    sums.shards_storage_full > 0,
    "bad",
    `New orders are refused in ${counted(sums.shards_storage_full, "shard")}: a disk is full.`,
    "They get storage_full until each of those shards' nodes has room.",
  );
  raise(
    sums.shards_backlog_full > 0,
    "bad",
    `New orders are refused in ${counted(sums.shards_backlog_full, "shard")}: the backlog is full.`,
    "They get backlog_full until orders have finished.",
  );
  raise(
    isFailing({ calls: accepted + turnedAway, failures: turnedAway }),
    "bad",
    `${number(turnedAway)} of ${counted(accepted + turnedAway, "order")} got a 503 in the last 5 s.`,
    "",
  );
  raise(
    damaged.length > 0,
    "bad",
    `${counted(damaged.length, "node")} found damaged rows.`,
    "Stop no other node.",
    "nodes",
  );
  raise(
    share >= 0.8,
    "bad",
    `The backlog is at ${number(100 * share)}% of its limit.`,
    "Past it, new orders are refused.",
  );
  found.push(...Object.keys(PROVIDERS).flatMap((name) => providerTrouble(cluster, name) ?? []));
  raise(
    stalledSeconds >= STALLED_AFTER_S,
    "warn",
    `No order has settled for ${number(stalledSeconds)} s, with ${number(backlog.moving)} waiting.`,
    "",
  );
  raise(
    stalledSeconds < STALLED_AFTER_S && unfinished > BEHIND.orders + BEHIND.seconds * (settledPerSecond ?? Infinity),
    "warn",
    `Orders are piling up: ${number(unfinished)} are unfinished, and ${number(settledPerSecond)} settle each second.`,
    throttled,
  );
  raise(
    cluster.oldest_pending_ms >= LONG_WAIT_MS,
    "warn",
    `The oldest pending order has waited ${number(Math.floor(cluster.oldest_pending_ms / 1000))} s.`,
    throttled || "A provider is down or slow, or fails some orders.",
    "nodes",
  );
  raise(
    feed.lag_ms > 60_000,
    "warn",
    `The feed is ${number(feed.lag_ms / 1000)} s behind, with ${counted(feed.events, "event")} to send.`,
    cluster.nodes.find((node) => node.feed_trouble)?.feed_trouble ?? "",
  );
  raise(
    cluster.shards_without_archive > 0,
    "bad",
    `The archived orders of ${counted(cluster.shards_without_archive, "shard")} can't be read.`,
    cluster.detached
      ? "This copy was restored with --detached. Never give it the real archive."
      : "The settings name no archive. Run larkspur settings archive=PLACE.",
  );
  found.push(...reportedAlarms(cluster));
  raise(withoutBase > 0, "warn", `The backup has no current base of ${counted(withoutBase, "group")} yet.`, "");
  raise(
    backupLagMs > BACKUP_BEHIND_MS,
    "warn",
    `The backup is ${number(backupLagMs / 1000)} s behind.`,
    "A restore would lack the orders since then.",
  );
  raise(
    directory.length > 0 && !directory.some((replica) => replica.leads),
    "warn",
    "The directory has no leader.",
    "Orders don't need it, but nothing is repaired or moved until it has.",
    "nodes",
  );
  raise(
    feed.shards_on > 0 && feed.shards_off > 0,
    "warn",
    `The feed is off in ${counted(feed.shards_off, "shard")}.`,
    "Their new orders have no events.",
  );
  raise(
    silent.length > 0,
    "warn",
    silent.length === 1 ? `Node ${silent[0]} is not answering.` : `${silent.length} nodes are not answering.`,
    "Stop no other node.",
    "nodes",
  );
  raise(
    behind.length > 0,
    "warn",
    behind.length === 1 ? `Node ${behind[0].id} is catching up.` : `${behind.length} nodes are catching up.`,
    "Stop no other node.",
    "nodes",
  );
  raise(
    lacking > 0,
    "warn",
    `A copy is missing in ${counted(lacking, "group")}.`,
    `${number(moves.repairing)} being rebuilt.`,
    "nodes",
  );
  raise(
    parked > 0,
    "warn",
    `${backlog.at_least ? "At least " : ""}${counted(parked, "dead letter")} to replay or cancel.`,
    "",
    "dead-letters",
  );
  return found.sort((a, b) => (b.tone === "bad") - (a.tone === "bad"));
}
