"""Large orders for the rig of ../archive: a load, its record, and checks of reads and exports against that record."""
import base64, itertools, os, random, sys

os.environ["FIRST_PORT"] = os.environ.get("PORT") or os.environ.get("FIRST_PORT", "18000")
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "archive"))
from rig import *


def basket(customer, key, kilobytes):
    """The same for the same key, and hardly compressible."""
    values = kilobytes * 2
    text = base64.b64encode(random.Random(key).randbytes(375 * values)).decode()
    lines = [{"sku": "SKU-%d" % first, "quantity": 1, "unit_price": 100,
              "metadata": {"m%02d" % (n - first): text[500 * n:500 * n + 500] for n in range(first, min(values, first + 50))}}
             for first in range(0, max(1, values), 50)]
    return {"lines": lines, "currency": "USD", "payment_token": "tok_123", "ship_to": dict(ADDRESS, line1="STREET-%s-END" % customer)}


def use_default_jvms(c):
    def spawn(name, *words):
        with open(os.path.join(c.dir, "%s.log" % name), "a") as log:
            c.processes[name] = subprocess.Popen([LARKSPUR, *words], stdout=log, stderr=log, stdin=subprocess.DEVNULL, env=c.env)

    del c.env["LARKSPUR_JAVA_OPTS"]
    c.spawn = spawn


class Shop:
    def __init__(self, c):
        self.c, self.orders, self.numbers, self.erased = c, {}, itertools.count(), set()
        self.answers, self.slowest, self.round = collections.Counter(), 0, 0

    def buy(self, customer, kilobytes):
        key, began = "key-%d" % next(self.numbers), time.time()
        body = basket(customer, key, kilobytes)
        while True:
            status, order = self.c.ask("POST", self.c.path(customer), body, key, random.choice(self.c.running() or [0]), self.c.storefront)
            self.answers[status if status == 202 else (status, order["code"][:24])] += 1
            if status == 202:
                self.orders[order["id"]] = customer, key, kilobytes, time.time()
                self.slowest = max(self.slowest, time.time() - began)
                return order
            time.sleep(0.2)

    def load(self, rate, sizes, count=10 ** 9, threads=8, customers=2000, prefix="c"):
        """Runs until `count` orders are placed, or until `halt`. Returns its threads."""
        turns, mine = itertools.count(), self.round

        def work():
            while self.round == mine and next(turns) < count:
                due = time.time() + threads / rate
                self.buy("%s%d" % (prefix, random.randrange(customers)), random.choice(sizes))
                time.sleep(max(0, due - time.time()))

        workers = [threading.Thread(target=work, daemon=True) for _ in range(threads)]
        for worker in workers:
            worker.start()
        return workers

    def fill(self, *words, **rest):
        for worker in self.load(*words, **rest):
            worker.join()

    def halt(self):
        self.round += 1

    def news(self):
        text = "%d orders, slowest %.1f s, %s" % (len(self.orders), self.slowest, dict(self.answers))
        self.answers, self.slowest = collections.Counter(), 0
        return text

    def judge(self, order):
        customer, key, kilobytes, _ = self.orders[order["id"]]
        shown = [line.get("metadata") or {} for line in order["lines"] or []]
        if customer in self.erased:
            return "NOT ERASED" if any(shown) or "STREET" in str(order.get("ship_to")) else "erased"
        whole = shown == [line["metadata"] for line in basket(customer, key, kilobytes)["lines"]]
        return order["status"] + ("" if whole else " WRONG BASKET" if shown else " without basket")

    def export(self, node=0):
        wanted, seen, tally, began = set(self.orders), set(), collections.Counter(), time.time()
        command = subprocess.Popen(["timeout", "500", LARKSPUR, "export", "--url", self.c.url(node), "--operator-key", self.c.operator],
                                   stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=self.c.env, bufsize=1 << 20)
        for order in map(json.loads, command.stdout):
            tally["TWICE" if order["id"] in seen else self.judge(order) if order["id"] in self.orders else "unknown"] += 1
            seen.add(order["id"])
        self.missing = wanted - seen
        return dict(tally, missing=len(self.missing), exit=command.wait(), seconds=round(time.time() - began), said=command.stderr.read().decode()[-600:])
