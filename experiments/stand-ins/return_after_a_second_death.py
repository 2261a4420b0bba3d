"""Six nodes in two trios. One node is frozen until it has a stand-in. A second of its trio is killed, and the first thaws.

Their shards must take orders again. The control thaws the first node before it has a stand-in.
"""
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "finds/0.7.0/members"))
from rig import *


def story(c):
    c.begin(6)
    until(lambda: not closed_shards(c, 0), 30, "the shards to open")
    trio = next(shard["nodes"] for shard in c.topology()["shards"] if 3 in shard["nodes"])
    survivor, second = [node for node in trio if node != 3]
    c.send(signal.SIGSTOP, 3)
    if not CONTROL:
        until(lambda: any(group["learners"] for group in c.roll(survivor)["moves"]["groups"]), 30, "a stand-in")
        time.sleep(2)
    c.kill(second)
    time.sleep(0 if CONTROL else 3)
    c.send(signal.SIGCONT, 3)
    thawed = time.time()
    if not until(lambda: not closed_shards(c, survivor), 40):
        return "40 s after node 3 thawed beside node %d, shards %s are closed" % (survivor, closed_shards(c, survivor))
    say("Every shard took an order %.1f s after the thaw" % (time.time() - thawed))
    return None


main(story, shards=6)
