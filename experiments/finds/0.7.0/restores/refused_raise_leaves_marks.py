#!/usr/bin/env python3
"""The link to the warehouse's adapter fails in the middle of a raise to version 7, so the raise is refused. The operator gives the upgrade up,
and goes back to 0.6.0, as docs/upgrading.md allows until the raise. That release must still be able to restore the cluster, or else the
refusal must say that it can't ("earlier release"). With --control the link fails just before the raise instead."""
from rig import *
import socket


class Link:
    """A proxy before the warehouse. It goes down when a request has the word `until`."""

    def __init__(self):
        self.until, self.down = None, False
        self.server = socket.create_server(("127.0.0.1", PORT + 17))
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            near = self.server.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", PORT + 19))
            except OSError:
                near.close()
                continue
            for pair in ((near, far), (far, near)):
                threading.Thread(target=self.pump, args=pair, daemon=True).start()

    def pump(self, source, sink):
        try:
            while data := source.recv(65536):
                self.down |= bool(self.until and self.until in data)
                if self.down:
                    break
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
            source.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def story(c):
    link = Link()
    c.options["warehouse-url"] = c.url(17)
    c.begin()
    c.reach(c.accepted("ada"), charge="charged")
    c.roll(LARKSPUR)
    link.until, link.down = b"cluster-version", CONTROL
    code, refusal = c.operate("settings", "cluster-version=7", check=False)
    say(refusal)
    link.until, link.down = None, False
    c.roll(OLD)
    if not code or "at cluster version 6" not in c.operate("status", check=False)[1]:
        raise SetupFailed("the version was raised")
    c.backed_up()
    c.stop()
    c.restore()
    code, text = c.recover("--replay", check=False)
    say(text)
    if code and "earlier release" not in refusal:
        return "the cluster never left version 6, and 0.6.0 can no longer recover it"


main(story, program=OLD, founders=1, shards=1)
