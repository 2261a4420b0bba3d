#!/usr/bin/env python3
"""40 orders share a Stripe customer with 5,000 intents, and 20 others have their own. A page takes 0.3 s, and Stripe takes 25 requests a second.
Two adapter processes share the database. With --control that customer has no intents yet."""
from account import *


def story(rig):
    stripe = Stripe()
    rig.postgres()
    rig.adapter(stripe, "one", PORT + 14)
    rig.adapter(stripe, "two", PORT + 15)
    (rig.dir / "haproxy.cfg").write_text(f"listen adapters\n mode http\n timeout client 1m\n timeout server 1m\n timeout connect 5s\n"
                                         f" bind 127.0.0.1:{PORT + 10}\n server one 127.0.0.1:{PORT + 14}\n server two 127.0.0.1:{PORT + 15}\n")
    rig.start("haproxy", shutil.which("haproxy") or "/usr/sbin/haproxy", "-n", 500, "-f", rig.dir / "haproxy.cfg")
    rig.simulator("warehouse")
    rig.cluster(1, shards=1)
    for _ in range(0 if CONTROL else 5000):
        stripe.execute("create", None, {"amount": 1, "payment_method": "pm_1", "customer": "cus_big"})
    passed = []

    def limit(step, intent):
        with stripe.mutex:
            passed[:] = [at for at in passed if at > time.time() - 1]
            return error(429, code="rate_limit") if len(passed) >= 25 else passed.append(time.time())

    stripe.fault, stripe.delay, began = limit, lambda step, intent: 0.3 if step == "list" else 0, time.time()
    big = [rig.place(f"b{n}", basket("cus_big/pm_1")) for n in range(40)]
    others = [rig.place(f"c{n}", basket(f"cus_{n}/pm_1")) for n in range(20)]
    left = uncharged(rig, others, 200)
    first = time.time() - began
    left += uncharged(rig, big, 200)
    twice = sum(len(stripe.holds_of(order)) > 1 for order in big + others)
    return left or twice, (f"the others took {first:.0f} s, and all {time.time() - began:.0f} s. {len(left)} are uncharged, and {twice} were held twice."
                           f" The copy has {rig.sql('SELECT count(*) FROM listed').strip()} rows: {dict(stripe.counts)}")


main(story)
