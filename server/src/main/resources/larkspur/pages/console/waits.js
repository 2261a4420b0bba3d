// An order's waits, and passing one.
import { label, moment } from "../format.js";
import { url } from "../http.js";
import { html } from "../lit-html.js";
import { receipt } from "../order-card.js";
import { awaits, isPassing } from "../wording.js";
import { proposeAmendment } from "./amend.js";
import { confirm } from "./confirm.js";
import { author, notice, section, table } from "./parts.js";
import { api, may } from "./session.js";

/** Only the shopper or the bank can end the wait that payment opens. */
function standingOfPayment({ state, needs, until, by, ended_at, decline_code, tries_left }) {
  const need = needs === "action" ? "the shopper or the bank to confirm the payment" : "another card";
  const ending = by === "timeout" ? "Ran out of time while it waited for" : `${label(state)}. It waited for`;
  const words =
    state === "open"
      ? `Waits for ${need} until ${moment(until)}`
      : `${ending} ${need}${ended_at ? ` until ${moment(ended_at)}` : ""}`;
  return html`${words}<div class="quiet small">
    ${decline_code ? html`A card was declined with <code>${decline_code}</code>. ` : ""}Tries left: ${tries_left}</div>`;
}

function standing(order, wait) {
  if (isPassing(order, wait)) {
    return "Its pass is recorded, and takes effect once a provider has a note of it";
  }
  if (wait.needs) {
    return standingOfPayment(wait);
  }
  if (wait.name === "shortage" && wait.state === "open") {
    return `Waits until ${moment(wait.until)} for the shopper to take what is in stock`;
  }
  const ending = wait.then === "pass" ? "passes by itself" : "cancels the order";
  switch (wait.state) {
    case "ahead":
      return `Not reached yet. After ${wait.timeout} it ${ending}`;
    case "open":
      return `Open. It ${ending} at ${moment(wait.until)}`;
    case "passed":
      return wait.by === "timeout" ? "Passed when its time ran out" : html`Passed by ${author(wait.by)}`;
    default:
      return label(wait.state);
  }
}

const pathOf = (order, name) => url`/v1/customers/${order.customer}/orders/${order.id}/waits/${name}/pass`;

function proposePass(order, { name }) {
  let note = "";
  const onInput = (event) => {
    note = event.target.value.trim();
  };
  return confirm("pass", `Pass the wait ${name}?`, () => ({
    content: html`${receipt(order)}<label class="field"><span>A note, which the shopper can read</span>
      <input maxlength="255" autocomplete="off" @input=${onInput}></label>`,
    button: "Pass wait",
    subject: order.id,
    act: async () => {
      const after = await api(pathOf(order, name), { method: "POST", body: note ? { note } : {} });
      const kept = after.waits.find((wait) => wait.name === name).note;
      return note && kept !== note
        ? notice("warn", "The wait had already been passed.", "Your note was not kept.")
        : undefined;
    },
  }));
}

export function waits(order) {
  if (!order.waits) {
    return "";
  }
  const mayPass = (wait) =>
    ["ahead", "open"].includes(wait.state) &&
    !wait.needs &&
    !isPassing(order, wait) &&
    (wait.name !== "shortage" || wait.state === "open") &&
    !awaits(order, "cancellation") &&
    may(`pass:${wait.name}`);
  const buttons = (wait) => html`<div class="row">
    ${wait.name === "shortage" ? "" : html`<button @click=${() => proposePass(order, wait)}>Pass ${wait.name}…</button>`}
    ${wait.before === "confirm" || !order.ship_to || !may("amend") ? "" : html`<button @click=${() => proposeAmendment(order, wait.name, pathOf(order, wait.name))}>Amend at ${wait.name}…</button>`}
  </div>`;
  const rows = table(order.waits, (wait) => wait.name, {
    Wait: (wait) => html`${wait.name} <span class="quiet small">before ${wait.before}</span>`,
    State: (wait) =>
      html`${standing(order, wait)}${wait.note ? html`<div class="quiet small"><bdi>${wait.note}</bdi></div>` : ""}
      ${mayPass(wait) ? buttons(wait) : ""}`,
  });
  return section("Waits", rows);
}
