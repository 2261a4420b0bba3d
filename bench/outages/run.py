#!/usr/bin/env python3
"""Plays a workload on a fresh cluster, prints the figures of each phase, verifies, and deletes the data.

    bench/outages/run.py OUT WORKLOAD RATE DURATION [options of `larkspur up`]

A phase lasts while the simulators' faults stay the same. OUT keeps samples.jsonl, a line a second. Linux only.
"""
import csv
import itertools
import json
import os
import shutil
import statistics
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import settling

LARKSPUR = os.environ.get("LARKSPUR", str(Path(__file__).resolve().parents[2] / "larkspur"))
UNSERVED = ("refused", "hung", "throttled", "collapsed")


def get(url, key=""):
    with urllib.request.urlopen(urllib.request.Request(url, headers={"Authorization": "Bearer " + key})) as answer:
        return json.load(answer)


def usage(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return {
        "cpu_s": (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK"),
        "rss_gib": int(fields[23]) * os.sysconf("SC_PAGE_SIZE") / 2**30,
    }


def sample(cluster):
    faults = {name: get(cluster[name + "_url"] + "/sim/faults") for name in ("payment", "warehouse")}
    return {
        "at": time.time(),
        "faults": " ".join(f"{name}:{rule['fault']}:{rule.get('match') or 'all'}" for name in faults for rule in faults[name]),
        "payment": get(cluster["payment_url"] + "/sim/stats"),
        "nodes": [usage(node["pid"]) for node in cluster["nodes"]],
        "backlog": get(cluster["nodes"][0]["url"] + "/v1/cluster", cluster["operator_key"])["backlog"],
    }


def watch(load, cluster, series, log):
    """Samples while the load runs. Each sample gets the load's latest second, or None once the offer is over."""
    samples = []
    while load.poll() is None:
        time.sleep(1 - time.time() % 1)
        seconds = [row for file in series() for row in csv.DictReader(file.read_text().splitlines())]
        now = sample(cluster)
        if seconds and not now["backlog"]["unanswered_shards"]:
            samples.append(now | {"load": seconds[-1] if seconds[-1]["accept_p99_ms"] else None})
            print(json.dumps(samples[-1]), file=log, flush=True)
    return samples


def phase_of(sample, rate):
    # A healthy sale has under a second of orders on their way.
    state = sample["faults"] or ("draining" if sample["backlog"]["moving"] > 2 * rate else "healthy")
    return state if sample["load"] else state + ", sale over"


def rise(samples, count):
    return (count(samples[-1]) - count(samples[0])) / (samples[-1]["at"] - samples[0]["at"])


def unserved(sample, results=UNSERVED):
    return sum(sample["payment"]["results"].get(result, 0) for result in results)


def offered(sample):
    return sum(sample["payment"]["operations"].values())


def served(sample):
    return offered(sample) - unserved(sample)


def report(samples, rate):
    print("seconds  accepted/s  settled/s  served/s  backlog  accept p99 ms (median, worst second)  phase")
    for name, group in itertools.groupby(samples, lambda sample: phase_of(sample, rate)):
        phase = list(group)
        if len(phase) < 3:
            continue
        p99s = [float(sample["load"]["accept_p99_ms"]) for sample in phase if sample["load"]] or [0]
        print(f"{phase[-1]['at'] - phase[0]['at']:7.0f} {rise(phase, lambda s: s['backlog']['accepted']):11.0f}",
              f"{rise(phase, lambda s: s['backlog']['settled']):10.0f} {rise(phase, served):9.0f}",
              f"{max(s['backlog']['moving'] for s in phase):8} {statistics.median(p99s):8.1f} {max(p99s):8.1f}  {name}")
        nodes = range(len(phase[0]["nodes"]))
        print("         cores", *(f"{rise(phase, lambda s: s['nodes'][n]['cpu_s']):.2f}" for n in nodes),
              "  GiB", *(f"{max(s['nodes'][n]['rss_gib'] for s in phase):.2f}" for n in nodes))

    last = samples[-1]
    pings = last["payment"]["calls"] - offered(last)
    print("payment: refused or hung", unserved(last, ("refused", "hung")), " health requests", pings,
          " throttled", unserved(last, ("throttled",)), " collapses", last["payment"]["collapses"])
    back = next((after for before, after in zip(samples[-2::-1], samples[::-1]) if before["faults"]), last)
    drain = [s for s in samples if s["at"] >= back["at"] + 9 and s["backlog"]["moving"] > 2 * rate]
    if len(drain) > 10:
        print(f"from 10 s after the return, for {len(drain)} s: served/s {rise(drain, served):.0f},",
              f"in the worst 10 s {min(rise(drain[i:i + 11], served) for i in range(len(drain) - 10)):.0f};",
              f"offered/s in the busiest 3 s {max(rise(samples[i:i + 4], offered) for i in range(samples.index(back), len(samples) - 3)):.0f}")


def main(out, workload, rate, duration, *up_options):
    out = Path(out)
    where = ["--dir", out / "cluster"]
    out.mkdir(parents=True)
    subprocess.run([LARKSPUR, "up", *where, *up_options], check=True)
    try:
        cluster = json.loads((out / "cluster/cluster.json").read_text())
        load = [LARKSPUR, "load", *where, "--settle-timeout=20m"]
        warm_up = Path(__file__).with_name("warm-up.json")
        subprocess.run([*load, f"--workload={warm_up}", f"--rate={int(rate) // 10}"], check=True, capture_output=True)
        histories = out / "cluster/histories"
        earlier = set(histories.glob("*/progress.csv"))
        with open(out / "samples.jsonl", "w") as log, open(out / "load.log", "w") as progress:
            sale = subprocess.Popen([*load, f"--workload={workload}", f"--rate={rate}", f"--duration={duration}"], stderr=progress)
            samples = watch(sale, cluster, lambda: set(histories.glob("*/progress.csv")) - earlier, log)
        report(samples, int(rate))
        if len({sample["faults"] for sample in samples}) > 2:
            settling.report(cluster, samples)
        return subprocess.run([LARKSPUR, "verify", *where, "--retry-budget=15m"]).returncode or sale.returncode
    finally:
        subprocess.run([LARKSPUR, "down", *where])
        shutil.move(out / "cluster/logs", out)
        shutil.rmtree(out / "cluster")


if __name__ == "__main__":
    sys.stdout.reconfigure(line_buffering=True)
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) > 4 else __doc__)
