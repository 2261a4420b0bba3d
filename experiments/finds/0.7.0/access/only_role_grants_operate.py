"""An identity provider writes a claim with one value as a text, and one with more as a list. A person's only role is "May operate forklifts".

In the control the person has a second role.
"""
from rig import *


def story(c):
    c.begin()
    issuer = Issuer(c.dir)
    c.operate(*issuer.settings())
    order = c.charged([c.accepted("ada", "key")])[0]
    token = issuer.token("fred", roles=["May operate forklifts", "Night shift"] if CONTROL else "May operate forklifts")
    say(c.ask("GET", "/v1/me", bearer=token), c.insist("POST", "/v1/customers/ada/erase", bearer=token)[0])
    return c.read(order)[1]["ship_to"] is None and "the forklift driver erased a customer"


main(story, founders=1, shards=1)
