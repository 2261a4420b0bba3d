"""Orders flow while nodes are killed and paused, shards split, and the receiver fails, hangs, drops links and refuses some orders for a while.

Each accepted order's events must then have been taken whole and in order, and a repeat must equal its first copy. The control has no faults.
"""
import random
from rig import *


def story(c):
    c.begin()
    receiver, wild, orders, taken, dice = Receiver(PORT + 40), [False], [], [], random.Random()

    def status(body):
        events, draw = json.loads(body), dice.random()
        if wild[0] and events:
            if any(each["data"]["customer"].endswith("-77") and (each["ordersequence"] + int(time.time() / 7)) % 3 == 0 for each in events):
                return 422
            if draw < 0.04:
                return dice.choice((500, 503, 429, 408, 413, 413))
            if draw < 0.05:
                raise ConnectionResetError
            if draw < 0.0503:
                time.sleep(33)
                return 500
        taken.extend(events)
        return 200

    receiver.status = status
    c.operate("settings", "feed=" + receiver.url, "feed-secret=" + webhook_secret())
    wild[0], end = not CONTROL, time.time() + 100

    def shop(worker):
        while time.time() < end:
            customer, key = "customer-%d" % dice.randrange(100), secrets.token_hex(8)
            while (answer := c.place(customer, key, node=dice.randrange(3), seconds=0))[0] in (0, 503):
                time.sleep(0.1)
            if answer[0] == 202:
                orders.append(answer[1]["id"])
            time.sleep(0.05)

    shoppers = [threading.Thread(target=shop, args=(n,), daemon=True) for n in range(6)]
    [each.start() for each in shoppers]
    count = 2
    while time.time() < end and not CONTROL:
        time.sleep(5)
        count += 1
        say("split", c.operate("shards", "split", "--to", str(count), check=False, timeout=20)[1][-90:])
        node = dice.randrange(3)
        if count % 3:
            c.kill(node)
            time.sleep(3)
            c.start(node)
            c.ready(node)
        else:
            c.processes[node].send_signal(signal.SIGSTOP)
            time.sleep(5)
            c.processes[node].send_signal(signal.SIGCONT)
    [each.join() for each in shoppers]
    wild[0] = False
    unfinished = lambda: set(orders) - {each["subject"] for each in taken if "captured" in each["type"]}
    until(lambda: not unfinished(), 80)
    if not until(lambda: not any(each["kind"].startswith("feed") for each in c.alarms()), 45):
        return "the feed's alarm stays: %s" % c.alarms()
    first, last, flaws = {}, {}, []
    for each in list(taken):
        name = each["subject"], each["ordersequence"]
        if name not in first:
            if name[1] != last.get(name[0], 0) + 1:
                flaws.append(("out of order", name))
            last[name[0]] = name[1]
        if first.setdefault(name, each) != each:
            flaws.append(("differs", name))
    say(len(orders), "orders,", len(taken), "events,", len(first), "distinct,", c.insist("GET", "/v1/shards")[1].get("count"), "shards; threads and descriptors",
        [[len(os.listdir("/proc/%d/%s" % (c.processes[n].pid, what))) for what in ("task", "fd")] for n in range(3)])
    return (flaws or unfinished()) and "%d flaws %s, %d unfinished orders" % (len(flaws), flaws[:5], len(unfinished()))


main(story)
