"""The rig of ../members, and a shopper who keeps every order that was accepted."""
import random, sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "members"))
from members import *


class Shoppers:
    def __init__(self, rig, count=3):
        self.rig, self.orders, self.over = rig, [], threading.Event()
        for _ in range(count):
            threading.Thread(target=self.buy, daemon=True).start()

    def buy(self):
        while not self.over.wait(0.1):
            status, view, _ = self.rig.post(f"c{random.randrange(500)}", uuid.uuid4().hex, patience=0)
            if status == 202:
                self.orders.append(view)

    def lost(self):
        """Stops buying, and counts the accepted orders that are not confirmed within a minute."""
        self.over.set()
        left = list(self.orders)

        def confirmed():
            left[:] = [order for order in left if self.rig.ask("GET", path_of(order), patience=0)[1].get("status") != "confirmed"]
            return not left
        until(confirmed, 60)
        say(len(self.orders), "orders,", len(left), "not confirmed")
        return len(left)


def asks(node):
    return (node.dir / "one-peer/mark").exists()
