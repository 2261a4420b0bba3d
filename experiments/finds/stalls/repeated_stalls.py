#!/usr/bin/env python3
"""Payment is down while the disks fill three times and nodes restart. No order's version may fall, and one version has one content."""
import os, sys
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "disks-and-clocks"))
from base import *
own_namespaces()


def story(c):
    c.data = lambda n: c.dir + "/disk-%d/data" % n
    for n in range(3): small_disk(c.folder("disk-%d" % n), "400m")
    c.begin()
    c.faults("payment", {"fault": "refuse", "operation": "authorize"})
    orders = parallel(lambda n: c.accepted("c%d" % n, "k"), range(60))
    last, wrong, seen = {}, [], collections.Counter()
    def watch(seconds):
        end = time.time() + seconds
        while time.time() < end:
            for status, body in parallel(lambda order: c.read(order, 0, 0), orders):
                seen[body.get("reason") if status == 200 else status] += 1
                if status != 200: continue
                before, last[body["id"]] = last.get(body["id"], body), body
                if body["version"] <= before["version"] and body != before: wrong.append((before, body))
            time.sleep(.1)
        say(dict(seen), len(wrong), "wrong")
    watch(5)
    for turn in range(3):
        for n in range(3): subprocess.run(["fallocate", "-l", str(shutil.disk_usage(c.data(n)).free - (10 << 20)), c.data(n) + "-filler"], check=True)
        watch(12)
        if turn: c.kill(turn), watch(3)
        for n in range(3): os.remove(c.data(n) + "-filler")
        if turn: c.start(turn)
        watch(8)
    c.faults("payment")
    c.charged(orders)
    watch(1)
    if wrong: return "a version fell or had two contents: %s" % (wrong[0],)


main(story, shards=3)
