#!/usr/bin/env python3
"""A storefront has missed a split, and so brings one child's token to another. Its held tries must make no order once they are refused."""
from held import *


def story(c):
    c.begin()
    proxy = Holder(c)
    c.operate("shards", "split", "--to", "4")
    until(lambda: c.ask("GET", "/v1/shards")[1].get("count") == 4, 120, "the splits"); time.sleep(5)
    # A refusal in one child moves that child's token on.
    tokens = {customer: post(c, c.path(customer), "probe", str(2 ** 52)).token for customer in names("c", 60)}
    say("the shards' tokens are", set(tokens.values()))
    first = min((each for each in tokens if tokens[each] != "0"), key=lambda each: int(tokens[each]))
    refunds = c.path(first, c.charged([c.accepted(first, "first")])[0]["id"]) + "/refunds"
    post(c, refunds, "r", body={"amount": 10 ** 6})
    token = "0" if CONTROL else post(c, refunds, "r", body={"amount": 1}).token
    fill(c, "fill", 600)
    tries = {customer: proxy.hold(c.path(customer), "k", token) for customer in tokens}
    refused = [customer for customer in tokens if post(c, c.path(customer), "k", token).outcome == "503 backlog_full"]
    drain(c)
    try_once(c, names("fill2", 100))
    got = proxy.release(tries[customer] for customer in refused)
    say(len(refused), "resends were refused, and their held tries with token", token, "got", got)
    return "202" in got and "a refused request made an order"


main(story, shards=1, backlog_limit=400)
