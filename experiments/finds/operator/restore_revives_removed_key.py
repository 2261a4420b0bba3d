#!/usr/bin/env python3
"""U5, X2: `restore --before` brings back keys that were removed, though no founder's file has them.

A second operator key is added and removed again. The token key is cleared with `settings token-key=`, and its line is deleted from the founders' files, as docs/deploy.md says.
With --control the restore is to the latest time.
"""
import base64, hashlib, hmac
from rig import *

KEY, GUEST = secrets.token_hex(24), secrets.token_hex(24)


def token(customer):
    text = lambda raw: base64.urlsafe_b64encode(raw).decode().rstrip("=")
    signed = ".".join(text(json.dumps(part).encode()) for part in (
        {"alg": "HS256", "typ": "JWT"}, {"sub": customer, "aud": "larkspur", "exp": int(time.time()) + 600}))
    return signed + "." + text(hmac.digest(KEY.encode(), signed.encode(), hashlib.sha256))


def story(c):
    c.options.update({"backup": c.backup, "token-key": KEY})
    c.begin()
    read = lambda: (c.insist("GET", c.path("ada"), bearer=token("ada"))[0], c.insist("GET", "/v1/settings", bearer=GUEST)[0])
    c.operate("settings", "operator-key=%s,%s" % (c.operator, GUEST))
    c.charged([c.accepted("ada", "k")])
    c.backed_up()
    moment = now()
    until(lambda: read() == (200, 200), 5, "the keys to work")
    time.sleep(1)
    c.operate("settings", "token-key=", "operator-key=" + c.operator)
    del c.options["token-key"]
    until(lambda: read() == (401, 401), 10, "the keys to be refused")
    time.sleep(3)
    c.stop()
    c.restore(*(() if CONTROL else ("--before", moment)))
    c.recover()
    if read() != (401, 401):
        return "a new token that is signed with the removed key gets %d, and the removed operator key %d" % read()


main(story)
