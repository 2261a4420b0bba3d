// The first view: the charts, the providers and the oldest work.
import { label, millis, number } from "../format.js";
import { html } from "../lit-html.js";
import { Chart } from "./chart.js";
import { doubtOf, toneOf } from "./health.js";
import { badge, empty, section, table } from "./parts.js";

const orders = new Chart(
  [
    { name: "accepted", label: "Accepted", colour: "brand" },
    { name: "settled", label: "Settled", colour: "good", dash: [5, 3] },
  ],
  4,
);
const latency = new Chart(
  [
    { name: "acceptP50", label: "Accept p50", colour: "brand" },
    { name: "acceptP99", label: "p99", colour: "warn" },
    { name: "readP99", label: "Read p99", colour: "good", dash: [5, 3] },
  ],
  20,
);
const backlog = new Chart(
  [
    { name: "moving", label: "Moving", colour: "brand" },
    { name: "stuck", label: "Stuck", colour: "bad" },
    { name: "finishing", label: "Finishing", colour: "good", dash: [5, 3] },
  ],
  4,
);

function figure(title, value, detail) {
  return html`<div class="card"><dt>${title}</dt><dd class="figure">${value}</dd><dd class="quiet small">${detail}</dd></div>`;
}

/** @type {Record<string, string>} */
const STATES = { ok: "OK", warning: "Warning", critical: "Failing", unknown: "Unknown" };

/** A provider may have hundreds of regions, so those in trouble come first. */
const MOST_OPERATIONS = 40;

function providers(state) {
  const all = state.health.report?.operations ?? [];
  const regional = all.some((row) => row.region > 0);
  const rows = all.toSorted((a, b) => (a.status === "ok") - (b.status === "ok")).slice(0, MOST_OPERATIONS);
  const tone = (row) => (row.status === "ok" && doubtOf(state) ? "plain" : toneOf(row.status));
  return html`${table(rows, (row) => `${row.provider} ${row.region} ${row.operation}`, {
    Operation: (row) =>
      html`<strong>${label(row.operation)}</strong> <span class="quiet small">${row.provider}${regional ? `, region ${row.region}` : ""}</span>`,
    State: (row) => badge(tone(row), STATES[row.status] ?? label(row.status)),
    Calls: (row) => number(row.calls),
    Failed: (row) => number(row.failures),
    "Latency p50 / p99": (row) =>
      row.latency.count > 0 ? `${number(row.latency.p50_ms)} / ${millis(row.latency.p99_ms)}` : "–",
    "Health check": (row) => (row.health_check === "none_lately" ? "–" : label(row.health_check)),
  })}${all.length > rows.length ? html`<p class="quiet small">${number(all.length - rows.length)} more are not shown.</p>` : ""}`;
}

function oldestWork({ health: { report } }) {
  const rows = report?.oldest_work.toSorted((a, b) => b.age_ms - a.age_ms) ?? [];
  return rows.length === 0
    ? empty("No shard has reported any outstanding work.", "")
    : table(rows, (row) => row.kind, {
        Kind: (row) => html`<strong>${label(row.kind)}</strong>`,
        Waited: (row) => `${number(row.age_ms / 1000)} s`,
        Shard: (row) => row.shard,
      });
}

export const overview = {
  title: "Overview",

  draw(state) {
    const {
      cluster,
      readings: { points, latest },
    } = state;
    const totals = cluster.backlog;
    const whole = totals.unanswered_shards.length === 0;
    const ifWhole = (detail) => (whole ? detail : "Unknown until every shard answers");
    const perSecond = (rate) => html`${number(rate)}<small> /s</small>`;
    return html`<dl class="figures">
        ${figure("Accepted", perSecond(latest.accepted), ifWhole(`${number(totals.accepted)} in all`))}
        ${figure("Settled", perSecond(latest.settled), ifWhole(`${number(totals.settled)} in all`))}
        ${figure("Accept p99", millis(latest.acceptP99), latest.acceptP50 == null ? "None accepted just now" : `Half within ${millis(latest.acceptP50)}`)}
        ${figure("Backlog", number(whole ? totals.moving + totals.stuck : null), ifWhole(`${number(totals.stuck)} stuck · ${totals.waiting ? `${number(totals.waiting)} more in a wait · ` : ""}limit\u00a0${number(totals.limit)}`))}
      </dl>
      <div class="charts">
        ${section("Orders", orders.showing(points), "a second")}
        ${section("Latency", latency.showing(points), cluster.firstPage.next_cursor ? `ms, on the first ${cluster.firstPage.nodes.length} nodes` : "ms")}
        ${section("Backlog", backlog.showing(points), "orders")}
      </div>
      ${section("Providers", providers(state), html`The last 10 s · <a href="#/nodes">Each node's gates</a>`)}
      ${section("Oldest work", oldestWork(state), "of each kind")}`;
  },
};
