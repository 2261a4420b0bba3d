"""Overloads a cluster of the rig of changes-and-keys."""
import os, subprocess

CORES = sorted(os.sched_getaffinity(0))


def pin(c, cores):
    for node in range(3):
        subprocess.run(["taskset", "-apc", ",".join(map(str, cores)), str(c.processes[node].pid)], capture_output=True)


def start_crowd(c, launcher, rate, seconds):
    c.processes["crowd"] = subprocess.Popen(
        [launcher, "load", "--url", c.url(0), "--storefront-key", c.storefront, "--operator-key", c.operator, "--payment-url", c.url(198),
         "--warehouse-url", c.url(199), "--history-dir", c.folder("histories"), "--workload", "flash", "--rate", str(rate),
         "--duration", "%ds" % seconds, "--settle-timeout", "1s"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    return c.processes["crowd"]
