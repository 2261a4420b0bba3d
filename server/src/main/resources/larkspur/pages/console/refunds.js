// The refunds that have not been paid: those that have failed and are still owed, and those that are pending.
import { label, moment, money } from "../format.js";
import { url } from "../http.js";
import { html } from "../lit-html.js";
import { empty, incomplete, orderLink, section, table } from "./parts.js";
import { api } from "./session.js";

/** @typedef {{refunds: object[], next_cursor: ?string, unanswered_shards: number[]}} Page */

/** @type {Record<string, {none: string, about: string, amount: string, since: string}>} */
const LISTS = {
  failed: {
    none: "Nothing is owed for a refund that failed in the last 30 days.",
    about:
      "The provider turned these down, or the card's bank sent them back. One that has been made again, or paid by other means, can stay in this list. So look at the order's later refunds and your own records before you pay.",
    amount: "Owed at most",
    since: "Failed",
  },
  pending: {
    none: "No refund is pending.",
    about: "These are recorded, and the provider has not paid them yet.",
    amount: "Amount",
    since: "Asked for",
  },
};

/**
 * The last answers by status, with the address that they are for.
 * @type {?{hash: string, pages: [string, Page][]}}
 */
let found = null;

/** @param {[string, Page]} list */
function draw([status, page]) {
  const { none, about, amount, since } = LISTS[status];
  const whole = !page.next_cursor && page.unanswered_shards.length === 0;
  const rows = table(page.refunds, (refund) => refund.id, {
    Order: (refund) => orderLink(refund.customer, refund.order),
    Customer: (refund) => html`<bdi>${refund.customer}</bdi>`,
    [amount]: (refund) => money(refund.amount, refund.currency),
    [since]: (refund) => moment(refund.since),
  });
  const nothing = whole && location.hash === "#/refunds" ? empty(none, "") : empty("None on this page.", "");
  return section(
    `${label(status)} refunds`,
    html`${incomplete(page)}
    ${page.refunds.length > 0 ? html`<p class="quiet">${about}</p>${rows}` : nothing}
    ${page.next_cursor ? html`<p><a href=${url`#/refunds/${status}/${page.next_cursor}`}>More ${status} refunds</a></p>` : ""}`,
  );
}

export const refunds = {
  title: "Refunds",

  /** @param {string[]} address a status and a cursor, or nothing for the first page of each list */
  async read([only, cursor = ""]) {
    const { hash } = location;
    const read = async (status) => [status, await api(url`/v1/refunds?status=${status}&cursor=${cursor}`)];
    try {
      found = { hash, pages: await Promise.all((only ? [only] : Object.keys(LISTS)).map(read)) };
    } catch (failure) {
      found = null;
      throw failure;
    }
  },

  draw() {
    return found?.hash === location.hash ? found.pages.map(draw) : "";
  },
};
