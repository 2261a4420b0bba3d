"""What the scripts about refunds share: one node with a backup, and a bank that can send refunds back."""
from rig import *

PRICES, COUNTS = [1000, 5000, 90000], [2, 1, 1]
LINES = [{"sku": sku, "quantity": count, "unit_price": price} for sku, count, price in zip(("MUG", "TEAPOT", "TABLE"), COUNTS, PRICES)]


class Till:
    def __init__(self, c):
        self.c = c
        self.bank = subprocess.Popen([sys.executable, os.path.join(os.path.dirname(__file__), "bank.py"), str(PORT + 197), str(PORT + 198)], stdin=subprocess.PIPE, bufsize=0)
        c.options.update({"payment-url": c.url(197), "backup": c.folder("backup")})
        c.begin()

    def sell(self, *names):
        orders = [self.c.place(name, lines=LINES) for name in names]
        for order in orders:
            self.c.reach(order, lambda view: view["charge"] == "charged")
        return orders

    def refund(self, order, amount, units=None, key=None, **more):
        body = dict(more, amount=amount)
        if units:
            body["lines"] = [{"line": line, "quantity": count} for line, count in units.items()]
        status, answer = self.c.insist("POST", self.c.path(order, "/refunds"), body, key or uuid7())
        self.c.reach(order, lambda view: all(each["status"] != "pending" for each in view.get("refunds", [])))
        return status, answer

    def send_back(self, *pairs):
        for order, refund in pairs:
            self.bank.stdin.write(json.dumps({"order": order["id"], "customer": order["customer"], "refund": refund}).encode() + b"\n")
        for order, refund in pairs:
            self.c.reach(order, lambda view: any(each["id"] == refund and each["status"] == "failed" for each in view["refunds"]), 150)

    def owed(self, order):
        return {each["id"]: each["amount"] for each in self.c.read(order).get("owed_refunds", [])}


def backed_up():
    time.sleep(4)
    moment = rfc3339(time.time())
    time.sleep(3)
    return moment


def restore(c, moment=None, replay="--no-replay"):
    c.kill(0)
    shutil.rmtree(c.data(0))
    c.run("restore", "--from", c.options["backup"], "--config", c.config(0), "--data-dir", c.data(0), *(["--before", moment, "--trust-clocks"] if moment else []))
    c.start(0)
    c.ready(0)
    say(c.operate("recover", replay)[1][-300:])
