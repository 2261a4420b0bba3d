#!/usr/bin/env python3
"""A change of settings sends its headers, the operator key is replaced, and then its body arrives. It must change nothing. With --control the headers come late too."""
from common import *


def story(c):
    c.begin()
    old, new, body = c.operator, secrets.token_hex(24), b'{"backlog_limit": 7777777}'
    link = http.client.HTTPConnection("127.0.0.1", PORT, timeout=15)
    link.putrequest("PATCH", "/v1/settings")
    for header in (("Authorization", "Bearer " + old), ("Content-Type", "application/json"), ("Content-Length", len(body))): link.putheader(*header)
    CONTROL or link.endheaders()
    time.sleep(1)
    say("the replacement got", c.insist("PATCH", "/v1/settings", {"operator_key": new})[0])
    c.operator = new
    time.sleep(2)
    CONTROL and link.endheaders()
    link.send(body)
    say("the old key's change got", link.getresponse().status)
    return c.ask("GET", "/v1/settings")[1]["backlog_limit"] == 7777777 and "a replaced key changed a setting"


main(story, founders=1, shards=1)
