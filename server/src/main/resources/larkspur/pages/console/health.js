// Shows the nodes' health report. Nothing here decides what is wrong.
import { counted, number } from "../format.js";
import { html } from "../lit-html.js";
import { notice } from "./parts.js";

/** @typedef {{kind: string, severity: string, summary: string, detail: ?string, nodes: number[], shards: number[]}} Finding */
/** @typedef {{status: string, shards: number, findings: Finding[], nodes: {id: number, status: string}[]}} Report */

/** @type {Record<string, string>} */
const TONES = { ok: "good", notice: "plain", unknown: "plain", warning: "warn" };

/**
 * The view that shows more of a kind of finding.
 * @type {Record<string, string>}
 */
const VIEWS = { dead_letters: "dead-letters", refund_failed: "refunds" };

const MOST_NAMED = 5;
const MOST_ABOVE_A_VIEW = 3;

/**
 * A word that a later release has added counts as the worst.
 * @param {string} severity
 */
export function toneOf(severity) {
  return TONES[severity] ?? "bad";
}

/**
 * @param {string} noun
 * @param {number[]} numbers
 */
function named(noun, numbers) {
  const more = numbers.length > MOST_NAMED ? ` and ${number(numbers.length - MOST_NAMED)} more` : "";
  return numbers.length > 0
    ? `${noun}${numbers.length > 1 ? "s" : ""} ${numbers.slice(0, MOST_NAMED).join(", ")}${more}.`
    : "";
}

/** @param {Finding} finding */
function show({ kind, severity, summary, detail, nodes, shards }) {
  const view = VIEWS[kind];
  return notice(
    toneOf(severity),
    summary,
    html`${detail} ${named("Node", nodes)} ${named("Shard", shards)}
    ${view ? html`<a href="#/${view}">See ${view.replace("-", " ")}</a>` : ""}`,
  );
}

/**
 * Why the report in hand can't be taken for the present, or "".
 * @param {{health: {report: ?Report, trouble: string, late: boolean}, silence: string, late: boolean}} state
 */
export function doubtOf({ health, silence, late }) {
  if (silence) {
    return "This console has lost touch with its node.";
  }
  return health.trouble || (late || health.late || !health.report ? "This console is waiting for its node." : "");
}

/**
 * What stands above a view. The overview has every finding, or the all-clear. Any other view has the worst, so that none looks calm
 * during an outage.
 * @param {Parameters<typeof doubtOf>[0]} state
 * @param {boolean} inFull
 */
export function attention(state, inFull) {
  const { report } = state.health;
  const doubt = doubtOf(state);
  const findings = report?.findings ?? [];
  const grave = findings.filter((finding) => finding.severity !== "notice");
  const unknown = notice("plain", "The state of the cluster is unknown.", doubt);
  if (!inFull) {
    const more = grave.length - MOST_ABOVE_A_VIEW;
    return html`${state.health.trouble ? unknown : ""}${grave.slice(0, MOST_ABOVE_A_VIEW).map(show)}
      ${more > 0 ? html`<p><a href="#/overview">See ${counted(more, "more finding")}</a></p>` : ""}`;
  }
  if (report?.status !== "ok") {
    return html`${state.health.trouble || !report ? unknown : ""}${findings.map(show)}`;
  }
  const evidence = `${counted(report.nodes.length, "node")} and ${counted(report.shards, "shard")} have just reported.`;
  return html`${doubt ? unknown : notice("good", "Nothing needs attention.", evidence)}${findings.map(show)}`;
}
