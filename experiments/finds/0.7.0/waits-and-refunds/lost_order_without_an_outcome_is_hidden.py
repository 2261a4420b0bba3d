"""A restore loses an order whose booking has no outcome, since the warehouse's adapter answers 409 about its key. The order and its list get 503."""
import http.server
from rig import *

undecided = [True]


class Adapter(http.server.BaseHTTPRequestHandler):
    """Stands before the warehouse, and closes no booking's key while it is undecided."""
    protocol_version = "HTTP/1.1"
    log_message = lambda *_: None

    def serve(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, headers, text = 409, [], b""
        if not (undecided[0] and self.path.endswith("lookup") and "-book-" in json.loads(body).get("close", "")):
            link = http.client.HTTPConnection("127.0.0.1", PORT + 9, timeout=30)
            try:
                link.request(self.command, self.path, body or None, dict(self.headers))
                answer = link.getresponse()
                status, headers, text = answer.status, answer.getheaders(), answer.read()
            except (OSError, http.client.HTTPException):
                status = 503
            link.close()
        head = "".join("%s: %s\r\n" % pair for pair in headers if pair[0].lower() not in ("content-length", "transfer-encoding", "connection"))
        self.wfile.write(("HTTP/1.1 %d X\r\n%sContent-Length: %d\r\n\r\n" % (status, head, len(text))).encode() + text)

    do_GET = do_POST = do_PUT = serve


def story(c):
    server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 7), Adapter)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    c.options.update({"backup": c.folder("backup"), "warehouse-url": c.url(7)})
    c.begin()
    c.backed_up()
    c.reach(c.place(customer="bo"), lambda view: view["charge"] == "charged")
    time.sleep(4)
    moment = time.time()
    time.sleep(3)
    c.faults("warehouse", {"fault": "saved_error", "effect": False, "operation": "book"})
    order = c.place()
    c.reach(order, lambda view: view["step"] == "shipping")
    time.sleep(2)
    c.kill(0)
    c.faults("warehouse")
    c.restore(moment)
    answers = [c.insist("GET", path, limit=15) for path in (c.path(order), "/v1/customers/ada/orders")]
    if [status for status, _ in answers] != [200, 200]:
        return "the order and its list got %s" % [status for status, _ in answers]
    undecided[0] = False
    say(brief(c.reach(order, lambda view: view["status"] == "cancelled" and view["hold"] == "none", 90)))


main(story, begin=False, nodes=1)
