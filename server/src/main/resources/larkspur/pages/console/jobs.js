// The jobs that replay, cancel or dismiss dead letters in bulk.
import { counted, label, moment, number } from "../format.js";
import { url } from "../http.js";
import { html } from "../lit-html.js";
import { VERBS } from "./confirm.js";
import { badge, describeFilter, empty, notice, section, table } from "./parts.js";
import { acted, api, changed, may } from "./session.js";

const SHOWN = 10;
const LIST_EVERY_MS = 20_000;
/** A request whose answer was lost, or that is on a slow link, may start its job this much later. */
const EXPECTED_WITHIN_MS = 40_000;

let jobs = [];
/** Whether every shard answered the last list. */
let whole = false;
let listedAt = 0;
let expectedUntil = 0;
/** Why a stop may not have worked, by job. */
const unstopped = new Map();

const isKnown = (job) => job.unanswered_shards.length === 0;

/** A job may be about to appear, so every reading lists them. */
export function expectJob() {
  expectedUntil = Date.now() + EXPECTED_WITHIN_MS;
}

/** A reading that leaves shards out has too low counts, and calls every job running. */
function keepKnown(job) {
  const before = jobs.find(({ id }) => id === job.id);
  return isKnown(job) || !before || !isKnown(before)
    ? job
    : before.state === "running"
      ? { ...before, unanswered_shards: job.unanswered_shards }
      : before;
}

/** A list makes each shard send up to 100 jobs, so between lists only the running ones are read. */
export async function readJobs() {
  if (whole && Date.now() - listedAt < LIST_EVERY_MS && Date.now() > expectedUntil) {
    const before = jobs;
    const after = await Promise.all(
      before.map((job) =>
        job.state === "running" || job.awaiting > 0
          ? api(VERBS[job.verb].jobs + url`/${job.id}`).catch(() => null)
          : job,
      ),
    );
    whole = after.every((job) => job && isKnown(job));
    if (whole) {
      jobs = jobs === before ? after : jobs;
      return;
    }
  }
  const paths = Object.values(VERBS).flatMap((verb) => verb.jobs ?? []);
  const lists = await Promise.all(paths.map((path) => api(path)));
  const unanswered_shards = [...new Set(lists.flatMap((each) => each.unanswered_shards))];
  const read = lists.flatMap((each) => each.jobs);
  [whole, listedAt] = [unanswered_shards.length === 0, Date.now()];
  const unheard = whole ? [] : jobs.filter((job) => !read.some(({ id }) => id === job.id));
  jobs = [...read, ...unheard.map((job) => ({ ...job, unanswered_shards }))]
    .map(keepKnown)
    .sort((a, b) => b.sequence - a.sequence)
    .filter(
      (job, index) =>
        index < SHOWN ||
        job.awaiting > 0 ||
        (job.state === "running" && (isKnown(job) || job.done + job.refused < job.matched)),
    );
}

async function stop(job) {
  unstopped.delete(job.id);
  // The button may go with the answer.
  document.querySelector("#jobs").focus();
  await api(VERBS[job.verb].jobs + url`/${job.id}/stop`, { method: "POST" }).then(acted, (failure) =>
    unstopped.set(job.id, failure.message),
  );
  changed();
}

function progress(job) {
  const unheard = job.missing_shards.length + job.unanswered_shards.length;
  const gone = job.state === "finished" && unheard === 0 ? job.matched - job.done - job.refused : 0;
  const remarks = [
    `${isKnown(job) ? "" : "At least "}${number(job.done)} of ${number(job.matched)}`,
    job.awaiting > 0 && `${number(job.awaiting)} more taken, and done once a provider has a note of them`,
    job.refused > 0 && `${number(job.refused)} refused: ${VERBS[job.verb].refusal}`,
    gone > 0 && `${number(gone)} left out: replayed, cancelled or dismissed since the count`,
    unheard > 0 && `${counted(unheard, "shard")} left out`,
  ];
  return html`<progress aria-label="Progress" max=${job.matched || 1} value=${job.done + job.refused}></progress>
    <div class="quiet small">${remarks.filter(Boolean).join(" · ")}</div>`;
}

/** A replay job only sets its orders going. Whether they then settle is up to the providers, so its end is no success. */
function state(job) {
  if (!isKnown(job)) {
    return badge("plain", "Unknown");
  }
  if (job.verb === "replay" && job.state === "finished") {
    return badge(job.refused === 0 ? "plain" : "warn", "Sent again");
  }
  const tone = job.state === "running" ? "busy" : job.state === "finished" && job.refused === 0 ? "good" : "warn";
  return badge(tone, label(job.state));
}

function jobTable() {
  if (jobs.length === 0) {
    return whole
      ? empty("No jobs yet.", "A replay or cancellation in bulk shows its progress here, and goes on if you leave.")
      : empty("The jobs are not known yet.", "They show here once the shards have answered.");
  }
  return table(jobs, (job) => job.id, {
    Job: (job) => html`<strong>${VERBS[job.verb].word}</strong>
      <div class="quiet small">${describeFilter(job.filter)}</div>`,
    Started: (job) => moment(job.started_at),
    Progress: progress,
    State: (job) => html`<div class="row">
      ${state(job)}${job.state === "running" && may("operate") ? html`<button @click=${() => stop(job)}>Stop</button>` : ""}
    </div>`,
  });
}

export function jobSection() {
  const trouble = jobs.filter((job) => job.state === "running" && unstopped.has(job.id));
  return html`<div id="jobs" class="stack" tabindex="-1">
    ${trouble.map((job) => notice("bad", "The job may not have stopped.", unstopped.get(job.id)))}${section("Jobs", jobTable())}
  </div>`;
}
