"""Steady shoppers with a record, and its check."""
import random
from concurrent.futures import ThreadPoolExecutor
from rig import *
ALL = "write sync sync_folder name read"


class Shoppers:
    def __init__(self, node, count, lines=0, pause=0.7):
        self.over, self.orders, self.times, self.began = threading.Event(), [], {f"c{n}": [] for n in range(count)}, time.monotonic()

        def shop(customer):
            while not self.over.wait(random.uniform(0.5, 1.5) * pause):
                status, view, _ = try_order(node, customer, large_basket(lines) if lines else None, timeout=4)
                if status == 202:
                    self.orders.append({k: view[k] for k in ("id", "customer")})
                    self.times[customer].append(time.monotonic())
        self.threads = [threading.Thread(target=shop, args=(c,), daemon=True) for c in self.times]
        for thread in self.threads:
            thread.start()

    def stop(self):
        """Returns each customer's longest time without an accepted order."""
        self.over.set()
        end = time.monotonic()
        for thread in self.threads:
            thread.join()
        gaps = sorted(max(b - a for a, b in zip([self.began] + t, t + [end])) for t in self.times.values())
        say(f"{len(self.orders)} accepted; longest gap {gaps[-1]:.1f} s; {sum(g > 12 for g in gaps)} of {len(gaps)} customers shut out over 12 s")
        return gaps

    def unsettled(self, rig):
        left, end = self.orders, time.monotonic() + 40
        while left and time.monotonic() < end:
            with ThreadPoolExecutor(8) as pool:
                left = [o for o, r in zip(left, pool.map(lambda o: rig.ask("GET", path_of(o), patience=0), left))
                        if r[0] != 200 or r[1]["charge"] != "charged" or r[1].get("basket_lost")]
        say(len(left), "of", len(self.orders), "accepted orders are missing or unsettled")
        return left


def tell(rig, *words):
    for node in rig.nodes:
        lines = [l for l in node.log.read_text().splitlines() if any(w in l for w in words)]
        say(node.name, "running" if node.running() else "ENDED", len(lines), *[l[:260] for l in lines[:3]])
