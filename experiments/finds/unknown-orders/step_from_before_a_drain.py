#!/usr/bin/env python3
"""Payment's nodes start on marked copies from before one of them was drained. No order may be lost or charged twice."""
from base import *


def story(c):
    def place(name):
        return [c.accepted("%s%d" % (name, number), "k") for number in range(12)]

    c.begin()
    stop_and_copy(c, ".old", 4, 5, 6)
    orders = c.charged(place("before"))
    say(c.operate("nodes", "drain", "3")[1])
    orders += c.charged(place("drained"))
    c.kill(3, 4, 5, 6)
    orders += place("meanwhile")
    put_back(c, ".old", 4, 5, 6)
    for node in (4, 5, 6):
        c.run("restore", "--data-dir", c.data(node))
    up(c, 4, 5, 6)
    code, text = c.operate("recover", check=False)
    say(text)
    if code:
        return "recover refuses"
    c.charged(orders + place("after"))
    for result in ("authorized", "captured"):
        if list(c.effects(result).values()) != [1] * 48:
            return "not every order was %s once" % result


main(story, founders=7, service_nodes="intake=0+1+2,stock=0+1+2,shipping=0+1+2,payment=3+4+5+6")
