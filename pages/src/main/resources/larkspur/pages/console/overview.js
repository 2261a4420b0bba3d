// The first view: what needs attention, the charts, and the providers.
import { counted, label, millis, number } from "../format.js";
import { html } from "../lit-html.js";
import { Chart } from "./chart.js";
import { badge, notice, section, table } from "./parts.js";
import { alarms, isInService, PROVIDERS, provider } from "./readings.js";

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

function attention(cluster) {
  const found = alarms(cluster);
  if (found.length === 0) {
    const nodes = counted(cluster.nodes.filter(isInService).length, "node");
    return notice(
      "good",
      "Nothing needs attention.",
      `Every shard and ${cluster.next_cursor ? "the first " : ""}${nodes} answered, and no provider is known to be down.`,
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
      if (row.closed > 0) {
        return badge("bad", `Closed on ${row.closed} of ${row.gates}`);
      }
      return row.limited > 0 ? badge("warn", `Limited on ${row.limited} of ${row.gates}`) : badge("good", "Open");
    },
    "Held back": (row) => row.operations.join(", ") || "–",
    "Calls in flight": (row) => number(row.inFlight),
  });
}

export const overview = {
  title: "Overview",

  draw({ cluster, readings: { points, latest } }) {
    const totals = cluster.backlog;
    const perSecond = (rate) => html`${number(rate)}<small> /s</small>`;
    return html`<div class="stack alarms">${attention(cluster)}</div>
      <dl class="figures">
        ${figure("Accepted", perSecond(latest.accepted), `${number(totals.accepted)} in all`)}
        ${figure("Settled", perSecond(latest.settled), `${number(totals.settled)} in all`)}
        ${figure("Accept p99", millis(latest.acceptP99), latest.acceptP50 == null ? "No orders just now" : `Half within ${millis(latest.acceptP50)}`)}
        ${figure("Backlog", number(totals.moving + totals.stuck), `${number(totals.stuck)} stuck · limit\u00a0${number(totals.limit)}`)}
      </dl>
      <div class="charts">
        ${section("Orders", orders.showing(points), "a second")}
        ${section("Latency", latency.showing(points), cluster.next_cursor ? `ms, on the first ${cluster.nodes.length} nodes` : "ms")}
        ${section("Backlog", backlog.showing(points), "orders")}
      </div>
      ${section("Providers", providers(cluster), html`<a href="#/nodes">Each node's gates</a>`)}`;
  },
};
