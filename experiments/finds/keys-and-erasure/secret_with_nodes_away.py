#!/usr/bin/env python3
"""A drained joiner misses a new key and all four steps of a new secret, and then returns. A founder loses its disk, and still has the first key in its file.
--control keeps the secret."""
from stores import *


def story(c):
    c.options["backup"] = c.backup
    c.begin(), c.start(3), c.ready(3)
    order, first = c.bought("ada")[0], c.storefront
    c.operate("nodes", "drain", "3"), c.stop(3)
    c.storefront = secrets.token_hex(24)
    for text in (first + "," + c.storefront, c.storefront):
        assert c.insist("PATCH", "/v1/settings", {"storefront_key": text})[0] == 200
    c.stop()
    c.options.update({"old-cluster-secret": c.options["cluster-secret"], "cluster-secret": c.options["cluster-secret"] if CONTROL else secrets.token_hex(24)})
    c.start(0, 1, 2), c.ready(0, 1, 2), time.sleep(5)
    del c.options["old-cluster-secret"]
    roll(c, 0, 1), c.kill(2), c.empty(2), c.start(2, 3), c.ready(2), time.sleep(5)
    if c.processes[3].poll() == 2:
        say("The joiner exits with 2. Its advice is followed:", c.log(3).splitlines()[-1].replace(c.dir, ""))
        os.remove(c.data(3) + "/cluster"), c.start(3)
    c.operate("nodes", "resume", "3")
    if not until(lambda: call(PORT + 3, "GET", "/readyz")[0] == 200, 60):
        say(c.processes[3].poll(), call(PORT + 3, "GET", "/readyz"), c.log(3)[-1500:], c.operate("status")[1])
        return "the joiner is never ready"
    got = {tuple(c.ask("GET", c.path("ada", order["id"]), node=n, bearer=k)[0] for k in (first, c.storefront)) for n in range(4)}
    say(got)
    return got != {(401, 200)} and str(got)


main(story, shards=6)
