"""A PostgreSQL with a synchronous standby, a TCP proxy with faults, and a comparison of orders with the fake Stripe's ledger."""
import asyncio
import glob
import os
import random
import shutil
import signal
import threading
from collections import Counter
from pathlib import Path
from rig import LARKSPUR, OPERATOR, STOREFRONT, call, until

PROGRAMS = Path(max(glob.glob("/usr/lib/postgresql/*/bin/initdb") or [shutil.which("initdb") or "initdb"])).parent
USER = ["setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"] if os.getuid() == 0 else []


class Postgres:
    def __init__(self, rig, port, primary=None, through=None):
        """With `primary` it is that one's synchronous standby, which streams from the port `through`."""
        self.rig, self.port, self.name = rig, port, f"postgres-{port}"
        self.data = rig.dir / self.name
        shutil.rmtree(self.data, ignore_errors=True)
        self.data.mkdir(mode=0o700)
        if USER:
            shutil.chown(self.data, "nobody")
        more = []
        if primary:
            rig.run(*USER, PROGRAMS / "pg_basebackup", "-D", self.data, "-h", "127.0.0.1", "-p", primary.port, "-U", "adapter", "-R",
                    "-c", "fast", "--no-sync")
            more = ["-c", f"primary_conninfo=host=127.0.0.1 port={through or primary.port} user=adapter application_name=twin"]
        else:
            rig.run(*USER, PROGRAMS / "initdb", "-D", self.data, "--no-sync", "--auth=trust", "-U", "adapter", "-E", "UTF8", "--no-locale")
            with open(self.data / "postgresql.conf", "a") as settings:
                settings.write("synchronous_standby_names = 'twin'\nwal_keep_size = 128MB\nwal_retrieve_retry_interval = 500\n")
        rig.start(self.name, *USER, PROGRAMS / "postgres", "-D", self.data, "-h", "127.0.0.1", "-p", port, "-k", "", *more)
        self.ready()
        if primary:
            until(lambda: "sync" in primary.sql("SELECT sync_state FROM pg_stat_replication").split(), "a synchronous standby")

    def sql(self, query):
        return self.rig.run(PROGRAMS / "psql", "-h", "127.0.0.1", "-p", self.port, "-U", "adapter", "-d", "postgres", "-Atc", query,
                            check=False).stdout.strip()

    def ready(self):
        until(lambda: self.sql("SELECT 1") == "1", self.name)

    def crash(self):
        self.rig.kill(self.name, signal.SIGQUIT)

    def restart(self, number=signal.SIGQUIT):
        self.rig.kill(self.name, number)
        self.rig.start_again(self.name)
        self.ready()

    def promote(self):
        assert self.sql("SELECT pg_promote()") == "t"


class Proxy:
    """Leads to the first of `targets` that listens, in random order. `fault(bytes)` judges what a client sends, and may return
    "before" or "after" (hang up before or after passing it on), "late" (hang up, and pass it on later) or "silent"."""

    def __init__(self, port, *targets):
        self.targets, self.fault, self.counts, self.cut = list(targets), lambda data: None, Counter(), False
        loop = asyncio.new_event_loop()
        loop.set_exception_handler(lambda *_: None)
        self.tasks = set()
        loop.run_until_complete(asyncio.start_server(self.serve, "127.0.0.1", port, backlog=1024))
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def serve(self, reader, writer):
        for target in random.sample(self.targets, len(self.targets)):
            try:
                back, forth = await asyncio.open_connection("127.0.0.1", target)
                break
            except OSError:
                pass
        else:
            return writer.transport.abort()
        mute = False

        async def down():
            try:
                while data := await back.read(65536):
                    if not mute and not self.cut:
                        writer.write(data)
            finally:
                writer.close()
        tasks = {asyncio.create_task(down()), asyncio.current_task()}
        self.tasks |= tasks
        try:
            while data := await reader.read(65536):
                fault = None if mute else self.fault(data)
                self.counts[fault] += 1
                mute = mute or bool(fault)
                if fault == "late":
                    writer.transport.abort()
                    await asyncio.sleep(random.uniform(0.5, 8))
                if fault != "before" and not self.cut:
                    forth.write(data)
                if fault in ("before", "after", "late"):
                    break
        finally:
            forth.close()
            writer.close()
            self.tasks -= tasks


def operate(rig, *words, timeout=400):
    done = rig.run(LARKSPUR, *words, "--url", rig.nodes[0], "--operator-key", OPERATOR, check=False, timeout=timeout)
    return done.returncode, done.stdout + done.stderr


def refund(rig, order, key, amount, node=0):
    return call("POST", rig.path(order, node) + "/refunds", {"amount": amount} if amount else {}, STOREFRONT, {"Idempotency-Key": key})


def disagreements(stripe, order):
    """Of a settled order with Stripe's ledger."""
    holds = stripe.holds_of(order)
    states = Counter(hold["status"] for hold in holds)
    paid = sorted((r["metadata"]["larkspur_refund"], r["amount"]) for r in stripe.refunds
                  if r["status"] == "succeeded" and r["payment_intent"] in [hold["id"] for hold in holds])
    tests = {"is not final": order["status"] not in ("confirmed", "rejected", "cancelled"),
             "keeps a hold": states["requires_capture"],
             "has the wrong number of charges": states["succeeded"] != (order["status"] == "confirmed"),
             "reads the wrong charge": (order["charge"] == "charged") != bool(states["succeeded"]),
             "has a pending refund": any(r["status"] == "pending" for r in order.get("refunds", [])),
             "reads the wrong refunds": paid != sorted((r["id"], r["amount"]) for r in order.get("refunds", []) if r["status"] == "refunded"),
             "has a failed refund": any(r["status"] == "failed" for r in order.get("refunds", [])),
             "names the wrong intent": any(h["status"] == "succeeded" and h["id"] != order["payment_reference"] for h in holds)}
    return [name for name, failed in tests.items() if failed]
