"""Adds up a fleet's seconds by mode: modes.py FOLDER SERIES START FIRST UNTIL MODES"""
import csv, glob, sys
from collections import defaultdict
from statistics import mean, median

folder, series = sys.argv[1:3]
start, first, until, modes = map(int, sys.argv[3:])


def by_mode(files, shift):
    found = defaultdict(list)
    for file in files:
        for row in csv.DictReader(open(file)):
            second = int(row["second"]) - shift
            if first <= second < until and (start + second) % 8 >= 2:
                found[(start + second) // 8 % modes].append({k: float(v or 0) for k, v in row.items()})
    return found


machines, load = by_mode(glob.glob(folder + "/node-*/machine.csv"), 0), by_mode([series], 1)
print("mode  loop  kernel steal  idle packets flushes  p50  median-p99 settle-p99 seconds>50")
for mode in sorted(machines):
    m = lambda f: mean(f(r) for r in machines[mode])
    l = lambda name: median(r[name] for r in load[mode])
    outside = m(lambda r: r["user"] + r["nice"] + r["system"] + r["softirq"] - r["process"])
    print(f"{mode:4} {100 * m(lambda r: r['loop']):5.1f} {100 * outside:6.1f} {100 * m(lambda r: r['steal']):5.1f} {100 * m(lambda r: r['idle'] + r['iowait']):5.1f}"
          f" {m(lambda r: r['packets']):7.0f} {m(lambda r: r['flushes']):7.0f} {l('accept_p50_ms'):5.1f} {l('accept_p99_ms'):10.1f} {l('settle_overhead_p99_ms'):10.1f}"
          f" {sum(r['accept_p99_ms'] > 50 for r in load[mode]):5}/{len(load[mode])}")
