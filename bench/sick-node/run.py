#!/usr/bin/env python3
"""Plays faults, one after another, on three one-core nodes under the `flash` workload, and prints what shoppers saw. It needs gcc."""
import argparse
import csv
import json
import os
import re
import statistics
import sys
import threading
import time
import zlib
from collections import Counter
from datetime import datetime, timezone
from pathlib import Path

from cluster import Cluster
from faults import FAULTS
from probes import Probes

LIMIT_MS = 50


def fault(text):
    name, *seconds = text.split(":")
    if name not in FAULTS or len(seconds) not in (0, 2):
        raise ValueError(text)
    return name, *map(int, seconds)


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="faults:\n" + "\n".join(f"  {name:9}{fault.__doc__}" for name, fault in FAULTS.items()))
    parser.add_argument("faults", nargs="+", type=fault, metavar="FAULT[:DURING:AFTER]")
    parser.add_argument("--work", type=Path, required=True, help="a new folder for the cluster and its logs")
    parser.add_argument("--node-cores", type=lambda text: text.split(","), required=True, help="such as 0,1,2")
    parser.add_argument("--load-cores", required=True, help="such as 3-6")
    parser.add_argument("--larkspur", default=str(Path(__file__).resolve().parents[2] / "larkspur"))
    parser.add_argument("--port", type=int, default=8080)
    parser.add_argument("--shards", type=int, default=24, help="three nodes in a fleet of twelve have 6")
    parser.add_argument("--rate", type=int, default=6250, help="orders a second")
    parser.add_argument("--surge-rate", type=int, default=30000, help="orders a second in a surge")
    parser.add_argument("--step", action="append", default=[], help="a later rate, as for `larkspur load`")
    parser.add_argument("--warm", type=int, default=45, help="seconds before the first fault")
    parser.add_argument("--during", type=int, default=60, help="seconds that each fault lasts")
    parser.add_argument("--after", type=int, default=60, help="seconds after each fault")
    parser.add_argument("--hot-shard", action="store_true", help="half of all orders go to one shard")
    parser.add_argument("--nginx", action="store_true", help="the load goes through a stock nginx, which must be on the PATH")
    parser.add_argument("--no-verify", action="store_true")
    options = parser.parse_args()
    options.rounds, start = [], options.warm
    for name, *seconds in options.faults:
        during, after = seconds or (options.during, options.after)
        options.rounds.append((name, start, start + during, start + during + after))
        start += during + after
    options.faults = [name for name, *_ in options.rounds]
    return options


def write_workload(options):
    names = [name for name in (f"hot{n}" for n in range(5000)) if zlib.crc32(name.encode()) % 65536 * options.shards < 65536]
    marks = {"marks": [{"share": 0.01, "customer": name} for name in names[:50]]} if options.hot_shard else {}
    file = options.work / "workload.json"
    file.write_text(json.dumps({"version": 1, "extends": "flash"} | marks))
    return file


def watch(cluster, began, samples):
    """Notes each second who leads, the backlog, and what each node's load monitor says."""
    while True:
        status = json.loads(cluster.ask(cluster.url(0) + "/v1/cluster") or "null")
        metrics = [cluster.ask(cluster.url(node) + "/metrics") or "" for node in range(3)]

        def gauge(name, scale):
            return [round(scale * sum(map(float, re.findall(rf"^larkspur_{name} (\S+)", text, re.MULTILINE)))) for text in metrics]

        if status:
            leaders = [replica["leader"] for replica in status["nodes"][0]["replicas"] if replica["service"] == "orders"]
            samples.append({"second": round(time.time() - began), "leads": [leaders.count(node) for node in range(3)],
                            "busy": gauge("loop_busy_ratio", 100), "delay_ms": gauge("loop_lag_seconds", 1000),
                            "terms": sum(replica["term"] for replica in status["nodes"][0]["replicas"]),
                            "backlog": status["backlog"]["moving"]})
            with (cluster.folder / "samples.log").open("a") as log:
                print(json.dumps(samples[-1]), file=log)
        time.sleep(1)


def describe(name, start, end, rows, samples, probes):
    rows = [row for row in rows if start <= row["second"] < end]
    first, last = (min(samples, key=lambda sample: abs(sample["second"] - second)) for second in (start - 1, end - 1))
    slow = [int(row["second"]) - start for row in rows if row["accept_p99_ms"] > LIMIT_MS]

    def of(summary, column):
        return round(summary(row[column] for row in rows))

    print(f"{name}: p99 of the median second {of(statistics.median, 'accept_p99_ms')} ms for accepts and "
          f"{of(statistics.median, 'read_p99_ms')} for reads; slowest accept {of(max, 'accept_max_ms')} ms; "
          f"{of(sum, 'unknown')} undecided; {of(statistics.mean, 'settled')} settled a second; "
          f"the load's own lag {of(statistics.median, 'send_lag_p99_ms')} ms\n"
          f"  {last['terms'] - first['terms']} changes of leader, ending at {last['leads']}; backlog {last['backlog']}; "
          f"seconds with an accept p99 over {LIMIT_MS} ms: {slow}\n  {probes.describe(start, end)}", flush=True)


def play(options, cluster):
    began, samples = int(time.time()) + 12, []
    surges = [step for name, start, end, _ in options.rounds if name == "surge"
              for step in (f"{start}s={options.surge_rate}", f"{end}s={options.rate}")]

    def sleep_until(second):
        time.sleep(max(0, began + second - time.time()))

    load = cluster.tool(
        "load", cluster.start_nginx() if options.nginx else cluster.url(0),
        "--workload", write_workload(options), "--rate", options.rate // 2, "--settle-timeout", "1s",
        *(f"--step={step}" for step in (f"8s={options.rate}", *surges, *options.step)),
        "--duration", f"{options.rounds[-1][-1]}s",
        "--start-at", datetime.fromtimestamp(began, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ"))
    threading.Thread(target=watch, args=(cluster, began, samples), daemon=True).start()
    spans = [("control", options.warm - 10, options.warm)]
    print("second 0 is", datetime.fromtimestamp(began, timezone.utc).isoformat(), flush=True)
    probes = Probes(cluster, began)
    for name, start, end, over in options.rounds:
        sleep_until(start)
        with FAULTS[name](cluster):
            sleep_until(end)
        spans += [(name, start, end), ("after it", end, over)]
    load.wait()
    with next(options.work.glob("histories/*/series.csv")).open() as series:
        rows = [{column: float(value or 0) for column, value in row.items()} for row in csv.DictReader(series)]
    for span in spans:
        describe(*span, rows, samples, probes)
    if options.nginx:
        print("nginx answered", dict(Counter((options.work / "answers.log").read_text().splitlines())))


def main():
    options = parse_options()
    if "link" in options.faults and "OWN_NETWORK" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"OWN_NETWORK": "1"})
    options.work.mkdir(parents=True)
    cluster = Cluster(options, options.work)
    try:
        if "link" in options.faults:
            cluster.lay_link()
        cluster.up()
        play(options, cluster)
        if not options.no_verify:
            code = cluster.tool("verify", cluster.url(0)).wait()
            print("verify", "failed" if code else "passed")
            sys.exit(code)
    finally:
        cluster.down()


if __name__ == "__main__":
    main()
