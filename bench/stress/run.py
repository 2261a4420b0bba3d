#!/usr/bin/env python3
"""Sends large and oversized input to fresh clusters of three nodes, while ordinary customers shop.

A scenario passes if no node dies, every request of those customers succeeds in time, and `verify` passes.
"""
import argparse
import http.client
import json
import multiprocessing
import resource
import shutil
import sys
import tempfile
import threading
import time
from pathlib import Path

import flood
import scenarios
from cluster import REPOSITORY, Cluster, Load

# Room for an election and a resend after a 503, whose Retry-After is up to 3 s.
SLOWEST_S = 5
POLL_S = 0.1
WARM_UP_S = 8  # `up` starts its nodes cold. Under 10, since a load names the slowest request of its ten worst seconds.
REFUSALS = {"400", "413", "414", "431", "503"}


class Stress:
    def __init__(self, name, cluster, seed):
        self.name, self.cluster, self.seed = name, cluster, seed
        self.began = time.monotonic()
        self.failures, self.processes = [], []
        self.floods = 0
        self.flooders = multiprocessing.get_context("spawn").Pool(8)  # A process for each flood of `mixed`.
        self.over = threading.Event()

    def say(self, text):
        print(f"{self.name} {time.monotonic() - self.began:4.0f} s  {text}", flush=True)

    def fail(self, text):
        self.failures.append(text)
        self.say("FAILED: " + text)

    def wait(self, done, at_most_s=float("inf")):
        until = time.monotonic() + at_most_s
        while True:
            self.cluster.require_alive()
            if done() or time.monotonic() >= until:
                return
            time.sleep(POLL_S)

    def pause(self, seconds):
        self.wait(lambda: False, seconds)

    def start(self, name, workload):
        load = Load(self.cluster, name, self.seed, workload)
        self.processes.append(load.process)
        self.wait(lambda: load.started() or not load.running())
        return load

    def report(self, load):
        self.wait(lambda: not load.running())
        result = load.result()
        shown = ("offered", "accepted", "refused", "unknown", "errors", "skipped", "reads_failed", "accept_p99_ms", "failed_tries")
        self.say(f"{load.name}: " + json.dumps({field: result[field] for field in shown}))
        if result["errors"] or result["skipped"]:
            self.fail(f"{load.name} met errors, or could not offer all its orders")
        return result

    def require_accepted(self, load):
        result = self.report(load)
        if not 0 < result["accepted"] == result["offered"]:
            self.fail(f"{result['accepted']} of {result['offered']} orders of {load.name} were accepted")
        return result

    def place(self, name, workload):
        self.require_accepted(self.start(name, workload))

    def newest_order(self, customer):
        return json.loads(self.cluster.get(self.cluster.nodes[0], f"/v1/customers/{customer}/orders?limit=1"))["orders"][0]["id"]

    def flood(self, kind, customer, seconds, key=None, **options):
        self.floods += 1
        target = {"ports": [int(node["url"].rpartition(":")[2]) for node in self.cluster.nodes], "customer": customer,
                  "key": key or self.cluster.token(customer), "seed": f"{self.seed}/{self.floods}", "seconds": seconds}
        return kind, f"{kind} {customer} {options.get('suffix', '')}", self.flooders.apply_async(flood.run, (kind, target), options)

    def finish(self, *floods):
        for kind, label, pending in floods:
            self.wait(pending.ready)
            counts = pending.get()
            self.say(f"{label}: {json.dumps(counts)}")
            if kind == "oversized" and {outcome for outcome in counts if outcome.isdigit()} - REFUSALS:
                self.fail("a bad request got an answer other than a refusal")
            if counts.keys() & {"unauthorized", "forbidden", "not_found", "internal_error"}:
                self.fail(f"{label} met errors")

    def greet_newcomers(self):
        """The bystanders keep their connections, so this checks that a new one is served too."""
        served, longest = {}, 0
        while not self.over.wait(0.5):
            served = {node["pid"]: served.get(node["pid"], time.monotonic()) for node in self.cluster.nodes}
            for node in self.cluster.nodes:
                began = served.setdefault(node["pid"], time.monotonic())
                try:
                    self.cluster.get(node, "/v1/customers/newcomer/orders")
                    served[node["pid"]] = time.monotonic()
                except (OSError, http.client.HTTPException):
                    pass  # The time without an answer is what counts.
                longest = max(longest, time.monotonic() - began)
        if longest > SLOWEST_S:
            self.fail(f"a node served no new connection for {longest:.1f} s")

    def judge(self, bystanders):
        bystanders.process.terminate()
        result = self.require_accepted(bystanders)
        slowest_s = max(slow["ms"] for slow in result["slowest"] if slow["due_s"] >= WARM_UP_S) / 1000
        self.say(f"the bystanders' slowest request took {slowest_s:.2f} s")
        if result["reads_failed"] or slowest_s > SLOWEST_S:
            self.fail(f"bystanders had {result['reads_failed']} failed reads, and waited up to {slowest_s:.1f} s")

    def backlog_is_gone(self):
        return self.cluster.moving_orders() < 2 * scenarios.USUAL_RATE  # A healthy sale has about a second of orders on their way.

    def play(self):
        self.cluster.up()
        bystanders = self.start("bystanders", {"extends": "flash", "rate": scenarios.USUAL_RATE, "duration": "1h",
                                               "skus": {"selling_out": 0}})
        self.pause(WARM_UP_S)
        newcomers = threading.Thread(target=self.greet_newcomers, daemon=True)
        newcomers.start()
        scenarios.ALL[self.name](self)
        self.wait(self.backlog_is_gone, at_most_s=120)  # What is left after that, `verify` reports.
        self.say(f"{self.cluster.moving_orders()} orders are on their way")
        self.over.set()
        newcomers.join()
        self.judge(bystanders)
        verify = self.cluster.verify()
        self.processes.append(verify)
        self.wait(lambda: verify.poll() is not None)
        if verify.returncode:
            self.fail("verify says:\n" + (self.cluster.out / "verify.log").read_text()[-3000:])

    def run(self):
        try:
            self.play()
        except (RuntimeError, OSError) as failure:
            self.fail(str(failure))
        finally:
            self.flooders.terminate()
            for process in self.processes:
                process.kill()
                process.wait()
            self.cluster.down()
            shutil.copytree(self.cluster.dir / "logs", self.cluster.out / "logs")
            shutil.rmtree(self.cluster.dir)
        self.say(f"{'FAILED' if self.failures else 'passed'} with seed {self.seed}. Logs are in {self.cluster.out}")
        return not self.failures


def main():
    listed = "\n".join(f"  {name:19}{scenario.__doc__}" for name, scenario in scenarios.ALL.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog="scenarios:\n" + listed, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", nargs="*", help="default: all, in turn")
    parser.add_argument("--seed", type=int, default=1, help="decides the orders, the sizes and the faults (default: 1)")
    parser.add_argument("--larkspur", default=REPOSITORY / "larkspur", help="the launcher of the build to stress (default: this one)")
    parser.add_argument("--port", type=int, default=8080, help="the first of 200 ports (default: 8080)")
    parser.add_argument("--out", type=Path, help="holds the data during a run, and keeps the logs (default: a temporary folder)")
    options = parser.parse_args()
    if unknown := set(options.scenario) - scenarios.ALL.keys():
        parser.error(f"no scenario {', '.join(unknown)}. There are: {', '.join(scenarios.ALL)}")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    passed = []
    for name in options.scenario or scenarios.ALL:
        out = Path(tempfile.mkdtemp(prefix=f"stress-{name}-", dir=options.out)).resolve()
        cluster = Cluster(options.larkspur, out, options.port, scenarios.OPEN_FILES.get(name))
        passed.append(Stress(name, cluster, options.seed).run())
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
