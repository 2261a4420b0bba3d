#!/usr/bin/env python3
"""A webhook is set after the raise. The cluster is restored to before the raise with this release, and the nodes go back to 0.5.0, and forward again."""
from rig import *
EVENTS = []


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        EVENTS.extend(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(200), self.send_header("Content-Length", "0"), self.end_headers()

    def log_message(self, *words):
        pass


def story(c):
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 150), Receiver).serve_forever, daemon=True).start()
    def types(order):
        return [each["type"] for each in EVENTS if order["id"] in json.dumps(each)]
    def order(name):
        placed = c.accepted(name)
        c.reach(placed, charge="charged"), time.sleep(5)
        say(name, types(placed), "\n", c.operate("status", check=False)[1])
        return placed
    c.begin()
    c.roll(LARKSPUR)
    c.backed_up()
    moment = now()
    time.sleep(2)
    c.operate("settings", "cluster-version=6")
    time.sleep(3)
    c.operate("settings", "feed=" + c.url(150) + "/events", "feed-secret=whsec_" + base64.b64encode(os.urandom(32)).decode())
    orders = [order("raised")]
    c.stop()
    say(c.restore("--before", moment))
    say(c.recover("--all-regions-listed", "--replay"))
    orders.append(order("restored"))
    c.roll(OLD)
    orders.append(order("old"))
    say(c.operate("settings", "backlog-limit=90000", check=False))
    say(c.log(0)[-2500:])
    c.roll(LARKSPUR)
    orders.append(order("again"))
    say(c.operate("settings", "cluster-version=6", check=False))
    time.sleep(5)
    say([types(each) for each in orders])


main(story, program=OLD, shards=1)
