// Passing a wait with fewer goods, other adjustments or another address.
import { label, money, parseMoney } from "../format.js";
import { html } from "../lit-html.js";
import { confirm } from "./confirm.js";
import { field } from "./parts.js";
import { api } from "./session.js";

const ADDRESS = ["name", "line1", "line2", "city", "region", "postal_code", "country", "phone", "email"];

/** An adjustment whose text is no amount has the amount NaN, and so has the total then. */
function priced(order, typed) {
  const quantities = typed.quantities.map(Number);
  const adjustments = typed.amounts.map((text, index) => {
    const was = order.adjustments[index];
    const amount = parseMoney(text, order.currency) ?? Number.NaN;
    return { ...was, amount: was.amount < 0 ? -amount : amount };
  });
  const goods = order.lines.reduce((sum, line, index) => sum + quantities[index] * line.unit_price, 0);
  return { quantities, adjustments, total: adjustments.reduce((sum, each) => sum + each.amount, goods) };
}

/** Only what differs from the order. Its adjustments go along with new quantities, since the cluster prices nothing. */
function changes(order, typed) {
  const { quantities, adjustments, total } = priced(order, typed);
  const unreadable = adjustments.find(({ amount }) => Number.isNaN(amount));
  if (unreadable) {
    throw new Error(`${label(unreadable.kind)} must be an amount such as ${money(1250, order.currency)}.`);
  }
  if (total > order.total || (total <= 0 && order.total > 0)) {
    throw new Error(`The new total must be above zero, and no more than ${money(order.total, order.currency)}.`);
  }
  const hasFewer = quantities.some((quantity, index) => quantity !== order.lines[index].quantity);
  const isRepriced = adjustments.some(({ amount }, index) => amount !== order.adjustments[index].amount);
  const hasMoved = ADDRESS.some((part) => typed.address[part] !== (order.ship_to[part] ?? ""));
  if (!(hasFewer || isRepriced || hasMoved)) {
    throw new Error("Nothing is changed yet.");
  }
  return {
    ...(hasFewer && { quantities }),
    ...((hasFewer || isRepriced) && { adjustments }),
    ...(hasMoved && { ship_to: Object.fromEntries(Object.entries(typed.address).filter(([, text]) => text)) }),
  };
}

export function proposeAmendment(order, name, path) {
  const most = order.lines.map(({ quantity }, line) =>
    Math.min(quantity, order.short?.find((each) => each.line === line)?.available ?? quantity),
  );
  const typed = {
    quantities: [...most],
    amounts: (order.adjustments ?? []).map(({ amount }) => money(Math.abs(amount), order.currency)),
    address: Object.fromEntries(ADDRESS.map((part) => [part, order.ship_to[part] ?? ""])),
  };
  const into = (group, key) => (event) => {
    group[key] = event.target.value.trim();
  };
  const text = (group, key) => html`<input autocomplete="off" value=${group[key]} @input=${into(group, key)}>`;
  const lines = order.lines.map(({ sku, unit_price }, line) =>
    field(
      html`Units of <bdi>${sku}</bdi> at ${money(unit_price, order.currency)}`,
      html`<input type="number" required min="0" max=${most[line]} value=${most[line]} @input=${into(typed.quantities, line)}>`,
    ),
  );
  const amounts = order.adjustments?.map((each, index) =>
    field(
      html`${label(each.kind)} <bdi>${each.label}</bdi>${each.amount < 0 ? " (taken off)" : ""}`,
      text(typed.amounts, index),
    ),
  );
  const address = ADDRESS.map((part) => field(label(part), text(typed.address, part)));
  return confirm("pass", `Amend the order, and pass the wait ${name}?`, () => ({
    content: html`${lines}${amounts}<details><summary>Another address</summary><div class="stack">${address}</div></details>`,
    effect: `The order's total is ${money(order.total, order.currency)} now. It goes on as amended, and is charged its new total. ${amounts ? "Its adjustments are not worked out anew, so check them. " : ""}This can't be undone.`,
    button: "Amend and pass",
    sum: () => {
      const { total } = priced(order, typed);
      return Number.isSafeInteger(total) && `new total ${money(total, order.currency)}`;
    },
    subject: order.id,
    act: async () => {
      await api(path, { method: "POST", body: changes(order, typed) });
    },
  }));
}
