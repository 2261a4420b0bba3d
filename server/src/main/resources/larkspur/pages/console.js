// The operator's console: signing in, the frame around the views, and the polling that feeds them.
import { actions } from "./console/actions.js";
import { actionsUnderWay } from "./console/confirm.js";
import { deadLetters } from "./console/dead-letters.js";
import { attention } from "./console/health.js";
import { latency } from "./console/latency.js";
import { nodes } from "./console/nodes.js";
import { openWaits } from "./console/open-waits.js";
import { orderSearch } from "./console/order-search.js";
import { overview } from "./console/overview.js";
import { author, badge, notice } from "./console/parts.js";
import { pollIntervalMs, Readings } from "./console/readings.js";
import { refunds } from "./console/refunds.js";
import {
  api,
  identify,
  isBehindProxy,
  isSignedIn,
  signedInAs,
  signIn,
  signOut,
  whySignedOut,
} from "./console/session.js";
import { moment, short } from "./format.js";
import { pause, url } from "./http.js";
import { html, render } from "./lit-html.js";

/** A view draws from the shared state and its address. One that needs more has a `read`, which runs only while it is open. */
const VIEWS = new Map(
  Object.entries({
    overview,
    nodes,
    latency,
    "dead-letters": deadLetters,
    waits: openWaits,
    refunds,
    orders: orderSearch,
    actions,
  }),
);

/** A node waits a second for each node and shard. One that takes this much longer than a round is frozen or cut off. */
const OVERDUE_AFTER_MS = 5000;

const state = {
  cluster: null,
  readings: new Readings(),
  /** The nodes' last report, why the next could not be had, and whether it is late. */
  health: { report: null, trouble: "", late: false },
  heardAt: null,
  /** Whether a reading has taken longer than one does while all is well. */
  late: false,
  silence: "",
  viewTrouble: "",
  signInTrouble: whySignedOut(),
};

function place() {
  const [name, ...address] = location.hash
    .slice(2)
    .split("/")
    .map((part) => new URLSearchParams(`p=${part}`).get("p"));
  return VIEWS.has(name) ? { view: VIEWS.get(name), address } : { view: overview, address: [] };
}

async function readView() {
  const { view, address } = place();
  const asked = location.hash;
  const trouble = await view.read?.(address).then(
    () => "",
    (failure) => failure.message,
  );
  if (asked === location.hash) {
    state.viewTrouble = trouble ?? "";
  }
  draw();
}

/** The first page, with the nodes of all. The others' latencies can't be joined with it, but their counts can. */
async function readCluster() {
  const cluster = await api("/v1/cluster");
  cluster.firstPage = { nodes: cluster.nodes, next_cursor: cluster.next_cursor };
  while (cluster.next_cursor) {
    const page = await api(url`/v1/cluster?cursor=${cluster.next_cursor}`);
    cluster.nodes = [...cluster.nodes, ...page.nodes];
    cluster.next_cursor = page.next_cursor;
    for (const kind of ["accept", "turned_away"]) {
      cluster.latency[kind].count += page.latency?.[kind].count ?? 0;
    }
  }
  return cluster;
}

/** One reading of the cluster and one of the view at a time, so that a slow cluster is asked less often and never more. */
async function poll() {
  let shards;
  let readingView = false;
  for (;;) {
    const interval = pollIntervalMs(state.cluster?.nodes.length ?? 0, shards ?? 0);
    const late = setTimeout(() => {
      state.late = true;
      draw();
    }, interval / 2);
    const overdue = setTimeout(() => {
      state.silence ||= "The server isn't answering.";
      draw();
    }, interval + OVERDUE_AFTER_MS);
    try {
      shards ??= (await api("/v1/topology")).shards.length;
      state.cluster = await readCluster();
      if (state.heardAt && Date.now() - state.heardAt > 5 * interval + 10_000) {
        state.readings.addGap(state.heardAt / 1000 + 0.001);
      }
      [state.heardAt, state.silence] = [Date.now(), ""];
      state.readings.add(state.heardAt / 1000, state.cluster);
    } catch (failure) {
      state.silence = failure.message;
    }
    [late, overdue].forEach(clearTimeout);
    state.late = false;
    draw();
    // A view can wait long for shards that are down, and must not hold up the news of them.
    if (!readingView) {
      readingView = true;
      readView().finally(() => {
        readingView = false;
      });
    }
    await pause(interval);
  }
}

/** The report costs one message to each node and none to a shard, so it is read often however large the cluster is. */
async function pollHealth() {
  const { health } = state;
  for (;;) {
    const interval = Math.max(2000, 5 * (health.report?.nodes.length ?? 0));
    const late = setTimeout(() => {
      health.late = true;
      draw();
    }, interval / 2);
    try {
      [health.report, health.trouble] = [await api("/v1/health"), ""];
    } catch (failure) {
      health.trouble = failure.status === 404 ? "The node that answered runs a release before 0.6.0." : failure.message;
    }
    clearTimeout(late);
    health.late = false;
    draw();
    await pause(interval);
  }
}

