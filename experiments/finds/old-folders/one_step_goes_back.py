#!/usr/bin/env python3
"""K118: orders are accepted while payment's nodes are down, and those then start on old folders. `recover` must keep every order."""
from folders import *


def story(c):
    c.begin()
    time.sleep(10)
    stop_and_copy(c, ".old", 3, 4, 5)
    orders = c.charged([c.accepted("before%d" % number, "k") for number in range(12)])
    c.kill(3, 4, 5)
    orders += [c.accepted("meanwhile%d" % number, "k") for number in range(12)]
    if not CONTROL:
        put_back(c, ".old", 3, 4, 5)
    up(c, 3, 4, 5)
    code, text = c.operate("recover", check=False)
    say(text)
    if code:
        return "recover refuses"
    c.charged(orders + [c.accepted("after%d" % number, "k") for number in range(12)])
    for result in ("authorized", "captured"):
        if sorted(c.effects(result).values()) != [1] * 36:
            return "not every order was %s once" % result


main(story, founders=6, service_nodes="intake=0+1+2,stock=0+1+2,shipping=0+1+2,payment=3+4+5")
