// The orders that wait, for whoever is to pass them.
import { moment, money } from "../format.js";
import { url } from "../http.js";
import { html } from "../lit-html.js";
import { empty, incomplete, orderLink, section, table } from "./parts.js";
import { acted, api } from "./session.js";

const PAGE = 50;

/**
 * The last answer, with the address that it is for.
 * @type {?{hash: string, page: {waits: object[], next_cursor: ?string, unanswered_shards: number[]}}}
 */
let found = null;

function search(event) {
  event.preventDefault();
  location.hash = url`#/waits/${event.target.elements.wait.value.trim()}`;
  acted();
}

function list(page, name, cursor) {
  const rows = table(page.waits, (wait) => `${wait.order} ${wait.name}`, {
    Order: (wait) => orderLink(wait.customer, wait.order),
    Customer: (wait) => html`<bdi>${wait.customer}</bdi>`,
    Total: (wait) => money(wait.total, wait.currency),
    Wait: (wait) => html`${wait.name} <span class="quiet small">before ${wait.before}</span>`,
    "If nobody acts": (wait) => `${wait.then === "pass" ? "Goes on" : "Ends"} at ${moment(wait.until)}`,
  });
  const whole = !cursor && !page.next_cursor && page.unanswered_shards.length === 0;
  const none = name ? `No order is in a wait named ${name}.` : "No order is waiting.";
  return section(
    "Open waits",
    html`${incomplete(page)}${page.waits.length > 0 ? rows : empty(whole ? none : "None on this page.", "")}
      ${page.next_cursor ? html`<p><a href=${url`#/waits/${name}/${page.next_cursor}`}>More waits</a></p>` : ""}`,
  );
}

export const openWaits = {
  title: "Waits",

  /** @param {string[]} address a wait's name or nothing, and a cursor */
  async read([name = "", cursor = ""]) {
    const { hash } = location;
    try {
      found = { hash, page: await api(url`/v1/waits?name=${name}&limit=${PAGE}&cursor=${cursor}`) };
    } catch (failure) {
      found = null;
      throw failure;
    }
  },

  draw(_, [name = "", cursor = ""]) {
    return html`<form class="card search" role="search" @submit=${search}>
        <label class="field"><span>Name of the wait</span>
          <input name="wait" value=${name} autocomplete="off" autocapitalize="off" spellcheck="false"></label>
        <button class="filled busy harmless">Find</button>
      </form>
      ${found?.hash === location.hash ? list(found.page, name, cursor) : ""}`;
  },
};
