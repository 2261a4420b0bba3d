"""A proxy before the payment simulator that adds the list of the refunds which banks have sent back."""
import http.server
from rig import *


class Bank:
    def __init__(self, c):
        self.c, self.returned = c, []
        returned = self.returned
        c.options["payment-url"] = c.url(7)

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def serve(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if self.path.startswith("/v1/returned-refunds"):
                    start = int("0" + self.path.partition("cursor=")[2].partition("&")[0])
                    status, headers, text = 200, [("Content-Type", "application/json")], json.dumps({"refunds": returned[start:], "cursor": str(len(returned))}).encode()
                else:
                    link = http.client.HTTPConnection("127.0.0.1", PORT + 8, timeout=30)
                    try:
                        link.request(self.command, self.path, body or None, dict(self.headers))
                        answer = link.getresponse()
                        status, headers, text = answer.status, answer.getheaders(), answer.read()
                    except (OSError, http.client.HTTPException):
                        status, headers, text = 503, [], b""
                    link.close()
                head = "".join("%s: %s\r\n" % pair for pair in headers if pair[0].lower() not in ("content-length", "transfer-encoding", "connection"))
                self.wfile.write(("HTTP/1.1 %d X\r\n%sContent-Length: %d\r\n\r\n" % (status, head, len(text))).encode() + text)

            do_GET = do_POST = do_PUT = serve
            log_message = lambda *_: None

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 256
            handle_error = lambda *_: None

        threading.Thread(target=Server(("127.0.0.1", PORT + 7), Handler).serve_forever, daemon=True).start()

    def send_back(self, order, refund):
        self.returned.append({"order": order["id"], "customer": order["customer"], "refund": refund})

    def failed_refunds(self, orders, body):
        """Refunds each order, sends that back, and returns the refunds' ids by order."""
        ids = {}
        for order in orders:
            self.c.reach(order, lambda view: view["charge"] == "charged")
            ids[order["id"]] = self.c.refund(order, body)[1]["id"]
            self.c.reach(order, lambda view: view["refunds"][-1]["status"] == "refunded")
            self.send_back(order, ids[order["id"]])
        for order in orders:
            self.c.reach(order, lambda view: view["refunds"][-1]["status"] == "failed", 90)
        return ids
