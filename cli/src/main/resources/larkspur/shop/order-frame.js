// The shopper's page, in a frame, from whichever node answers.
import { Wishes } from "./wishes.js";

const RENEW_MS = 60_000;

export class OrderFrame {
  element = Object.assign(document.createElement("iframe"), { title: "Your orders" });
  /** The node that the frame was last sent to. */
  node = null;
  /** Whether the frame holds the page. A browser doesn't say if it shows its own error instead, so the page reports itself. */
  showing = false;
  #loading = false;
  #sentAt = 0;
  #guest = null;
  /** How many orders the page lists. One from another node starts with as many. */
  #listed = 0;
  /** Whether the page has heard of the wishes since it was loaded. */
  #told = false;

  constructor(onChange) {
    this.wishes = new Wishes((wish) => {
      this.#tell(wish);
      onChange();
    });
    this.element.addEventListener("load", () => {
      this.#loading = false;
    });
    addEventListener("message", ({ source, origin, data }) => {
      if (source === this.element.contentWindow && origin === new URL(this.node).origin) {
        [this.showing, this.#loading] = [true, false];
        this.#listed = data.listed ?? this.#listed;
        onChange();
        if (data.ask) {
          this.wishes.add(data);
        } else if (data.listed === null) {
          this.#told = false;
        } else if (!this.#told) {
          this.#told = true;
          this.wishes.all.forEach(this.#tell, this);
        }
      }
    });
  }

  #tell({ asked, trouble }) {
    if (this.showing) {
      this.element.contentWindow.postMessage({ ...asked, trouble, underWay: !trouble }, new URL(this.node).origin);
    }
  }

  /** A new fragment hands the page its token without a reload, and makes it look for new orders. The frame must be drawn. */
  renew({ node, guest, token }, always) {
    const failed = !this.showing && !this.#loading;
    const outdated = node !== this.node || guest !== this.#guest || Math.abs(Date.now() - this.#sentAt) > RENEW_MS;
    if (node && (always || failed || outdated)) {
      this.showing &&= node === this.node;
      [this.node, this.#guest, this.#sentAt, this.#loading] = [node, guest, Date.now(), !this.showing];
      this.element.contentWindow.location.replace(
        `${node}/orders#token=${token}&offer=cancel,refund,pay,accept&orders=${this.#listed}`,
      );
    }
  }
}
