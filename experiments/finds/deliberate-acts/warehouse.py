"""A warehouse whose jobs are drafted, started and cancelled, and the set-up of WarehouseAdapter.java in front of it.

LARKSPUR names the launcher of a checkout that has been built, and PORT the first of 200 free ports. A JDK 25 must be on PATH.
"""
import json
import os
import sys
import threading
import time
from collections import Counter, defaultdict
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

os.environ["FIRST_PORT"] = os.environ.get("PORT", "16000")
CHECKOUT = Path(os.environ["LARKSPUR"]).resolve().parent
sys.path.append(str(CHECKOUT / "experiments/finds/connectors"))
from parts import PROGRAMS, Proxy, operate
from rig import *


class Warehouse:
    """`fault(path, job)` may return a status, "lose", ("late", seconds) to answer 500 and act later, or ("slow", seconds)."""

    def __init__(self):
        self.jobs, self.of_order, self.events, self.lock = {}, defaultdict(list), [], threading.Lock()
        self.stock, self.fault = defaultdict(lambda: 10**9), lambda path, job: None
        warehouse = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, wbufsize = "HTTP/1.1", -1
            log_message = lambda *_: None

            def do_POST(self):
                path, body = self.path[1:], json.loads(self.rfile.read(int(self.headers["content-length"])))
                status, text = 500, "{}"
                match warehouse.fault(path, warehouse.jobs.get(body.get("job"), body)):
                    case int(status):
                        pass
                    case "lose":
                        warehouse.act(path, body)
                    case ("late", seconds):
                        threading.Timer(seconds, warehouse.act, (path, body)).start()
                    case other:
                        time.sleep(other[1] if other else 0)
                        status, text = 200, warehouse.act(path, body)
                self.send_response(status)
                self.send_header("content-length", len(text))
                self.end_headers()
                self.wfile.write(text.encode())

        ThreadingHTTPServer.request_queue_size, ThreadingHTTPServer.handle_error = 1024, lambda *_: None
        threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", PORT + 13), Handler).serve_forever, daemon=True).start()

    def act(self, path, body):
        with self.lock:
            return json.dumps(getattr(self, path)(**body))

    def health(self):
        return {}

    def check(self, lines, **_):
        return {"result": "in_stock" if all(self.stock[line["sku"]] >= line["quantity"] for line in lines) else "out_of_stock"}

    def draft(self, key, kind, body):
        job = {"job": f"job-{len(self.jobs)}", "key": key, "kind": kind, "body": body, "state": "draft"}
        self.jobs[job["job"]] = job
        self.of_order[body["order"]].append(job)
        return job

    def read(self, job):
        return self.jobs[job] if self.jobs[job]["state"] != "cancelled" else {}

    def standing(self, order, kind):
        return [job for job in self.of_order[order] if job["kind"] == kind and job["state"] == "started"]

    def start(self, job):
        it = self.jobs[job]
        if it["state"] == "draft":
            if it["kind"] == "RESERVE":
                it["result"] = "reserved" if self.check(**it["body"])["result"] == "in_stock" else "out_of_stock"
            elif it["body"]["ship_to"].get("postal_code") == "00000":
                it["result"] = "undeliverable"
            else:
                it.update(result="booked", tracking_number="T" + job)
            it["second"] = bool(self.standing(it["body"]["order"], it["kind"]))
            it.update(at=time.time(), state="started" if it["result"] in ("reserved", "booked") else "refused")
            self.move(it, -1)
            self.events.append((it["key"], it["kind"].lower(), {name: it[name] for name in ("result", "tracking_number") if name in it}, it))
        return self.read(job)

    def cancel(self, job, key=None, result=None):
        it = self.jobs[job]
        if it["state"] != "cancelled":
            self.move(it, 1)
            it.update(state="cancelled", called_off=not key)
            if key:
                self.events.append((key, {"released": "release", "unbooked": "unbook"}[result], {"result": result}, it))
        return {}

    def move(self, job, sign):
        for line in job["body"]["lines"] if (job["kind"], job["state"]) == ("RESERVE", "started") else []:
            self.stock[line["sku"]] += sign * line["quantity"]


def start_adapter(rig, name="adapter", port=PORT + 11, patience=8):
    lib = max(CHECKOUT.glob("cli/target/builds/[0-9]*/lib"), key=os.path.getmtime)
    path = f"{lib}/adapter/*:{lib}/*:{rig.dir}/classes"
    if not (rig.dir / "classes").exists():
        rig.run("javac", "-proc:none", "-cp", path, "-d", rig.dir / "classes", Path(__file__).with_name("WarehouseAdapter.java"))
    rig.start(name, "java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", f"-Dpatience={patience}", "-cp", path, "WarehouseAdapter", port,
              f"http://127.0.0.1:{PORT + 13}", f"jdbc:postgresql://127.0.0.1:{PORT + 12}/postgres?user=adapter", PROVIDER)
    until(lambda: listening(port), "the adapter")


DATABASE = ["-h", "127.0.0.1", "-p", PORT + 12, "-U", "adapter", "-d", "postgres"]


def dump(rig):
    rig.run(PROGRAMS / "pg_dump", *DATABASE, "--clean", "-f", rig.dir / "dump.sql")


def load(rig, name="dump.sql"):
    rig.run(PROGRAMS / "psql", *DATABASE, "-1", "-v", "ON_ERROR_STOP=1", "-f", rig.dir / name)


def rebuild_rows(rig, warehouse):
    """Step 1 of the runbook's "Fence missing"."""
    text = lambda value: "NULL" if value is None else "'" + (value if isinstance(value, str) else json.dumps(value)).replace("'", "''") + "'"
    with open(rig.dir / "rebuild.sql", "w") as out:
        for key, operation, verdict, job in list(warehouse.events):
            if not job.get("called_off"):
                k, order, op, customer, of, plan, v = map(text, (key, job["body"]["order"], operation, job["body"]["customer"],
                                                                 job["key"] if key != job["key"] else None, {"job": job["job"]}, verdict))
                out.write(f"""INSERT INTO keys (key, order_id, state, operation, of_key, plan, verdict) VALUES ({k}, {order}, 'decided', {op}, {of}, {plan}, {v})
                    ON CONFLICT (key) DO UPDATE SET version = DEFAULT, state = 'decided', operation = {op}, of_key = {of}, plan = {plan}, verdict = {v}
                    WHERE keys.verdict IS NULL;
                    INSERT INTO calls (order_id, customer, key, operation) SELECT {order}, {customer}, {k}, {op}
                    WHERE NOT EXISTS (SELECT FROM calls WHERE order_id = {order} AND key = {k} AND operation = {op});\n""")
    load(rig, "rebuild.sql")


def payments(url):
    """The calls that the simulator executed, by order."""
    ledger, found = call("GET", url + "/sim/ledger", timeout=60)[1], defaultdict(list)
    for entry in [ledger] if isinstance(ledger, dict) else map(json.loads, ledger.splitlines()):
        if entry.get("executed"):
            found[entry["order"]].append(entry)
    return found
