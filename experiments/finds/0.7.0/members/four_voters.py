"""Faults while a group has four voters. Usage: four_voters.py SEED SECONDS

Three machines run two nodes each. A node is drained or resumed, and as a leader logs four voters, the next fault of the list strikes.
Every accepted order is read back at the end, and no copy may be "rebuilt from its peers".
"""
import random
from rig import *

rng = random.Random(int(sys.argv[1]))
FAULTS = ["machine and resume", "wipe a stayer", "all", "all and wipe", "machine and wipe", "kill a stayer and resume", "pause the stayers"]


def story(c):
    c.begin(6)
    shoppers = Shoppers(c, rate=30, threads=4)
    shoppers.end += 900
    rng.shuffle(FAULTS)
    for fault in FAULTS * 9:
        if time.time() - BEGAN > int(sys.argv[2]):
            break
        node = rng.randrange(6)
        moving = [node, (node + 3) % 6]
        threading.Thread(target=c.ask, args=("POST", "/v1/nodes/%d/drain" % node)).start()
        found = await_log(c, range(6), r"Changing (\S+) to voters \[((\d, ){3}\d)\]", 25)
        if found:
            time.sleep(rng.choice([0, 0.005, 0.02, 0.05]))
            stayers = [int(each) for each in found[2].split(", ") if int(each) not in moving]
            down = moving if "machine" in fault else range(6) if "all" in fault.split() else stayers[:1]
            if "pause" in fault:
                c.send(signal.SIGSTOP, *stayers), time.sleep(6), c.send(signal.SIGCONT, *stayers)
            else:
                c.kill(*down)
                if "wipe" in fault:
                    c.empty(*(moving if "machine" in fault else [rng.choice(stayers) if len(down) > 1 else down[0]]))
                if "resume" in fault:
                    alive = c.running()[0]
                    until(lambda: c.ask("POST", "/v1/nodes/%d/resume" % node, node=alive)[0] == 202, 15)
                    time.sleep(5)
                    if not until(lambda: not closed_shards(c, alive), 40):
                        return "after %s and the loss of %s, shards %s are closed: %s" % (found[0], down, closed_shards(c, alive), c.roll())
                c.start(*down)
        say(fault, "after", found and found[0], len(shoppers.orders), "orders")
        if not until(lambda: all(c.readiness(each)[0] == 200 for each in range(6)) and c.ask("POST", "/v1/nodes/%d/resume" % node)[0] in (200, 202, 409), 75) \
                or not until(lambda: c.settled() and not closed_shards(c, 0), 75):
            os.environ["KEEP_FOLDER"] = "1"
            return "the cluster does not settle: %s %s" % ([c.readiness(each) for each in range(6)], c.roll())
    shoppers.stop()
    missing = [order for order, read in zip(shoppers.orders, parallel(lambda order: until(lambda: c.read(order)[0] == 200, 10), shoppers.orders)) if not read]
    if missing:
        return "%d orders can't be read" % len(missing)
    if any("rebuilt from its peers" in c.log(each) for each in range(6)):
        return "a copy was rebuilt"


main(story, shards=4, repair_after="10s", places=lambda slot: {"machine": "m%d" % (slot % 3)})
