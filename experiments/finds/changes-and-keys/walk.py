#!/usr/bin/env python3
"""A cluster of 0.4.0 (OLD_LARKSPUR) with a joined node is upgraded. Then the manual's steps for each key and the secret, with restarts between, and restores."""
from rig import *
import base64, hmac

def story(c):
    new = lambda: secrets.token_hex(24)
    c.options.update({"backup": c.backup, "token-key": new(), "archive": c.archive, "archive-after": "10s"})
    c.program = os.environ["OLD_LARKSPUR"]; c.begin(); c.start(3); c.ready(3)
    orders = c.charged([c.accepted("c%d" % i, "k") for i in range(10)])
    names, ALL, bad = ("storefront-key", "operator-key", "token-key"), (0, 1, 2, 3), []
    A = {n: c.options[n] for n in names}; B = {n: new() for n in names}; C = {n: new() for n in names}
    def jwt(key):
        p = lambda d: base64.urlsafe_b64encode(d).rstrip(b"=").decode()
        t = p(b'{"alg":"HS256","typ":"JWT"}') + "." + p(json.dumps({"sub": "x", "aud": "larkspur", "exp": int(time.time()) + 600}).encode())
        return t + "." + p(hmac.digest(key.encode(), t.encode(), "sha256"))
    def check(what, *good):
        wrong = [(label, n, node, s) for label, ks in zip("ABC", (A, B, C)) for n in names for node in ALL
                 if (s := c.insist("GET", c.path("x"), node=node, seconds=3, bearer=jwt(ks[n]) if n == "token-key" else ks[n])[0]) != (200 if ks in good else 401)]
        wrong += [o["id"] for o in orders if c.read(o)[1].get("ship_to") != o["ship_to"] or c.place(o["customer"], "k")[1].get("id") != o["id"]]
        say(what, wrong or "ok", [l for l in c.operate("status", check=False)[1].splitlines() if "another" in l or "ackup" in l]); bad.extend(wrong)
    def roll():
        for n in ALL: c.stop(n); c.start(n); c.ready(n)
    def up(): c.start(0, 1, 2); time.sleep(3); c.start(3); c.ready(0, 1, 2, 3)
    def keys(*sets):
        c.operate("settings", *("%s=%s" % (n, ",".join(s[n] for s in sets)) for n in names))
        c.operator, c.storefront = sets[-1]["operator-key"], sets[-1]["storefront-key"]; time.sleep(1)
    def restore(*more):
        c.kill(); c.empty(3); parallel(lambda n: c.restore(*more, nodes=[n]), range(3)); c.recover(); c.start(3); c.ready(3)
    c.program = LARKSPUR; roll(); c.operate("settings", "cluster-version=5"); check("upgraded", A); moment = now()
    keys(A, B); c.kill(); up(); check("step 2", A, B)
    c.options.update(B); roll(); check("step 3", A, B)
    keys(B); c.kill(); up(); check("step 4", B)
    keys(C); c.stop(); c.options.update({"old-cluster-secret": c.options["cluster-secret"], "cluster-secret": new()}); up(); check("new secret, stale files", C)
    time.sleep(5); restore("--before", moment); check("restored to before all", C)
    time.sleep(5); del c.options["old-cluster-secret"]; roll(); check("old secret deleted", C)
    time.sleep(3); restore(); check("restored without old secret", C)
    return bad and str(bad)

main(story)
