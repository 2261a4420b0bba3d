// Follows a refund that has just been accepted, since that answer comes before the provider's.
import { money } from "../format.js";
import { pause, url } from "../http.js";
import { notice } from "./parts.js";
import { api } from "./session.js";

const PATIENCE_MS = 4000;
const PAUSE_MS = 200;

/**
 * Returns a notice unless the refund has been paid.
 * @param {{customer: string, id: string, currency: string}} order
 * @param {{id: string, status: string, amount: number}} accepted
 */
export async function outcomeOf(order, accepted) {
  let { status } = accepted;
  for (const deadline = Date.now() + PATIENCE_MS; status === "pending" && Date.now() < deadline; ) {
    await pause(PAUSE_MS);
    const latest = await api(url`/v1/customers/${order.customer}/orders/${order.id}`).catch(() => null);
    status = latest?.refunds.find((refund) => refund.id === accepted.id)?.status ?? status;
  }
  const amount = money(accepted.amount, order.currency);
  if (status === "failed") {
    return notice("bad", "The payment provider turned the refund down.", `The customer has not been paid ${amount}.`);
  }
  return status === "refunded"
    ? undefined
    : notice(
        "warn",
        "The refund is recorded, but has not been paid yet.",
        `Larkspur goes on trying to pay ${amount}. It is listed under Refunds until the provider has answered.`,
      );
}
