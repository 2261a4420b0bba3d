"""The rig of disks-and-clocks, from the checkout of $LARKSPUR."""
import os, sys
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(os.environ["LARKSPUR"])), "experiments", "finds", "disks-and-clocks"))
from base import *


def option(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


class Crowd:
    """Shoppers who each try a new key once, again and again. `tries` has (sent, answered, status, body)."""

    def __init__(self, c, threads=16, nodes=(0,), pause=0.01):
        self.tries, self.going = [], True
        def shop(number):
            while self.going:
                sent = time.time()
                status, body = c.place("s" + secrets.token_hex(6), "k", node=nodes[number % len(nodes)], seconds=0)
                self.tries.append((sent, time.time(), status, body))
                time.sleep(pause)
        self.threads = [threading.Thread(target=shop, args=(n,), daemon=True) for n in range(threads)]
        for thread in self.threads: thread.start()

    def since(self, moment):
        return dict(collections.Counter(body.get("code", status) for sent, _, status, body in list(self.tries) if sent >= moment))

    def stop(self):
        self.going = False
        for thread in self.threads: thread.join()
