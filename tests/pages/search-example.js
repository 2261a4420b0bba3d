// The receiver of examples/order-search, on a PostgreSQL of its own.
import { execFileSync, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { chmodSync, existsSync, mkdtempSync, readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

const RECEIVER = fileURLToPath(new URL("../../examples/order-search/receiver.js", import.meta.url));
const VERSIONS = "/usr/lib/postgresql";

/** Debian keeps the programs off the PATH. */
export const POSTGRES = existsSync(VERSIONS) && join(VERSIONS, readdirSync(VERSIONS).at(-1), "bin");

export class SearchExample {
  secret = `whsec_${randomBytes(32).toString("base64")}`;
  url;
  /** In a folder that any user can reach, since PostgreSQL refuses to run as root. */
  #dir = mkdtempSync("/tmp/larkspur-search-");
  #receiver;

  async start() {
    chmodSync(this.#dir, 0o777);
    this.#run("initdb", "--no-sync", "--auth=trust", "--username=test", "--encoding=UTF8", "--no-locale", "data");
    this.#run("pg_ctl", "start", "-D", "data", "-l", "log", "-o", `-h '' -k ${this.#dir} -F`);
    const database = `postgresql://test@/postgres?host=${this.#dir}`;
    const env = { ...process.env, PORT: "0", FEED_SECRET: this.secret, DATABASE_URL: database };
    this.#receiver = spawn(process.execPath, [RECEIVER], { env, stdio: ["ignore", "pipe", "inherit"] });
    const [line] = await once(this.#receiver.stdout, "data");
    this.url = `http://127.0.0.1:${/\d+/.exec(line)}`;
  }

  /** One line for each row, with | between its values. */
  query(sql) {
    return this.#run("psql", "-XAt", "-h", this.#dir, "-U", "test", "-c", sql, "postgres").trim();
  }

  stop() {
    this.#receiver?.kill();
    this.#run("pg_ctl", "stop", "-D", "data", "--mode=immediate");
    rmSync(this.#dir, { recursive: true });
  }

  #run(program, ...words) {
    const asNobody = process.getuid() === 0 ? ["setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"] : [];
    const [command, ...rest] = [...asNobody, join(POSTGRES, program), ...words];
    return execFileSync(command, rest, { cwd: this.#dir, encoding: "utf8" });
  }
}
