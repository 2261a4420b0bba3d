// Dead letters by cause, and the jobs that replay or cancel them.
import { counted, label, moment, number } from "../format.js";
import { newKey, url } from "../http.js";
import { html } from "../lit-html.js";
import { confirm, VERBS } from "./confirm.js";
import { badge, empty, notice, orderLink, section, table } from "./parts.js";
import { acted, api, changed } from "./session.js";

const JOBS_SHOWN = 10;
const JOBS_EVERY_MS = 20_000;

let causes = null;
let jobs = [];
let jobsReadAt = 0;
/** The cause whose letters are listed, with the pages read so far. They stay as they are while somebody reads them. */
let listed = null;
let trouble = "";

function describe({ service, reason }) {
  return `${reason ? label(reason) : "Every cause"}${service ? ` (${service} service)` : ""}`;
}

function lettersOf({ service, reason }, limit, cursor = "") {
  return api(url`/v1/dead-letters?service=${service ?? ""}&reason=${reason ?? ""}&limit=${limit}&cursor=${cursor}`);
}

function letterTable(letters, order) {
  return table(letters, (letter) => letter.id, {
    Order: order,
    Customer: (letter) => letter.customer,
    Error: (letter) => letter.error ?? "–",
    Parked: (letter) => moment(letter.parked_at),
  });
}

async function attempt(work) {
  trouble = "";
  await work().catch((failure) => {
    trouble = failure.message;
  });
  changed();
}

function list(filter, earlier = [], cursor = "") {
  return attempt(async () => {
    const page = await lettersOf(filter, 20, cursor);
    listed = { filter, letters: [...earlier, ...page.dead_letters], cursor: page.next_cursor };
  });
}

async function open(filter) {
  await list(filter);
  document.querySelector("#preview")?.focus();
}

function propose(verb, filter) {
  const { word, jobs: path } = VERBS[verb];
  // One key for the dialog, so that pressing again after a failure completes the same job.
  const key = newKey();
  const start = async (token) => {
    await api(path, { method: "POST", body: { ...filter, preview: token }, key });
    [listed, jobsReadAt] = [null, 0];
  };
  return confirm(verb, `${word}: ${describe(filter).toLowerCase()}`, async () => {
    const [{ matched, preview: token }, sample] = await Promise.all([
      api(`${path}?dry_run=true`, { method: "POST", body: filter }),
      lettersOf(filter, 3),
    ]);
    if (matched === 0) {
      return { content: notice("plain", "Nothing matches any more.") };
    }
    const content = html`<p><strong>${counted(matched, "dead letter")}</strong> ${matched === 1 ? "matches" : "match"} now${matched > 1 ? ", such as" : ""}:</p>
      ${letterTable(sample.dead_letters, (letter) => html`<code>${letter.order}</code>`)}
      <p class="quiet">The job takes only the ${number(matched)} counted here, and leaves any that are parked later.</p>`;
    // An order has at most one letter in each service, so across services there may be fewer orders than letters.
    const noun = filter.service ? "order" : "dead letter";
    return { content, button: `${word} ${counted(matched, noun)}`, act: () => start(token) };
  });
}

function causeTable() {
  if (causes.total === 0) {
    return empty(
      "No dead letters.",
      "An order is parked here when its retry budget runs out, its card hold expires, or its message can't be handled.",
    );
  }
  const actions = ({ service, reason }) => html`<div class="row">
    <button @click=${() => open({ service, reason })}>Preview</button>
    ${Object.entries(VERBS).map(([verb, { word }]) => html`<button @click=${() => propose(verb, { service, reason })}>${word}…</button>`)}
  </div>`;
  return html`${table(causes.causes, describe, {
    Cause: (cause) => html`<strong>${label(cause.reason)}</strong>
      ${cause.reason === "hold_expired" ? html`<div class="quiet small">Not charged. A replay places a new hold on the card.</div>` : ""}`,
    Service: (cause) => cause.service,
    "Dead letters": (cause) => number(cause.count),
    Actions: actions,
  })}
  ${causes.causes.length > 1 ? html`<p><button @click=${() => propose("replay", {})}>Replay all…</button></p>` : ""}`;
}

function preview({ filter, letters, cursor }) {
  const content = html`${letterTable(letters, (letter) => orderLink(letter.customer, letter.order))}
    ${cursor ? html`<p><button @click=${() => list(filter, letters, cursor)}>Show more</button></p>` : ""}`;
  return html`<div id="preview" tabindex="-1">${section(describe(filter), content, `${number(letters.length)} shown`)}</div>`;
}

function progress(job) {
  const unheard = job.missing_shards.length + job.unanswered_shards.length;
  const remarks = [
    `${number(job.done)} of ${number(job.matched)}`,
    job.refused > 0 && `${number(job.refused)} refused`,
    unheard > 0 && `${counted(unheard, "shard")} left out`,
  ];
  return html`<progress aria-label="Progress" max=${job.matched || 1} value=${job.done + job.refused}></progress>
    <div class="quiet small">${remarks.filter(Boolean).join(" · ")}</div>`;
}

function jobTable() {
  if (jobs.length === 0) {
    return empty("No jobs yet.", "A replay or cancellation in bulk shows its progress here, and goes on if you leave.");
  }
  const stop = (job) => attempt(() => api(VERBS[job.verb].jobs + url`/${job.id}/stop`, { method: "POST" }).then(acted));
  const tone = (job) =>
    job.state === "running" ? "busy" : job.state === "finished" && job.refused === 0 ? "good" : "warn";
  return table(jobs, (job) => job.id, {
    Job: (job) => html`<strong>${VERBS[job.verb].word}</strong>
      <div class="quiet small">${describe(job.filter)}</div>`,
    Started: (job) => moment(job.started_at),
    Progress: progress,
    State: (job) => html`<div class="row">
      ${badge(tone(job), label(job.state))}${job.state === "running" ? html`<button @click=${() => stop(job)}>Stop</button>` : ""}
    </div>`,
  });
}

/** A list makes each shard send up to 100 jobs, so between lists only the running ones are read. */
async function readJobs() {
  if (Date.now() - jobsReadAt < JOBS_EVERY_MS) {
    const before = jobs;
    const after = await Promise.all(
      before.map((job) => (job.state === "running" ? api(VERBS[job.verb].jobs + url`/${job.id}`) : job)),
    );
    jobs = jobs === before ? after : jobs;
    return;
  }
  const lists = await Promise.all(Object.values(VERBS).map((verb) => api(verb.jobs)));
  jobsReadAt = Date.now();
  jobs = lists
    .flatMap((each) => each.jobs)
    .sort((a, b) => b.started_at.localeCompare(a.started_at))
    .filter((job, index) => index < JOBS_SHOWN || job.state === "running");
}

export const deadLetters = {
  title: "Dead letters",

  async read() {
    try {
      [causes] = await Promise.all([api("/v1/dead-letters/causes"), readJobs()]);
    } catch (failure) {
      causes = null;
      throw failure;
    }
    if (listed && !causes.causes.map(describe).includes(describe(listed.filter))) {
      listed = null;
    }
  },

  draw() {
    // The jobs stay when the letters can't be counted, since an operator may need to stop one just then.
    return html`${trouble && notice("bad", "That didn't work.", trouble)}
      ${causes && section("By cause", causeTable(), `${number(causes.total)} in all`)}${listed && preview(listed)}
      ${causes || jobs.length > 0 ? section("Jobs", jobTable()) : ""}`;
  },
};
