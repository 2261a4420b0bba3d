// What staff and operators have lately done, and who did it.
import { label, moment } from "../format.js";
import { url } from "../http.js";
import { html } from "../lit-html.js";
import { author, describeFilter, empty, notice, orderLink, section, table } from "./parts.js";
import { api } from "./session.js";

/** The last answer, with the address that it is for. */
let found = null;

function subjectOf(action) {
  if (action.order) {
    return orderLink(action.customer, action.order);
  }
  if (action.filter) {
    return describeFilter(action.filter);
  }
  const { customer, settings, node, shards } = action;
  const words = customer ?? settings?.replaceAll("_", "-").replaceAll(",", ", ");
  return html`<bdi>${words ?? (node == null ? shards && `To ${shards} shards` : `Node ${node}`) ?? "–"}</bdi>`;
}

export const actions = {
  title: "Actions",

  /** @param {string[]} address a cursor, or nothing for the latest */
  async read([cursor = ""]) {
    const { hash } = location;
    const page = await api(url`/v1/actions?limit=50&cursor=${cursor}`).catch((failure) => {
      found = null;
      throw failure;
    });
    found = { hash, page };
  },

  draw() {
    if (found?.hash !== location.hash) {
      return "";
    }
    const { actions: all, next_cursor, unanswered_shards } = found.page;
    const rows = table(all, (action) => JSON.stringify(action), {
      When: (action) => moment(action.at),
      Action: (action) => html`<strong>${label(action.verb)}</strong>`,
      Of: subjectOf,
      By: (action) => author(action.by),
    });
    return section(
      "Newest first",
      html`${unanswered_shards.length > 0 ? notice("bad", "This list is incomplete.", `These shards did not answer: ${unanswered_shards.join(", ")}.`) : ""}
      ${all.length > 0 ? rows : empty("No action is on record here.", "")}
      ${next_cursor ? html`<p><a href=${url`#/actions/${next_cursor}`}>Older actions</a></p>` : ""}`,
      "The storefront's are in each order's timeline",
    );
  },
};
