// All consoles number an order's refunds alike. So of those that are entered without sight of each other, in whichever dialog, tab or
// node's console, at most one is paid. A storefront's refunds have no number, and so don't change the key.
import { nameUuid } from "./name-uuid.js";

/** As `Refunds.MOST_PER_ORDER`. */
const MOST_PER_ORDER = 100;

const keyOf = (number) => `console-refund-${number}`;

/** As `RefundKeys.idOf`, which can't change, since an order remembers its refunds' keys only by these ids. */
export const refundId = (order, key) => `ref_${nameUuid(order.id + nameUuid(key)).replaceAll("-", "")}`;

/** The key after the last that the order shows. A restore can lose an earlier refund and keep a later one, so there may be gaps. */
export function refundKey(order) {
  const shown = new Set(order.refunds.map((refund) => refund.id));
  let next = 0;
  for (let number = 0; number < next + MOST_PER_ORDER; number++) {
    if (shown.has(refundId(order, keyOf(number)))) {
      next = number + 1;
    }
  }
  return keyOf(next);
}
