"""An export by `changed_from` gives the archive's outdated copy of an order whose refund the bank has sent back. It takes 80 s.

The simulator sends no refund back, so a proxy before it serves the adapter's list, as docs/providers.md describes it. --control archives nothing.
"""
import http.server
from rig import *

RETURNED = []


class Adapter(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def answer(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path.startswith("/v1/returned-refunds"):
            status, headers = 200, [("Content-Type", "application/json")]
            text = json.dumps({"refunds": RETURNED[int(self.path.split("cursor=")[1] or 0):], "cursor": str(len(RETURNED))}).encode()
        else:
            link = http.client.HTTPConnection("127.0.0.1", PORT + 198, timeout=20)
            link.request(self.command, self.path, body or None, dict(self.headers))
            reply = link.getresponse()
            status, headers, text = reply.status, reply.getheaders(), reply.read()
            link.close()
        self.send_response_only(status)
        for name, value in [each for each in headers if each[0].lower() != "content-length"] + [("Content-Length", len(text))]:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(text)

    do_GET = do_POST = do_PUT = do_DELETE = do_OPTIONS = answer
    log_message = lambda *_: None


def summary(view):
    return "version %d, refund %s, amount_refunded %d, address %s" % (view["version"], view["refunds"][0]["status"], view["amount_refunded"], (view["ship_to"] or {}).get("line1"))


def story(c):
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 197), Adapter)
    proxy.handle_error = lambda *_: None
    background(proxy.serve_forever)
    c.options.update({"payment-url": c.url(197), "archive": c.folder("archive"), "backup": c.folder("backup")})
    c.begin()
    order = c.reach(c.place(), lambda view: view["charge"] == "charged" and not view.get("awaits_dispatch"))
    # The refund is asked for on one day, and paid on the next. Here midnight is a moment between the two.
    c.faults("payment", {"fault": "slow", "operation": "refund"})
    c.insist("POST", c.path(order, "/refunds"), {}, uuid7())
    refund = c.reach(order, lambda view: view["amount_refunded"])["refunds"][0]
    c.faults("payment")
    day = "/v1/orders?changed_from=%s&changed_before=%s" % (rfc3339(seconds(refund["settled_at"]) - 1), rfc3339(seconds(refund["settled_at"]) + 1))
    if not CONTROL:
        # This stands for the week that passes. The default then holds again, with its one sweep a day.
        c.operate("settings", "archive-after=3s")
        until(lambda: sum(len(names) for _, _, names in os.walk(c.options["archive"])) > 2, 60, "the archive to get the order")
        time.sleep(8)
        c.operate("settings", "archive-after=168h")
    RETURNED.append({"order": order["id"], "customer": order["customer"], "refund": refund["id"]})
    c.reach(order, lambda view: view["refunds"][0]["status"] == "failed", 150, "the refund to read failed")

    def outdated():
        now, cursor, found = c.read(order), "", []
        while cursor is not None:
            page = c.insist("GET", day + "&cursor=" + cursor, operator=True)[1]
            found, cursor = found + page["orders"], page["next_cursor"]
        say("read:  ", summary(now))
        say("export:", [summary(view) for view in found])
        return [view for view in found if view != now]

    before = outdated()
    say("the erasure gets", c.insist("POST", "/v1/customers/ada/erase", operator=True)[0])
    after = outdated()
    if before or after:
        return "the export shows a failed refund as paid" + (", and an erased address" if after and after[0]["ship_to"] else "")


main(story, begin=False)
