// The last hour's latencies, which the nodes keep, so they outlast a reload.
import { label, millis, moment, number } from "../format.js";
import { html } from "../lit-html.js";
import { Chart } from "./chart.js";
import { empty, notice, section, table } from "./parts.js";
import { api } from "./session.js";

/** @typedef {{of: string, ms: (?number)[]}} Series */

/** @type {Record<string, [string, string]>} */
const KINDS = {
  accept_p99: ["Accepts by node", "p99"],
  read_p99: ["Reads by node", "p99"],
  shard_answer: ["Answers by shard", "a test read, or the longest wait of a request"],
  oldest_pending: ["Pending orders by shard", "the oldest one's age"],
  provider_p99: ["Calls by provider", "p99 on the slowest node, failed calls included"],
  paused: ["Pauses by node", "of the last 10 s"],
};

/** Each differs in more than its colour. */
const STROKES = [{ colour: "bad" }, { colour: "brand", dash: [5, 3] }, { colour: "good", dash: [2, 3] }];

const LATELY_S = 300;

/** A reading asks every node. */
const FRESH_FOR_MS = 10_000;

let found = null;

/** By kind. A chart is made again when other lines become the slowest. */
const charts = new Map();

/** @param {Series[]} lines */
function chartOf(kind, lines, secondsAt) {
  const names = lines.map((line) => line.of).join();
  if (charts.get(kind)?.names !== names) {
    charts.get(kind)?.chart.destroy();
    const strokes = lines.map((line, index) => ({ name: line.of, label: label(line.of), ...STROKES[index] }));
    charts.set(kind, { names, chart: new Chart(strokes, 10, secondsAt(lines[0].ms.length) - secondsAt(0)) });
  }
  const first = Math.min(...lines.map((line) => line.ms.findIndex((value) => value !== null)));
  const points = lines[0].ms
    .map((_, step) => ({ seconds: secondsAt(step), ...Object.fromEntries(lines.map(({ of, ms }) => [of, ms[step]])) }))
    .slice(first);
  return charts.get(kind).chart.showing(points);
}

/** @param {{kind: string, count: number, slowest: Series[]}} group */
function show({ kind, count, slowest }, history) {
  const [title, about] = KINDS[kind] ?? [label(kind), ""];
  const secondsAt = (step) => Date.now() / 1000 - (slowest[0].ms.length - 1 - step) * history.step_s;
  const worst = (series) => Math.max(...series.ms);
  const lately = (series) => Math.max(...series.ms.slice(-LATELY_S / history.step_s));
  const charted = new Set([slowest[0], ...slowest.toSorted((a, b) => lately(b) - lately(a))]);
  const rows = table(slowest, (series) => series.of, {
    Of: (series) => html`<strong>${label(series.of)}</strong>`,
    Now: (series) => millis(series.ms.at(-1) ?? series.ms.at(-2)),
    "Last 5 min": (series) => millis(lately(series) || null),
    Worst: (series) => millis(worst(series)),
    At: (series) => moment(1000 * secondsAt(series.ms.lastIndexOf(worst(series)))),
  });
  return section(
    title,
    html`${chartOf(kind, [...charted].slice(0, STROKES.length), secondsAt)}
    <details><summary>${count > slowest.length ? `The slowest ${slowest.length} of` : "All"} ${number(count)}</summary>${rows}</details>`,
    `ms, ${about}`,
  );
}

export const latency = {
  title: "Latency",

  async read() {
    if (found && Date.now() - found.at < FRESH_FOR_MS) {
      return;
    }
    const history = await api("/v1/latency").catch((failure) => {
      found = null;
      throw failure;
    });
    const order = Object.keys(KINDS);
    const kinds = history.kinds.toSorted((a, b) => order.indexOf(a.kind) - order.indexOf(b.kind));
    found = { at: Date.now(), silent: history.unanswered_nodes, sections: kinds.map((kind) => show(kind, history)) };
  },

  draw() {
    if (!found) {
      return "";
    }
    return html`${found.silent.length > 0 ? notice("warn", "Some readings are missing.", `These nodes did not answer: ${found.silent.join(", ")}.`) : ""}
      <p class="quiet">Each chart has the slowest of the last hour, and the next two of the last five minutes. A point is the worst reading of its half minute.</p>
      ${found.sections.length > 0 ? html`<div class="halves">${found.sections}</div>` : empty("No node has a reading yet.", "")}`;
  },
};
