"""Each order has a call of another kind without an outcome, since its adapter answers 409 when the key is to be closed. After a restore each must be
shown, and must end rightly once the adapter knows. With --control the adapters know by the time of the restore.
With --lost the backup lacks the orders. With --stuck they spend their retry budget first."""
import http.server
from rig import *

undecided = [True]
KINDS = ("authorize", "void", "capture", "reserve", "release", "book", "unbook", "dispatch")


def adapter(port, simulator):
    class Adapter(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        log_message = lambda *_: None

        def serve(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, headers, text = 409, [], b""
            if not (undecided[0] and self.path.endswith("lookup") and json.loads(body).get("close")):
                link = http.client.HTTPConnection("127.0.0.1", PORT + simulator, timeout=30)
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
    server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + port), Adapter)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()


def story(c):
    adapter(7, 198), adapter(8, 199)
    c.options.update({"backup": c.folder("backup"), "payment-url": c.url(7), "warehouse-url": c.url(8)})
    c.begin()
    c.reach(c.place("first"), lambda view: view["charge"] == "charged")
    time.sleep(12)
    moment = time.time()
    time.sleep(3)
    shopper = dict(payment_token="tok_challenge_fail", payment={"interactive": True, "tries": 2})
    nowhere = dict(ship_to=dict(ADDRESS, postal_code="00000"))
    cases = [(kind, kind, {}) for kind in ("authorize", "capture", "reserve", "book", "dispatch")]
    cases += [("void-of-a-rejection", "void", nowhere), ("release", "release", nowhere), ("void-of-a-failed-challenge", "void", shopper)]
    orders = []
    for name, operation, content in cases:
        provider = "payment" if operation in KINDS[:3] else "warehouse"
        c.faults(provider, {"fault": "saved_error", "effect": False, "operation": operation})
        orders.append(c.place(name, **content))

        def is_sent():
            content is shopper and c.ask("POST", c.path(orders[-1], "/waits/payment/wake"))
            return any(line["operation"] == operation for line in c.ledger(provider, orders[-1]))
        until(is_sent, 30, name)
        c.faults(provider)
    if "--stuck" in sys.argv:
        c.faults("payment", *({"fault": "saved_error", "effect": False, "operation": operation} for operation in ("authorize", "void")))
        orders.append(c.place("void-of-a-stuck-order"))
        c.reach(orders[-1], lambda view: view["status"] == "stuck")
        time.sleep(5)
        c.faults("payment")
    time.sleep(4)
    for order in orders:
        say("before:", order["customer"], brief(c.read(order)))
    c.kill(0)
    undecided[0] = not CONTROL
    shutil.rmtree(c.data(0))
    c.run("restore", "--from", c.options["backup"], "--config", c.config(0), "--data-dir", c.data(0), *(["--before", rfc3339(moment), "--trust-clocks"] if "--lost" in sys.argv else []))
    c.start(0)
    c.ready(0)
    c.spawn("recover", "recover", "--no-replay", "--url", c.url(0), "--operator-key", c.operator)
    until(lambda: c.ask("GET", "/v1/customers/first/orders")[0] == 200, 90, "the shard to open")
    time.sleep(20)
    flags = []
    for order in orders:
        (status, view), listed = c.ask("GET", c.path(order)), c.ask("GET", "/v1/customers/%s/orders" % order["customer"])[0]
        say("after:", order["customer"], status, listed, brief(view) if status == 200 else view.get("code"))
        if status != 200:
            flags.append("the order %s and its customer's list got %d and %d" % (order["customer"], status, listed))
        elif view["lines"] and view["reason"] == "payment_declined":
            flags.append("a shopper with a try and 29 minutes left was rejected")
    say(open(os.path.join(c.dir, "recover.log")).read()[-700:])
    undecided[0] = False
    for order in orders:
        c.read(order)
    c.operate("recover", "--replay", check=False)
    time.sleep(20)
    for order in orders:
        say("in the end:", order["customer"], brief(c.read(order)), [line["result"] for provider in SIMULATORS for line in c.ledger(provider, order) if line.get("result") and line["operation"] != "lookup"])
    return "; ".join(flags)


main(story, begin=False, nodes=1, retry_budget="8s" if "--stuck" in sys.argv else "15m")
