#!/usr/bin/env python3
"""Customers claim one of two units before the time of a restore, and the other after it. Storefronts ask for more throughout the recovery, and must get none.
Customers with a unit left must get it. --early adds --open-early. --forget lets the adapters delete their calls. --erase erases the customers first.
--control leaves the restore out."""
from rig import *

CLAIM = [{"name": "sale", "quantity": 1, "limit": 2, "until": "2028-01-01T00:00:00Z"}]
EARLY, FORGET, ERASE = ("--" + name in sys.argv for name in ("early", "forget", "erase"))


def story(c):
    if not EARLY:
        c.options.update({"archive": c.archive, "archive-after": "3s"})
    c.begin()
    c.backed_up()
    full, half, lost = (["%s%d" % (name, number) for number in range(10)] for name in ("full", "half", "lost"))

    def sell(customers):
        orders = [c.accepted(name, claims=CLAIM) for name in customers]
        for order in orders:
            c.watch(order, lambda view: view["charge"] == "charged" and not view.get("awaits_dispatch"))
        return orders

    sell(full + half)
    if EARLY:
        parallel(lambda number: c.accepted("customer-%d" % number), range(400))
        find = lambda folder, name: {where + each for where, _, files in os.walk(folder) for each in files if each.startswith(name)}
        until(lambda: find(c.data(0), "sealed-"), 200, "sealed files")
        time.sleep(3)
        bases = find(c.backup, "manifest")
        until(lambda: find(c.backup, "manifest") - bases, 100, "a base that has them")
    time.sleep(4)
    moment = now()
    time.sleep(2)
    later = sell(full + lost + lost)
    time.sleep(0 if EARLY else 15)
    if ERASE:
        for name in full + lost:
            c.insist("POST", "/v1/customers/%s/erase" % name)
        time.sleep(3)
    c.stop()
    if FORGET:
        for port in (18, 19):
            call(PORT + port, "DELETE", "/sim/positions")
    if not CONTROL:
        c.restore("--before", moment, *["--open-early"] * EARLY)
    if EARLY:
        os.rename(c.backup, c.backup + "-away")
    passed, answers, going = set(), {}, [True]

    def press(names):
        while going:
            for name in names:
                status, body = c.place(name, uuid7(), seconds=0, claims=CLAIM)
                answers[status] = answers.get(status, 0) + 1
                if status == 202:
                    passed.add(name)
            time.sleep(0.01)

    for names in (full, lost):
        threading.Thread(target=press, args=[names], daemon=True).start()
    say(c.recover("--replay", *["--forget-lost-orders"] * FORGET, check=False)[1])
    time.sleep(6)
    say("with a unit left:", [c.place(name, uuid7(), claims=CLAIM, seconds=1)[0] for name in half[:5]], answers)
    if EARLY:
        os.rename(c.backup + "-away", c.backup)
    time.sleep(15)
    going.clear()
    left = [c.place(name, uuid7(), claims=CLAIM, seconds=5)[0] for name in half[5:]]
    views = [c.read(order, seconds=1)[1] for order in later]
    say(left, answers, {brief(view) for view in views})
    return "; ".join(["%s passed the limit" % sorted(passed)] * bool(passed) + ["a unit that was left is refused"] * (set(left) != {202}))


main(story, founders=1, shards=1, **(dict(backup_keep="60s", java="-Dlarkspur.cutBytes=32768") if EARLY else {}))
