// Small templates that the console's views share.
import { repeat } from "../directives/repeat.js";
import { label } from "../format.js";
import { url } from "../http.js";
import { html } from "../lit-html.js";

export function badge(tone, text) {
  return html`<span class="badge ${tone}">${text}</span>`;
}

export function notice(tone, headline, detail = "") {
  return html`<p class="notice ${tone}"><strong>${headline}</strong> ${detail}</p>`;
}

export function empty(headline, detail) {
  return html`<p class="empty"><strong>${headline}</strong> ${detail}</p>`;
}

/** Warns of the shards that a page of a list has passed over. */
export function incomplete({ unanswered_shards }) {
  return unanswered_shards.length > 0
    ? notice("bad", "This list is incomplete.", `These shards did not answer: ${unanswered_shards.join(", ")}.`)
    : "";
}

export function field(caption, input) {
  return html`<label class="field"><span>${caption}</span>${input}</label>`;
}

export function section(title, content, aside = "") {
  return html`<section class="card stack">
    <header class="row spread"><h2>${title}</h2><span class="quiet small">${aside}</span></header>${content}
  </section>`;
}

export function describeFilter({ service, reason }) {
  return `${reason ? label(reason) : "Every cause"}${service ? ` (${service} service)` : ""}`;
}

/**
 * A name that a key's holder has only claimed must not look like one that signed in.
 * @param {?string} by as the API spells it
 */
export function author(by) {
  const [, way, name] = /^([^:]*):?(.*)$/s.exec(by ?? "");
  const key = way === "cluster-secret" ? "the cluster's secret" : `the ${way}'s key`;
  if (!by || !name) {
    return by ? key : "–";
  }
  return way === "staff" ? html`<bdi>${name}</bdi>` : html`${key}, for <bdi>${name}</bdi>`;
}

export function orderLink(customer, id) {
  return html`<a href=${url`#/orders/${customer}/${id}`}><code>${id}</code></a>`;
}

/**
 * Columns map a title to its cell. Rows are keyed, so that focus stays on its row when others come and go. On a phone each row
 * becomes a block, whose cells show their titles.
 */
export function table(rows, keyOf, columns) {
  const cells = (row) =>
    Object.entries(columns).map(([title, cell]) => html`<td data-title=${title}><div>${cell(row)}</div></td>`);
  return html`<table class="data">
    <thead><tr>${Object.keys(columns).map((title) => html`<th scope="col">${title}</th>`)}</tr></thead>
    <tbody>${repeat(rows, keyOf, (row) => html`<tr>${cells(row)}</tr>`)}</tbody>
  </table>`;
}
