#!/usr/bin/env python3
"""A relay turns the first answer to each command's POST into a 502. The command must give the shard's own answer."""
from common import *


def story(c):
    _, warehouse = proxies(c)
    c.begin()
    paid, answers = c.bought("ada")[0], []
    warehouse.rule = lambda operation, body: 400 if operation in ("book", "release") and "reason" not in body else None
    stuck = c.accepted("bob", "k")

    class Relay(Bucket):
        def serve(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            link = http.client.HTTPConnection("127.0.0.1", PORT)
            link.request(self.command, self.path, body, {name: value for name, value in self.headers.items() if name.lower() not in ("connection", "upgrade", "http2-settings")})
            reply = link.getresponse()
            answers.extend([reply.status] * (self.command == "POST"))
            if self.command == "POST" and len(answers) == 1:
                if verb == "dismiss":
                    # The order gets a letter that can be dismissed.
                    act(c, stuck, "cancel"), time.sleep(3)
                return self.send(502)
            self.send(reply.status, reply.read(), **{name: value for name, value in reply.getheaders() if name.lower() != "content-length"})
        do_GET = do_POST = serve
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 50), Relay).serve_forever, daemon=True).start()
    for verb, order in (("cancel", paid), ("replay", stuck), ("dismiss", stuck)):
        reach(c, stuck, "stuck"), answers.clear()
        code, text = c.operate("dead-letters", verb, "--customer", order["customer"], "--order", order["id"], node=50, check=False)
        say(verb, answers, text[:300])
        expect("It fails, and speaks of a token", (code != 0, "stale_token" in text), (order is paid, False))
    expect("Replays", c.read(stuck)[1]["replays"], 1)
    return verdict()


main(story, founders=1, shards=1)
