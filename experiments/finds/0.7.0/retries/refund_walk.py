"""A random walk of refunds, failures and retries. Usage: refund_walk.py SEED ORDERS ROUNDS [--named] [--restore]

Each refund that names units asks for their price, and at the end every debt is paid. So no order may be paid more than its named units
are worth, nor less than the most that one request, or those for something else together, have named. With --named every refund has `retry_of`.
"""
import collections, random
from concurrent.futures import ThreadPoolExecutor
from till import *

SEED, ORDERS, ROUNDS = map(int, sys.argv[1:4])
NAMED = "--named" in sys.argv


def story(c):
    till, pool, flags, answers = Till(c), ThreadPoolExecutor(12), collections.defaultdict(list), collections.Counter()
    orders = [order for (order,) in pool.map(till.sell, ["shopper-%d" % number for number in range(ORDERS)])]
    for number, order in enumerate(orders):
        order.update(dice=random.Random(SEED * 100000 + number), log=[], names={}, sent=[], most=[0, 0], least=[0, 0], other=[0, 0])
    moment = backed_up()

    def debts(order):
        return {order["names"][id]: amount for id, amount in till.owed(order).items()}

    def ask(order, amount, units=None, **more):
        key, before = uuid7(), debts(order)
        status, answer = till.refund(order, amount, units, key, **more)
        answers[answer.get("code", status)] += 1
        named = [order["names"][id] for id in more.get("retry_of", [])]
        if status == 202:
            order["names"][answer["id"]] = "R%d" % len(order["names"])
            order["sent"].append((amount, units, key, more, answer["id"]))
            after = debts(order)
            order["log"].append("%s=%d %s of %s owed %s" % (order["names"][answer["id"]], amount, units or "", named if more else "-", after))
            if more and sum(before.values()) - sum(after.values()) != (amount if named else 0):
                flags["the debt fell by another amount"].append(list(order["log"]))
            elif more and any(before.get(name) != after.get(name) for name in {*before, *after} - {*named}):
                flags["a debt that was not named has changed"].append(list(order["log"]))
        elif named and not units:
            flags["a retry of a debt got " + answer["code"]].append(list(order["log"]))
        return status == 202

    def walk(order):
        dice = order["dice"]
        for _ in range(dice.randint(1, 3)):
            owed = till.owed(order)
            if owed and dice.random() < .6:
                ids = dice.sample(list(owed), dice.choice([1, 1, min(2, len(owed))]))
                whole = sum(map(owed.get, ids))
                ask(order, dice.choice([whole, min(whole, 1000), max(500, whole // 1000 * 500)]), retry_of=ids)
            else:
                units = dice.choice([{0: 1}, {0: 1}, {0: 2}, {1: 1}, {0: 1, 1: 1}])
                more = {"retry_of": []} if NAMED or dice.random() < .2 else {}
                if ask(order, sum(PRICES[line] * count for line, count in units.items()), units, **more):
                    for line, count in units.items():
                        order["most"][line] = min(COUNTS[line], order["most"][line] + count)
                        order["other"][line] += count * bool(more)
                        order["least"][line] = max(order["least"][line], count, min(COUNTS[line], order["other"][line]))
        back = [each["id"] for each in c.read(order)["refunds"] if each["status"] == "refunded" and dice.random() < .6]
        order["log"].append("back: %s" % [order["names"][id] for id in back])
        return [(order, id) for id in back]

    def settle(order):
        for amount, units, key, more, id in order["sent"]:
            status, answer = till.refund(order, amount, units, key, **more)
            answers["repeat"] += 1
            if answer.get("id") != id:
                flags["a repeat got %s" % answer.get("code")].append(order["log"] + [order["names"][id]])
        for _ in range(20):
            for id, amount in list(till.owed(order).items())[:1]:
                ask(order, amount, retry_of=[id])
        paid = c.read(order)["amount_refunded"]
        least, most = (sum(count * price for count, price in zip(order[bound], PRICES)) for bound in ("least", "most"))
        if not least <= paid <= most:
            flags["paid too much" if paid > most else "paid too little"].append(order["log"] + ["paid %d, not %d to %d" % (paid, least, most)])

    for number in range(ROUNDS):
        till.send_back(*(pair for pairs in pool.map(walk, orders) for pair in pairs))
        say("round", number, dict(answers))
    if "--restore" in sys.argv:
        before = list(pool.map(debts, orders))
        restore(c, moment)
        until(lambda: list(pool.map(debts, orders)) == before, 80, pause=5)
        for order, was in zip(orders, before):
            if (now := debts(order)) != was:
                flags["a restore has changed the %s" % ("debts" if sum(now.values()) == sum(was.values()) else "sum owed")].append(order["log"] + ["was %s, is %s" % (was, now)])
            order["log"].append("restore")
    list(pool.map(settle, orders))
    say(dict(answers))
    for what, logs in flags.items():
        print("==", what, len(logs))
        for log in sorted(logs, key=len)[:4]:
            print("  " + "\n  ".join(log) + "\n")
    return "; ".join("%s: %d" % (what, len(logs)) for what, logs in flags.items())


main(story, begin=False, nodes=1)