let signingIn = false;

async function submitKey(event) {
  event.preventDefault();
  if (signingIn) {
    return;
  }
  // As it comes from cluster.json, with or without its quotes.
  const typed = event.target.elements.key.value.replace(/^[\s"']+|[\s"',]+$/g, "");
  try {
    if (!/^[!-~]+$/.test(typed)) {
      throw new Error("A key has only visible ASCII characters, and no spaces.");
    }
    signingIn = true;
    await signIn(typed);
    poll();
    pollHealth();
  } catch (failure) {
    state.signInTrouble =
      failure.status === 401 && !typed.includes(".") ? "That is not one of this cluster's keys." : failure.message;
  }
  signingIn = false;
  draw();
}

const brand = html`<span class="brand"><img src="assets/icon.svg" alt="" width="26" height="26">Larkspur</span>`;

function signInPage() {
  return html`<main class="sign-in">
    <form class="card stack" @submit=${submitKey}>
      ${brand}
      <h1>Sign in to the console</h1>
      <label class="field"><span>Operator's key, or your token</span><input name="key" type="password" autocomplete="current-password" required autofocus></label>
      <div role="alert">${state.signInTrouble && notice("bad", state.signInTrouble)}</div>
      <button class="filled busy harmless">Sign in</button>
      <p class="quiet small">After <code>larkspur up</code>, it is <code>operator_key</code> in that folder's <code>cluster.json</code>.
        It is kept only in this tab.</p>
    </form>
  </main>`;
}

/** Any node serves the console, so the others are a way out when this one is down. Behind a proxy they are out of reach. */
function silence() {
  const all = state.cluster?.nodes ?? [];
  const direct = all.some((node) => new URL(node.url).port === location.port);
  const others = all.filter((node) => direct && node.up && node.id !== state.cluster.answered_by).slice(0, 3);
  return notice(
    "bad",
    state.silence,
    html`${state.heardAt && `What you see is from ${moment(state.heardAt)}.`} Trying again.
    ${others.map((node) => html`<a href="${node.url}/console">Open node ${node.id}</a> `)}`,
  );
}

function contact() {
  if (state.silence) {
    return badge("bad", "Offline");
  }
  const [tone, word] = state.late || state.health.late ? ["warn", "Late"] : ["good", "Live"];
  return (
    state.cluster && badge(tone, html`${word}<span class="wide-only">from node ${state.cluster.answered_by}</span>`)
  );
}

function consolePage() {
  const { view, address } = place();
  const backlog = state.cluster?.backlog;
  const parked = (backlog?.at_least ?? backlog)?.dead_letters;
  const link = ([name, each]) => html`<a href="#/${name}" aria-current=${each === view ? "page" : "false"}>
    ${each.title}${each === deadLetters && parked > 0 ? html`<span class="count">${short(parked)}${backlog.at_least ? "+" : ""}</span>` : ""}</a>`;
  document.title = `${view.title} · Larkspur`;
  return html`<header class="bar">
      ${brand}
      <nav aria-label="Views">${[...VIEWS].map(link)}</nav>
      <div class="row">
        ${contact()}
        ${signedInAs()?.startsWith("staff:") ? html`<span class="quiet small wide-only">${author(signedInAs())}</span>` : ""}
        ${isBehindProxy() ? "" : html`<button class="subtle" @click=${() => signOut()}>Sign out</button>`}
      </div>
    </header>
    <main class="console stack">
      <header>
        <h1 tabindex="-1">${view.title}</h1>
        <div class="announcement" role="status">${state.silence ? silence() : state.viewTrouble && notice("warn", state.viewTrouble)}${actionsUnderWay()}</div>
      </header>
      <div class="stack ${state.silence ? "stale" : ""}">
        <div class="stack alarms">${attention(state, view === overview)}</div>
        ${state.cluster && view.draw(state, address)}
      </div>
    </main>`;
}

function draw() {
  render(isSignedIn() ? consolePage() : signInPage(), document.body);
}

addEventListener("changed", draw);
// A tab that is out of view reads nothing, so what it shows on its return is old.
document.addEventListener("visibilitychange", () => {
  if (!document.hidden && state.heardAt && Date.now() - state.heardAt > OVERDUE_AFTER_MS) {
    state.silence ||= "This tab was out of view.";
    state.health.late = true;
    draw();
  }
});
addEventListener("acted", readView);
addEventListener("hashchange", () => {
  state.viewTrouble = "";
  draw();
  if (isSignedIn()) {
    readView();
  }
});
draw();
// Without a key, a proxy may yet add a token. Whoever has typed a key meanwhile is polling already.
const hadKey = isSignedIn();
const identified = identify();
if (hadKey || (await identified.then(isBehindProxy))) {
  poll();
  pollHealth();
}
