#!/usr/bin/env python3
"""K118: intake's nodes start on old folders, and accept orders while the steps are down. `recover` must keep those, and the ones that intake lost."""
from folders import *


def story(c):
    c.begin()
    time.sleep(10)
    for node in (0, 1, 2):
        c.processes[node].send_signal(signal.SIGSTOP)
    copy(c, ".old", 0, 1, 2)
    for node in (0, 1, 2):
        c.processes[node].send_signal(signal.SIGCONT)
    orders = c.charged([c.accepted("lost%d" % number, "k") for number in range(12)])
    c.kill()
    if not CONTROL:
        put_back(c, ".old", 0, 1, 2)
    c.start(0, 1, 2)
    time.sleep(15)
    orders += [c.accepted("meanwhile%d" % number, "k") for number in range(12)]
    up(c, 3, 4, 5)
    code, text = c.operate("recover", check=False)
    say(text)
    if code:
        return "recover refuses"
    if c.accepted("lost0", "k")["id"] != orders[0]["id"]:
        return "a lost order's key made another"
    c.charged(orders + [c.accepted("after%d" % number, "k") for number in range(12)])
    for result in ("authorized", "captured"):
        if sorted(c.effects(result).values()) != [1] * 36:
            return "not every order was %s once" % result


main(story, founders=6, service_nodes="intake=0+1+2,stock=3+4+5,shipping=3+4+5,payment=3+4+5")
