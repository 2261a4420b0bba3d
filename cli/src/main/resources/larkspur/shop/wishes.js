// What the shopper has asked for on the orders' page. Each wish is sent until the shop has decided it, also after a reload.
import { askShopper } from "./bank.js";
import { newKey, request } from "./http.js";

const NAME = "larkspur.wishes";
const PATHS = { cancel: "/api/cancellations", refund: "/api/refunds", accept: "/api/acceptances" };
const CONFLICT = 409;
const RETRY_AFTER_MS = 1000;
/** A wish that is granted sooner needs no word of its own. */
const LATE_AFTER_MS = 2000;

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/**
 * `asked` is the page's message. `trouble` is the shop's refusal, null once it has granted the wish, and absent until it has decided.
 * @typedef {{asked: {ask: string, order: string}, body: object, tried?: boolean, late?: boolean, trouble?: ?string}} Wish
 */
export class Wishes {
  /** @type {Wish[]} */
  all = JSON.parse(sessionStorage.getItem(NAME)) ?? [];
  #onChange;

  /** @param {(wish: Wish) => void} onChange */
  constructor(onChange) {
    this.#onChange = onChange;
    for (const wish of this.all.filter((each) => each.trouble === undefined)) {
      this.#send(wish);
    }
  }

  /** Those that have been undecided for a while. */
  get late() {
    return this.all.filter((wish) => wish.late && wish.trouble === undefined);
  }

  async add(asked) {
    const { ask, order } = asked;
    const body = ask in PATHS ? { order } : { order, key: newKey(), answer: await askShopper(ask) };
    if (body.answer !== "") {
      const wish = { asked, body };
      this.all = [...this.all.filter((each) => each.asked.ask !== ask || each.asked.order !== order), wish];
      this.#change(wish, {});
      await this.#send(wish);
    }
  }

  async #send(wish) {
    const late = setTimeout(() => this.#change(wish, { late: true }), LATE_AFTER_MS);
    let trouble;
    while (trouble === undefined) {
      // The bank refuses a second answer, also when the first was an earlier try of this wish.
      const mayBeAnswered = wish.tried && wish.asked.ask === "action";
      this.#store(wish, { tried: true });
      try {
        await request(PATHS[wish.asked.ask] ?? "/api/payments", { method: "POST", body: wish.body });
        trouble = null;
      } catch ({ status, message }) {
        if (status >= 400 && status < 500) {
          trouble = mayBeAnswered && status === CONFLICT ? null : message;
        } else {
          await sleep(RETRY_AFTER_MS);
        }
      }
    }
    clearTimeout(late);
    this.#change(wish, { trouble });
  }

  #store(wish, fields) {
    Object.assign(wish, fields);
    sessionStorage.setItem(NAME, JSON.stringify(this.all));
  }

  #change(wish, fields) {
    this.#store(wish, fields);
    this.#onChange(wish);
  }
}
