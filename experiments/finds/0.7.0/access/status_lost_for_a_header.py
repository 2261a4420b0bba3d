"""A proxy before the receiver begins to repeat the header Content-Length in its 200. With --identity it adds Transfer-Encoding: identity instead.

In the control it adds nothing.
"""
from rig import *

EXTRA = ("Transfer-Encoding", "identity") if "--identity" in sys.argv else ("Content-Length", "2")


def story(c):
    c.begin()
    taken, extra = [], []

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def log_message(self, *_):
            pass

        def do_POST(self):
            taken.extend(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(200)
            for header in [("Content-Length", "2"), *extra]:
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(b"ok")

    server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 40), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    c.operate("settings", "feed=" + c.url(40), "feed-secret=" + webhook_secret())
    time.sleep(3)
    extra.extend([] if CONTROL else [EXTRA])
    c.charged([c.accepted("ada", "key")])
    time.sleep(3)
    later = c.accepted("bob", "key")
    if not until(lambda: any(each["subject"] == later["id"] for each in taken), 20):
        return "each request got 200, yet the first event came %d times, and a later order's never" % sum(each == taken[0] for each in taken)


main(story, founders=1, shards=1)
