// Each node with its gates, and the replicas that are on the move.
import { counted, label, millis, number } from "../format.js";
import { url } from "../http.js";
import { html } from "../lit-html.js";
import { toneOf } from "./health.js";
import { badge, empty, section, table } from "./parts.js";
import { isCatchingUp, isInService } from "./readings.js";
import { api } from "./session.js";

/** A page after the first. */
let later = null;

function state(node, health) {
  if (node.state !== "active") {
    const silent = node.state === "draining" && !node.up;
    return badge(
      { lost: "bad", draining: silent ? "bad" : "busy" }[node.state] ?? "plain",
      label(node.state) + (silent ? ", not answering" : ""),
    );
  }
  if (!node.up) {
    return badge("bad", "Not answering");
  }
  if (node.replicas.some((replica) => replica.damaged)) {
    return badge("bad", "Damaged");
  }
  if (!node.ready) {
    return badge("warn", isCatchingUp(node) ? "Catching up" : "Not ready");
  }
  const status = health?.status ?? "unknown";
  return badge(toneOf(status), { ok: "Ready", unknown: "Health unknown" }[status] ?? "Needs attention");
}

function gate(node, provider) {
  const found = node.gates.find((each) => each.provider === provider);
  if (!found) {
    return "–";
  }
  const flying = html`<div class="quiet small">${found.down_operations.join(", ") || `${number(found.in_flight)} in flight`}</div>`;
  if (found.down_operations.length > 0) {
    return html`${badge("bad", "Closed")}${flying}`;
  }
  return html`${badge("plain", found.calls_per_second === null ? "Open" : `${number(found.calls_per_second)} calls/s`)}${flying}`;
}

function nodeTable(nodes, report) {
  const health = new Map(report?.nodes.map((node) => [node.id, node]));
  const share = (name) => (node) => {
    const ratio = health.get(node.id)?.measures[name];
    return ratio === undefined ? "–" : `${number(100 * ratio)}%`;
  };
  return table(nodes, (node) => node.id, {
    Node: (node) => html`<strong>Node ${node.id}</strong><div class="quiet small">${node.url}</div>`,
    State: (node) => state(node, health.get(node.id)),
    Zone: (node) =>
      html`${node.zone ?? "–"}${node.machine ? html`<div class="quiet small">on ${node.machine}</div>` : ""}`,
    Replicas: (node) => (node.holds === node.target ? node.holds : `${node.holds} → ${node.target}`),
    Leads: (node) => (node.up ? node.replicas.filter((replica) => replica.leader === node.id).length : "–"),
    "Accept p99": (node) => millis(node.latency.accept.p99_ms),
    "Heap used": share("heap_used_ratio"),
    "Memory used": share("memory_used_ratio"),
    "Disk free": share("disk_free_ratio"),
    "Payment gate": (node) => gate(node, "payment"),
    "Warehouse gate": (node) => gate(node, "warehouse"),
  });
}

function zones(nodes) {
  const byZone = Map.groupBy(nodes.filter(isInService), (node) => node.zone ?? "No zone");
  return [...byZone]
    .map(
      ([zone, members]) =>
        `${byZone.size > 1 || members[0].zone ? `${zone}: ` : ""}${members.filter((node) => node.up).length} of ${members.length} up`,
    )
    .join(" · ");
}

function moves({ groups, moving, repairing, waiting = 0, degraded }) {
  if (groups.length === 0) {
    return section(
      "Moves",
      empty("No replica is on the move.", "Moves show here when a node joins, is drained or is lost."),
    );
  }
  const nodes = (numbers) => numbers.join(", ") || "–";
  const rows = table(groups, (group) => `${group.service} ${group.shard}`, {
    Group: (group) => `${group.service} ${group.shard}`,
    State: (group) =>
      badge({ degraded: "bad", waiting: "warn", repairing: "warn" }[group.state] ?? "busy", label(group.state)),
    "On nodes": (group) => nodes(group.voters),
    "Copying to": (group) => (group.state === "waiting" ? "–" : nodes(group.learners)),
    Target: (group) => {
      const unchanged =
        group.state === "moving" &&
        group.target.every((node) => group.voters.includes(node)) &&
        group.target.length === group.voters.length;
      return unchanged ? html`<span class="quiet">Waits for its turn</span>` : nodes(group.target);
    },
  });
  return section(
    "Moves",
    rows,
    `${counted(moving, "group")} moving · ${number(repairing)} repairing · ${number(waiting)} waiting · ${number(degraded)} degraded`,
  );
}

export const nodes = {
  title: "Nodes",

  async read([cursor]) {
    later = cursor ? { cursor, ...(await api(url`/v1/cluster?cursor=${cursor}`)) } : null;
  },

  draw({ cluster, health }, [cursor]) {
    const page = cursor ? later?.cursor === cursor && later : cluster.firstPage;
    if (!page) {
      return "";
    }
    const paging = html`<p class="row">
      ${cursor ? html`<a href="#/nodes">First nodes</a>` : ""}
      ${page.next_cursor ? html`<a href=${url`#/nodes/${page.next_cursor}`}>Next nodes</a>` : ""}
    </p>`;
    return html`${section("States and gates", html`${nodeTable(page.nodes, health.trouble ? null : health.report)}${cursor || page.next_cursor ? paging : ""}`, zones(page.nodes))}
      ${moves(cluster.moves)}`;
  },
};
