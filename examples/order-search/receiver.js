// Receives Larkspur's webhooks on loopback, and keeps a table of orders in PostgreSQL. See README.md.
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import pg from "pg";
import { Webhook } from "standardwebhooks";

/** Larkspur halves a batch that gets 413. */
const MOST_BYTES = 8 << 20;

const webhook = new Webhook(process.env.FEED_SECRET);
const database = new pg.Pool({ connectionString: process.env.DATABASE_URL, max: 24, connectionTimeoutMillis: 10_000 });
database.on("error", (error) => console.error(`The database has closed a connection: ${error.code}`));

/**
 * Larkspur forgets the events at a 2xx, so that comes only after the commit.
 * @param {import("node:http").IncomingMessage} request
 * @returns {Promise<number>} the status
 */
async function store(request) {
  if (!(Number(request.headers["content-length"]) <= MOST_BYTES)) {
    return 413;
  }
  const body = await text(request);
  try {
    webhook.verify(body, request.headers);
  } catch {
    return 401;
  }
  await database.query("SELECT apply_events($1)", [body]);
  return 204;
}

await database.query(readFileSync(new URL("schema.sql", import.meta.url), "utf8"));
const server = createServer(async (request, response) => {
  response.statusCode = await store(request).catch((error) => {
    console.error(`A batch was not stored: ${error.code}`);
    // PostgreSQL's class 22 is for bad data. After a 422, Larkspur finds the event at fault and goes on with the other orders.
    return String(error.code).startsWith("22") ? 422 : 503;
  });
  response.end();
});
server.listen(Number(process.env.PORT ?? 9400), "127.0.0.1", () =>
  console.log(`Listening on port ${server.address().port}`),
);
