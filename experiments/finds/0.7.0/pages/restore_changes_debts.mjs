// A restore to a time before some refunds changes what their orders owe. --control restores the whole backup. It takes two minutes.
import { CONTROL, filesOf, listed, main, mkBackup, NODES, noticed, operate, read, refund, run, says, sell, sendBack, signal, sleep, startNodes, tryAllAgain, visit } from "./rig.mjs";

const LINES = [{ sku: "MUG", quantity: 1, unit_price: 1250 }, { sku: "TABLE", quantity: 1, unit_price: 20000 }];
const MUG = { amount: 1250, lines: [{ line: 0, quantity: 1 }] };

async function state(order) {
  const { refunds } = await read(order);
  return { owed: await listed(order), refunds: refunds.map((each) => `${each.amount} ${each.status} asked ${each.requested_at?.slice(14, 22)} settled ${each.settled_at?.slice(14, 22)}`) };
}

await main(async () => {
  // Two separate refunds, of which the first comes back, and is not made again.
  const unpaid = await sell("unpaid", LINES);
  const backs = [[unpaid, await refund(unpaid, { amount: 1000 })]];
  await refund(unpaid, { amount: 1500 });
  const retried = await Promise.all([0, 1, 2, 3, 4, 5].map((number) => sell(`retried-${number}`, LINES)));
  await sleep(8000);
  const before = new Date().toISOString();
  await sleep(4000);
  // One refund, which comes back, and is made again as the runbook says.
  for (const order of retried) backs.push([order, await refund(order, MUG)]);
  for (const back of backs) sendBack(...back);
  for (const back of backs) await noticed(...back);
  for (const order of retried) await refund(order, MUG);
  const orders = [unpaid, ...retried];
  const earlier = await Promise.all(orders.map(state));
  await sleep(3000);

  await Promise.all(NODES.map((node) => signal(node, "SIGTERM")));
  await Promise.all(NODES.map((node) => run("restore", "--from", mkBackup(), ...filesOf(node, "restored"), ...(CONTROL ? [] : ["--before", before]))));
  await startNodes("restored");
  console.log((await operate("recover")).trim());
  for (const back of backs) await noticed(...back);

  const later = await Promise.all(orders.map(state));
  const changed = orders.filter((_, index) => `${earlier[index].owed}` !== `${later[index].owed}`);
  orders.forEach((order, index) => console.log(order.customer, "\n  before", JSON.stringify(earlier[index]), "\n  after ", JSON.stringify(later[index])));
  for (const order of changed.slice(0, 2)) {
    const page = await visit(order);
    console.log(order.customer, "reads", await says(page));
    await tryAllAgain(page);
    console.log("  A clerk who follows the page leaves amount_refunded at", (await read(order)).amount_refunded);
  }
  return changed.length > 0;
});
