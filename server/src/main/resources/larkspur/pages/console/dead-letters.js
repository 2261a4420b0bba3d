// Dead letters by cause, and the jobs that deal with them.
import { counted, label, moment, number } from "../format.js";
import { newKey, url } from "../http.js";
import { html } from "../lit-html.js";
import { confirm, VERBS } from "./confirm.js";
import { expectJob, jobSection, readJobs } from "./jobs.js";
import { describeFilter, empty, notice, orderLink, section, table } from "./parts.js";
import { api, changed, may } from "./session.js";

const PAGE = 20;
const LARGEST_PAGE = 100;
const REFUSED = "provider_refused";
const REMARKS = {
  hold_expired: "Not charged. A replay places a new hold on the card.",
  restored: "Not charged. They were unfinished when the cluster was recovered, and a replay goes on to charge them.",
  [REFUSED]:
    "These orders are final, so they can't be cancelled. Where a capture was refused, the goods are booked and not paid for.",
};

let causes = null;
/** The cause whose letters are listed, with the pages read so far. */
let listed = null;
/** Counts changes of view, in which an operator may have dealt with a letter. */
let visit = 0;
let trouble = "";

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
    const page = await lettersOf(filter, PAGE, cursor);
    listed = {
      filter,
      letters: [...earlier, ...page.dead_letters],
      cursor: page.next_cursor,
      count: listed?.count ?? 0,
      visit,
    };
  });
}

async function open({ service, reason, count }) {
  await list({ service, reason });
  listed &&= { ...listed, count };
  document.querySelector("#preview")?.focus();
}

/** The button goes with the last page, and would take the focus with it. */
async function showMore(filter, letters, cursor) {
  await list(filter, letters, cursor);
  const links = [...document.querySelectorAll("#preview tbody a")];
  (links[letters.length] ?? links.at(-1))?.focus();
}

function propose(verb, filter) {
  const { word, jobs: path } = VERBS[verb];
  // One key for the dialog, so that pressing again after a failure completes the same job.
  const key = newKey();
  const start = async (token) => {
    expectJob();
    await api(path, { method: "POST", body: { ...filter, preview: token }, key }).finally(expectJob);
    listed = null;
  };
  return confirm(verb, `${word}: ${describeFilter(filter).toLowerCase()}`, async () => {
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
    const effect = verb === "replay" && filter.reason === REFUSED ? VERBS.replay.effectOnRefused : undefined;
    return { content, effect, button: `${word} ${counted(matched, noun)}`, act: () => start(token) };
  });
}

/** @param {number} replaying the orders that have left this list, and may yet come back to it */
function causeTable(replaying) {
  if (causes.total === 0 && replaying > 0) {
    return notice(
      "warn",
      `${counted(replaying, "replayed order")} ${replaying === 1 ? "has" : "have"} not settled yet.`,
      "Any whose provider still fails will be parked here again when its retry budget runs out.",
    );
  }
  if (causes.total === 0) {
    return empty(
      "No dead letters.",
      "An order is parked here when its retry budget runs out, its card hold expires, or its message can't be handled.",
    );
  }
  const actions = ({ service, reason, count }) => html`<div class="row">
    <button class="harmless" @click=${() => open({ service, reason, count })}>Preview</button>
    ${["replay", reason === REFUSED ? "dismiss" : "cancel"].filter(() => may("operate")).map((verb) => html`<button class="harmless" @click=${() => propose(verb, { service, reason })}>${VERBS[verb].word}…</button>`)}
  </div>`;
  return html`${table(causes.causes, describeFilter, {
    Cause: (cause) => html`<strong>${label(cause.reason)}</strong>
      ${REMARKS[cause.reason] ? html`<div class="quiet small">${REMARKS[cause.reason]}</div>` : ""}`,
    Service: (cause) => cause.service,
    "Dead letters": (cause) => number(cause.count),
    Actions: actions,
  })}
  ${causes.causes.length > 1 && may("operate") ? html`<p><button class="harmless" @click=${() => propose("replay", {})}>Replay all…</button></p>` : ""}`;
}

function preview({ filter, letters, cursor }) {
  const content = html`${letterTable(letters, (letter) => orderLink(letter.customer, letter.order))}
    ${cursor ? html`<p><button class="harmless" @click=${() => showMore(filter, letters, cursor)}>Show more</button></p>` : ""}`;
  return html`<div id="preview" tabindex="-1">${section(describeFilter(filter), content, `${number(letters.length)} shown`)}</div>`;
}

/** The letters that are listed stay as they are while somebody reads them, unless one may have gone or the list would seem complete. */
async function relist() {
  const before = listed;
  const count = causes.causes.find((cause) => describeFilter(cause) === describeFilter(before.filter))?.count;
  if (count === undefined) {
    listed = null;
  } else if (count < before.count || (count > before.count && !before.cursor) || before.visit !== visit) {
    const page = await lettersOf(before.filter, Math.min(Math.max(before.letters.length, PAGE), LARGEST_PAGE));
    listed =
      listed === before ? { ...before, letters: page.dead_letters, cursor: page.next_cursor, count, visit } : listed;
  } else {
    before.count = count;
  }
}

addEventListener("hashchange", () => visit++);

export const deadLetters = {
  title: "Dead letters",

  async read() {
    try {
      [causes] = await Promise.all([api("/v1/dead-letters/causes"), readJobs().finally(changed)]);
    } catch (failure) {
      causes = null;
      throw failure;
    }
    trouble = "";
    if (listed) {
      await relist();
    }
  },

  draw({ cluster: { backlog } }) {
    const { replaying } = backlog.at_least ?? backlog;
    // The jobs stay when the letters can't be counted, since an operator may need to stop one just then.
    return html`${trouble && notice("bad", "The dead letters could not be listed.", trouble)}
      ${causes?.unanswered_shards?.length > 0 ? notice("bad", "The counts are incomplete.", `These shards did not answer: ${causes.unanswered_shards.join(", ")}.`) : ""}
      ${causes && section("By cause", causeTable(replaying), `${number(causes.total)} parked${replaying > 0 ? `, ${number(replaying)} replaying` : ""}`)}${listed?.visit === visit ? preview(listed) : ""}
      ${jobSection()}`;
  },
};
