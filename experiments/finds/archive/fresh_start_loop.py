#!/usr/bin/env python3
"""Founds clusters of three nodes for SECONDS_OF_STARTS, and pauses each node at random as it starts, as a busy machine would.

Each cluster must then be ready within 30 s, and take an order. --control: no pauses.
"""
import random
from rig import *


def stutter(process, seconds):
    end, longest = time.time() + seconds, random.choice([0.05, 0.3, 1, 4])
    while time.time() < end and not CONTROL:
        time.sleep(random.uniform(0, random.choice([0.05, 0.3, 1])))
        process.send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(0, random.choice([0.02, longest])))
        process.send_signal(signal.SIGCONT)


def ready(c, *nodes):
    threads = [threading.Thread(target=stutter, args=(c.processes[node], random.uniform(2, 12))) for node in nodes]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    Cluster.ready(c, *nodes, seconds=30)


starts = 0
while time.time() - BEGAN < int(os.environ.get("SECONDS_OF_STARTS", 110)):
    c = Cluster(shards=random.choice([1, 2, 10]))
    try:
        c.options["archive"] = c.archive
        c.ready = lambda *nodes: ready(c, *nodes)
        c.begin()
        c.accepted("a", "k", seconds=10)
        starts += 1
    except SetupFailed as error:
        for node in range(3):
            say(node, c.processes[node].poll(), call(PORT + node, "GET", "/readyz", timeout=1), c.log(node)[-5000:])
        print("BUG: after %d good starts: %s" % (starts, error))
        sys.exit(1)
    finally:
        c.close()
print("OK: %d starts" % starts)
