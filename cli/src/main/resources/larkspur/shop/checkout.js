// One purchase: its form, its idempotency key, and whether it is open, sent or placed. All tabs share it, as they would a basket.
import { newKey } from "./http.js";

const NAME = "larkspur.checkout";

export class Checkout {
  #fields;

  /** `onChange` also hears of what other tabs do. The key is stored at once, or two tabs would each make their own. */
  constructor(quantities, onChange) {
    this.#fields = {
      key: newKey(),
      state: "open",
      quantities,
      name: "A. Shopper",
      card: "good",
      address: "home",
      grace: "none",
    };
    this.change({});
    addEventListener("storage", onChange);
  }

  get now() {
    return JSON.parse(localStorage.getItem(NAME)) ?? this.#fields;
  }

  change(fields) {
    this.#fields = { ...this.now, ...fields };
    localStorage.setItem(NAME, JSON.stringify(this.#fields));
  }

  /** For the answer to a request, which may come after another tab has got further. */
  settle(key, fields) {
    if (this.now.key === key && this.now.state !== "placed") {
      this.change(fields);
    }
  }

  /** Before a request leaves, since the page may be reloaded before the answer comes. The form is locked until then. */
  send() {
    const { state, unanswered = 1 } = this.now;
    this.change({ state: "sent", orphaned: false, unanswered: state === "sent" ? unanswered + 1 : 1 });
  }

  /** Notes that the shop has answered a request, and returns whether another may still reach it. */
  hearAnswer(key) {
    this.settle(key, { unanswered: this.now.unanswered - 1 });
    return this.now.unanswered > 0;
  }

  startNew() {
    if (this.now.state === "placed") {
      this.#empty({});
    }
  }

  /** A key counts only for its customer, so under another it would buy the same basket again. */
  belongTo(guest) {
    const { guest: before = guest, state } = this.now;
    if (before !== guest && state !== "open") {
      this.#empty({ guest, orphaned: state === "sent" });
    } else if (this.now.guest !== guest) {
      this.change({ guest });
    }
  }

  /** The only way to a new key. The basket is emptied, so that no repeated press can buy it again. */
  #empty(fields) {
    this.change({ key: newKey(), state: "open", quantities: {}, ...fields });
  }
}
