#!/usr/bin/env python3
"""Overloads three nodes on one core, races last tries against other tries of their keys, and sends those again after each fault.

No key may get both `too_busy` and an order. The crowd is the load of OLD_LARKSPUR. With --mixed, the faults are the steps of an upgrade.
"""
import pathlib, random, sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "late-tries"))
from held import *
from crowd import *

OLD, MIXED = os.environ["OLD_LARKSPUR"], "--mixed" in sys.argv


def send(c, customer, token, last=False):
    headers = {"Authorization": "Bearer " + c.storefront, "Idempotency-Key": "k", "Last-Try": "true" if last else None, "Fencing-Token": token}
    return outcome(call(PORT + random.randrange(3), "POST", c.path(customer), BASKET, {name: text for name, text in headers.items() if text})).strip()


def overload(c, step):
    """Returns the refused customers' tokens, and the customers who got a wrong answer."""
    owners = [customer for customer, got in try_once(c, names("owner-" + step, 100)).items() if got == "202 "]
    refused, wrong, seen = {}, [], collections.Counter()
    pin(c, CORES[:1])
    crowd = start_crowd(c, OLD, 5000, 18)

    def shopper(number):
        while crowd.poll() is None:
            customer, owner = "%s-%s" % (step, secrets.token_hex(6)), random.choice(owners)
            # Before cluster version 5, a late try without a token looks like a new one after any refusal.
            token, got = "0" if number % 2 or (MIXED and "--tokenless" not in sys.argv) else None, []
            other = threading.Timer(random.random() / 10, lambda: got.append(send(c, customer, token)))
            other.start()
            last, repeat = send(c, customer, token, True), send(c, owner, token, True)
            other.join()
            seen.update(["last " + last, "other " + got[0], "repeat " + repeat])
            if last == "503 too_busy":
                refused[customer] = token
            if "503 too_busy" in (repeat, got[0]) or (last, got[0]) == ("503 too_busy", "202"):
                wrong.append(customer)

    parallel(shopper, range(60), 60)
    pin(c, CORES)
    say(dict(sorted(seen.items())), "\n  the crowd:", crowd.stdout.read().splitlines()[-1][:700])
    return refused, wrong


def story(c):
    c.options["backup"], c.program = c.backup, OLD if MIXED else LARKSPUR
    c.begin()

    def restart(*nodes, program=LARKSPUR):
        c.program = program
        c.kill(*nodes); c.start(*nodes); c.ready(0, 1, 2)

    def restore():
        drain(c); c.stop(); c.restore(); c.recover()

    if MIXED:
        restart(0); restart(1)
        faults = {"back": lambda: restart(0, program=OLD), "forth": lambda: (restart(0), restart(2)), "raise": lambda: c.operate("settings", "cluster-version=5")}
    else:
        faults = {"restore": restore, "kill": lambda: restart(0), "split": lambda: c.operate("shards", "split", "--to", "6"), "power": lambda: restart(0, 1, 2)}
    for step, fault in faults.items():
        time.sleep(5)
        refused, wrong = overload(c, step)
        fault(); drain(c)
        late = collections.Counter(parallel(lambda each: send(c, *each), refused.items()))
        ordered = sum(parallel(lambda customer: len(c.insist("GET", c.path(customer))[1]["orders"]), refused))
        say("after", step, "late tries got", dict(late), "and refused keys have", ordered, "orders. New keys got", tally(try_once(c, names("new-" + step, 100))))
        if wrong or ordered:
            return "%d wrong answers, and %d orders of refused keys" % (len(wrong), ordered)


main(story, shards=3)
