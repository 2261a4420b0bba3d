#!/usr/bin/env python3
"""All clocks are right. Nodes and adapters are paused, killed and restarted, and `restore --before` is then tried for times throughout.
None may be refused while both providers were up. --control leaves the faults out."""
from rig import *


def story(c):
    c.begin()
    c.backed_up()
    times, going = [], [True]

    def load():
        number = 0
        while going:
            number += 1
            c.place("c%d" % number, uuid7(), node=number % 3, seconds=0)
            time.sleep(0.05)

    def during(name, seconds):
        for _ in range(seconds // 2):
            times.append((name, now()))
            time.sleep(2)

    def pause(seconds, *names):
        for name in names:
            c.processes[name].send_signal(signal.SIGSTOP)
        during("%s paused" % (names,), seconds)
        for name in names:
            c.processes[name].send_signal(signal.SIGCONT)
        during("after the pause of %s" % (names,), 4)

    during("idle", 4)
    for _ in range(3):
        threading.Thread(target=load, daemon=True).start()
    if not CONTROL:
        pause(6, 0)
        pause(6, 0, 1, 2)
        pause(6, "payment")
        pause(6, "payment", "warehouse", 1)
        for node in range(3):
            c.kill(node)
            c.start(node)
            during("restart of %d" % node, 6)
        c.ready()
        c.kill()
        c.start()
        during("cold start", 14)
    going.clear()
    during("idle", 4)
    c.stop()

    def attempt(each):
        folder = c.dir + "/try-" + each[1]
        code, text = c.run("restore", "--from", c.backup, "--config", config, "--data-dir", folder, "--before", each[1], check=False)
        shutil.rmtree(folder, ignore_errors=True)
        if code:
            say(*each, text)
        return code

    config = c.config(0)
    refused = sum(map(bool, parallel(attempt, times, 3)))
    say(len(times), "times tried")
    return refused and "%d times were refused" % refused


main(story, shards=3)
