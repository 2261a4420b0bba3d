// The example's schema, given events as the feed writes them.
import assert from "node:assert/strict";
import { test } from "node:test";
import { POSTGRES, SearchExample } from "./search-example.js";

const event = (kind, total) => ({
  id: `ord_1.${kind}`,
  type: `larkspur.${kind}.v1`,
  time: "2027-01-15T08:00:00Z",
  data: { order: "ord_1", customer: "ada", total, currency: "USD" },
});

test("the search example keeps an amended order's new total", { skip: !POSTGRES }, async (context) => {
  const search = new SearchExample();
  await search.start();
  context.after(() => search.stop());

  const batch = [event("order.placed", 3000), event("order.amended", 2000), event("order.confirmed")];
  search.query(`SELECT apply_events('${JSON.stringify(batch)}')`);

  assert.equal(search.query("SELECT total, status FROM orders"), "2000|confirmed");
});
