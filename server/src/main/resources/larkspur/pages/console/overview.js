// The first view: what needs attention, the charts, and the providers.
import { counted, label, millis, number } from "../format.js";
import { html } from "../lit-html.js";
import { Chart } from "./chart.js";
import { badge, notice, section, table } from "./parts.js";
import { alarms, isInService, PROVIDERS, provider, providerTrouble } from "./readings.js";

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

function attention({ cluster, readings, silence, late }) {
  const found = alarms(cluster, readings.stalledSeconds, readings.latest.settled);
  if (found.length === 0) {
    const nodes = counted(cluster.nodes.filter(isInService).length, "node");
    if (silence || late) {
      const why = silence ? "This console has lost touch with its node." : "This console is waiting for its node.";
      return notice("plain", "The state of the cluster is unknown.", why);
    }
    return notice(
      "good",
      "Nothing needs attention.",
      `Every shard and ${nodes} answered, and no provider is known to be failing.`,
    );
  }
  return found.map(({ tone, headline, detail, view }) =>
    notice(tone, headline, html`${detail} ${view ? html`<a href="#/${view}">See ${view.replace("-", " ")}</a>` : ""}`),
  );
}

function figure(title, value, detail) {
  return html`<div class="card"><dt>${title}</dt><dd class="figure">${value}</dd><dd class="quiet small">${detail}</dd></div>`;
}

function providers(cluster) {
  const rows = Object.keys(PROVIDERS).map((name) => ({ name, ...provider(cluster, name) }));
  return table(rows, (row) => row.name, {
    Provider: (row) => html`<strong>${label(row.name)}</strong>`,
    Gates: (row) => {
      const trouble = providerTrouble(cluster, row.name);
      return row.gates === 0 ? "–" : badge(trouble?.tone ?? "good", trouble?.badge ?? "Open");
    },
    "Held back": (row) => row.operations.join(", ") || "–",
    "Calls in flight": (row) => number(row.inFlight),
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
    return html`<div class="stack alarms">${attention(state)}</div>
      <dl class="figures">
        ${figure("Accepted", perSecond(latest.accepted), ifWhole(`${number(totals.accepted)} in all`))}
        ${figure("Settled", perSecond(latest.settled), ifWhole(`${number(totals.settled)} in all`))}
        ${figure("Accept p99", millis(latest.acceptP99), latest.acceptP50 == null ? "None accepted just now" : `Half within ${millis(latest.acceptP50)}`)}
        ${figure("Backlog", number(whole ? totals.moving + totals.stuck : null), ifWhole(`${number(totals.stuck)} stuck · limit\u00a0${number(totals.limit)}`))}
      </dl>
      <div class="charts">
        ${section("Orders", orders.showing(points), "a second")}
        ${section("Latency", latency.showing(points), cluster.firstPage.next_cursor ? `ms, on the first ${cluster.firstPage.nodes.length} nodes` : "ms")}
        ${section("Backlog", backlog.showing(points), "orders")}
      </div>
      ${section("Providers", providers(cluster), html`<a href="#/nodes">Each node's gates</a>`)}`;
  },
};
