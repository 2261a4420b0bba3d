// node owed.mjs [first] [sum] [early] [unit] [--control]. Without a name it runs them all. Its retries name their refunds, as the manual now says. It takes 100 s, since returns are read once a minute.
import { button, call, CONTROL, listed, main, noticed, read, refund, says, sell, sendBack, sum, tryAllAgain, visit } from "./rig.mjs";

const LINES = [
  { sku: "MUG", quantity: 2, unit_price: 1250 },
  { sku: "TEAPOT", quantity: 1, unit_price: 3400 },
  { sku: "TABLE", quantity: 1, unit_price: 20000 },
];
const one = (line) => ({ amount: LINES[line].unit_price, lines: [{ line, quantity: 1 }] });

async function judge(name, order, due) {
  const [{ amount_refunded }, rows] = [await read(order), await listed(order)];
  console.log(`${name}: due ${due}, paid ${amount_refunded}, listed as owed [${rows}]`);
  return amount_refunded + sum(rows) !== due;
}

const CASES = {
  // How the bug first showed: a refund without lines comes back, a clerk pays it again, and a second clerk follows the list.
  async first() {
    const order = await sell("first", LINES);
    const id = await refund(order, { amount: 3998 });
    sendBack(order, id);
    await noticed(order, id);
    await tryAllAgain(await visit(order));
    const page = await visit(order);
    console.log("first: the second clerk's page says", await says(page));
    await tryAllAgain(page);
    return judge("first", order, 3998);
  },

  // The control names the units in the dialog too.
  async sum() {
    const order = await sell("sum", LINES);
    const ids = [await refund(order, one(0)), await refund(order, one(1))];
    for (const id of ids) sendBack(order, id);
    for (const id of ids) await noticed(order, id);
    const page = await visit(order);
    console.log("sum: the page says", await says(page));
    await button(page, "Refund…").click();
    for (const sku of CONTROL ? ["MUG", "TEAPOT"] : []) await page.getByLabel(`Units of ${sku}`).fill("1");
    await page.getByLabel("This refund pays").selectOption("owed");
    await page.getByLabel("Amount in USD").fill("46.50");
    await button(page, /^Refund order/).click();
    await page.locator("dialog").waitFor({ state: "detached" });
    console.log("sum: after $46.50 was paid there, it says", await says(page));
    await tryAllAgain(page);
    return judge("sum", order, 4650);
  },

  // The control waits with the retry until the order reads failed.
  async early() {
    const order = await sell("early", LINES);
    const id = await refund(order, one(0));
    sendBack(order, id);
    if (CONTROL) await noticed(order, id);
    const retry = { ...one(0), retry_of: [id] };
    const first = await call(`/v1/customers/early/orders/${order.id}/refunds`, retry);
    console.log("early: the retry gets", first.code ?? first.status);
    await noticed(order, id);
    if (first.code === "not_owed") await refund(order, retry);
    const page = await visit(order);
    console.log("early: after the retry was paid, the page says", await says(page));
    await tryAllAgain(page);
    return judge("early", order, 1250);
  },

  // A closed card, so it needs no list of returns. The control gives back the teapot in place of the second mug.
  async unit() {
    const order = await sell("unit", LINES, "tok_norefund");
    const second = one(CONTROL ? 1 : 0);
    await refund(order, { ...one(0), metadata: { rma: "R-1" } });
    await refund(order, { ...second, metadata: { rma: "R-2" } });
    const other = await sell("unit", LINES);
    const id = await refund(other, { ...one(0), metadata: { rma: "R-3" } });
    sendBack(other, id);
    await noticed(other, id);
    await refund(other, { ...second, metadata: { rma: "R-4" } });
    for (const each of [order, other]) console.log("unit: the page says", await says(await visit(each)));
    return [await judge("unit, a closed card", order, 1250 + second.amount), await judge("unit, sent back", other, 1250 + second.amount)].includes(true);
  },
};

const named = Object.keys(CASES).filter((name) => process.argv.includes(name));
await main(async () => (await Promise.all((named.length ? named : Object.keys(CASES)).map((name) => CASES[name]()))).includes(true));
