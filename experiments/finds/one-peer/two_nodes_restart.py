#!/usr/bin/env python3
"""Two nodes are stopped, killed and split under load, and no disk is lost. Neither may ask for a word.
With OLD_LARKSPUR they begin on that release, and are upgraded first.
"""
from base import *


def script(folder):
    rig = Rig(folder, nodes=2, launcher=os.environ.get("OLD_LARKSPUR")).up()
    shoppers, dice = Shoppers(rig), random.Random(int(os.environ.get("SEED", 1)))

    def comes_back(what):
        began = time.monotonic()
        for node in rig.nodes:
            node.running() or node.start()
        ready = until(lambda: all(node.ready() for node in rig.nodes), 90)
        say(what, f"{time.monotonic() - began:.1f} s", "" if ready else [call(node.port, "GET", "/readyz")[:2] for node in rig.nodes])
        return ready and not any(map(asks, rig.nodes))

    for node in rig.nodes:
        time.sleep(2)
        node.stop()
        node.launcher = os.environ["LARKSPUR"]
        if not comes_back("rolling restart"):
            return True
    say(command(rig, "settings", "cluster-version=5")[:80])
    for turn in range(int(os.environ.get("TURNS", 10))):
        time.sleep(dice.uniform(0, 2))
        rig.ask("POST", "/v1/shards/split", {"to": 5 + 2 * turn})
        time.sleep(dice.uniform(0, 1.5))
        for node in dice.sample(rig.nodes, dice.choice([1, 1, 2])):
            node.kill()
        if not comes_back("kill in a split"):
            return True
    return shoppers.lost()


run(script)
