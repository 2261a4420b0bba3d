#!/usr/bin/env python3
"""A real node sells ten orders a second, which takes 30 calls a second at the warehouse. A proxy lets those calls wait in line, and sends no 429.
It serves 10 a second for the first minute, and then 50. Set LARKSPUR to the launcher. The exit code is 1 if the backlog has not halved by the end."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(__file__), "../finds/0.7.0/operator"))
from rig import *


class Line(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    lock, speed, free_at, dispatched, late = threading.Lock(), 1000, 0, set(), 0

    def log_message(self, *_):
        pass

    def serve(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        if b'"order"' in body:
            with Line.lock:
                Line.free_at = max(Line.free_at, time.time()) + 1 / Line.speed
                wait = Line.free_at - time.time()
                Line.late += wait > 10
            time.sleep(max(0, wait))
        link = http.client.HTTPConnection("127.0.0.1", PORT + 199, timeout=30)
        link.request(self.command, self.path, body, {name: value for name, value in self.headers.items() if name.lower() not in ("upgrade", "connection")})
        answer = link.getresponse()
        text = answer.read().replace(b'"batch"', b'"none"')
        link.close()
        if self.path == "/v1/dispatch" and b'"dispatched"' in text:
            Line.dispatched.add(json.loads(body)["order"])
        self.send_response(answer.status)
        self.send_header("content-length", len(text))
        self.end_headers()
        self.wfile.write(text)

    do_GET = do_POST = serve


def story(c):
    http.server.ThreadingHTTPServer.request_queue_size = 4096
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 197), Line)
    proxy.handle_error = lambda *_: None
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    c.options.update({"warehouse-url": c.url(197), "backup": None})
    c.begin()
    began, backlogs = time.time(), []
    for number in range(2100):
        time.sleep(max(0, began + number / 10 - time.time()))
        Line.speed = 1000 if number < 100 else 10 if number < 700 else 50
        c.accepted("customer-%d" % number)
        if number % 100 == 99:
            backlogs.append(number + 1 - len(Line.dispatched))
            say("not dispatched: %d, the line: %.1f s, calls that timed out: %d" % (backlogs[-1], max(0, Line.free_at - time.time()), Line.late))
    return backlogs[-1] > max(backlogs) / 2 and "the warehouse has not caught up"


main(story, founders=1, shards=1)
