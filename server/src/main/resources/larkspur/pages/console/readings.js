// Turns answers of /v1/cluster into what the charts show.

export const SPAN_S = 300;

/** One reading asks every shard and every node. This keeps it to about 50 such messages a second, at any size. */
export function pollIntervalMs(nodes, shards) {
  return Math.max(2000, 20 * (nodes + shards));
}

/** The last few minutes, one point for each answer. A value that is not known is null, which leaves a gap. */
export class Readings {
  points = [];
  /** The last answer that every shard gave. Sums over fewer shards would look like a fall, and then like a burst. */
  #whole = null;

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
    this.#whole = whole ? { seconds, backlog } : this.#whole;
  }

  /** Nothing was read for a while, so no line may be drawn across that time. */
  addGap(seconds) {
    this.#append({ seconds });
    this.#whole = null;
  }

  #append(point) {
    this.points = [...this.points.filter((old) => old.seconds > point.seconds - SPAN_S), point];
  }
}

/** Nodes that were drained or declared gone are not expected to answer. */
export function isInService(node) {
  return !["gone", "drained"].includes(node.state);
}

/** As in `larkspur status`. Time alone may not mend a node that gives a reason, and copies from no leader. */
export function isCatchingUp(node) {
  const isCopying = (replica) => !replica.ready && Number.isInteger(replica.leader);
  return node.ready === false && (!node.doubt || node.replicas.some(isCopying));
}
