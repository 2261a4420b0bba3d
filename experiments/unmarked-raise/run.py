#!/usr/bin/env python3
"""Release 0.6.0 raises a cluster of 0.5.0 to version 6, which leaves no mark. The cluster is then restored to a time before the raise.
With a RULE other than none, a proxy in front of each simulator plays an adapter with that rule against a recovery by 0.5.0. The simulators
have had the rule "size" since this was played, so give those runs the launcher of commit 38f3cfa53.

  run.py RULE RELEASE    RULE is none, settings or size. RELEASE, which recovers, is 0.5.0, 0.6.0 or this.
  --detour               starts the restored nodes on 0.6.0 first, as an operator does who then changes their mind
  --roll                 goes back to 0.5.0 after the recovery, and only then replays the parked orders

Set LARKSPUR, LARKSPUR_0_5_0 and LARKSPUR_0_6_0 to the launchers. The exit code is 1 if an order ends wrongly."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(__file__), "../finds/0.7.0/operator"))
from rig import *

RULE, RELEASE = sys.argv[1:3]
ROLL = "--roll" in sys.argv
PROGRAMS = {"0.5.0": OLD, "0.6.0": os.environ["LARKSPUR_0_6_0"], "this": LARKSPUR}
LINES = [{"sku": "A", "quantity": 2, "unit_price": 1000}, {"sku": "B", "quantity": 1, "unit_price": 500}]

# A recovery by 0.6.0 fences each name in turn after it has read the settings' marks, and tries again if a region is down.
SETTINGS_COUNT_SECONDS = 60
FILLER = [{"key": "v6", "operation": "none", "result": "none", "decline_code": "6" * 255, "short": None}] * 256


class Adapter(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def serve(self):
        state = self.server
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        if "%2Fsettings%2F" in self.path:
            state.settings_read_at = time.time()
        if b'"dispatch_to"' in body or b'"memo"' in body:
            state.has_version_6 = True
        if RULE == "settings" and self.path == "/v1/fence" and state.has_version_6:
            if int(json.loads(body)["fence"][:8], 16) > 0 and time.time() - state.settings_read_at > SETTINGS_COUNT_SECONDS:
                return self.answer(503, [], b"{}")
        link = http.client.HTTPConnection("127.0.0.1", state.server_port + 2, timeout=30)
        link.request(self.command, self.path, body, {name: value for name, value in self.headers.items() if name.lower() not in ("upgrade", "connection")})
        answer = link.getresponse()
        text = answer.read()
        link.close()
        if RULE == "size" and self.path == "/v1/lookup" and answer.status == 200 and not {"close", "cursor"} & json.loads(body).keys():
            calls = json.loads(text)
            if any("memo" in call or "awaits" in call or call.get("reason") in ("passed", "renewal") for call in calls["verdicts"] + calls["unanswered"]):
                text = json.dumps(dict(calls, verdicts=FILLER + calls["verdicts"])).encode()
        self.answer(answer.status, [("content-type", answer.getheader("content-type", "text/plain"))], text)

    def answer(self, status, headers, text):
        self.send_response(status)
        for name, value in headers + [("content-length", len(text))]:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(text)

    do_GET = do_POST = serve


def adapt(port):
    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Adapter)
    server.handle_error = lambda *_: None
    server.settings_read_at, server.has_version_6 = 0, False
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def wait(name, before):
    return [{"name": name, "before": before, "timeout": "1h", "then": "cancel"}]


def wrongs(c, orders):
    found = []
    for name, order in orders.items():
        effects = c.effects(order)
        say("%s: %s; the providers have %s" % (name, brief(c.read(order, seconds=1)[1]), effects))
        charged = any(each.startswith("captured") for each in effects)
        if charged and name == "waits":
            found.append("an order was charged although nobody passed its wait")
        if "captured(2500)" in effects:
            found.append("an order that was amended to 1000 was charged 2500")
        if charged and "dispatched" not in effects:
            found.append("a charged order's goods are never dispatched")
    return found


def story(c):
    adapters = [adapt(PORT + 196), adapt(PORT + 197)] if RULE != "none" else []
    if adapters:
        c.options.update({"payment-url": c.url(196), "warehouse-url": c.url(197)})
    c.begin()
    c.roll(PROGRAMS["0.6.0"])
    c.backed_up()
    before_the_raise = now()
    time.sleep(2)
    c.operate("settings", "cluster-version=6")
    time.sleep(3)

    orders = {"waits": c.accepted("ada", waits=wait("ship", "confirm"))}
    c.waiting(orders["waits"])
    c.faults("payment", {"fault": "refuse", "operation": "capture"})
    orders["plain"] = c.accepted("bo")
    amended = orders["amended"] = c.accepted("cy", lines=LINES, waits=wait("grace", "shipping"))
    c.waiting(amended)
    c.must("waits/grace/pass", amended, {"quantities": [1, 0]})
    c.reach(amended, status="confirmed", total=1000)
    c.reach(orders["plain"], status="confirmed")
    c.stop()
    c.faults("payment")
    for adapter in adapters:
        adapter.settings_read_at = 0

    c.program = PROGRAMS[RELEASE]
    c.restore("--before", before_the_raise)
    if "--detour" in sys.argv:
        c.program = PROGRAMS["0.6.0"]
        c.start()
        c.ready()
        c.stop()
        c.program = PROGRAMS[RELEASE]
    c.start()
    c.ready()
    code, text = c.operate("recover", *([] if RELEASE == "0.5.0" else ["--all-regions-listed", "--no-replay" if ROLL else "--replay"]), check=False, timeout=45)
    say("recover exits with", code, text[-700:])
    if ROLL:
        c.roll(OLD)
        say(c.operate("dead-letters", "replay", "--all", "--yes", check=False, timeout=30)[1][-300:])
    time.sleep(15)
    broken = wrongs(c, orders)
    if (RELEASE == "0.5.0" or ROLL) and not broken:
        say("The cure: all nodes start on this release")
        c.stop()
        c.program = LARKSPUR
        say(c.recover("--all-regions-listed", "--replay", check=False)[1][-500:])
        time.sleep(10)
        c.operate("dead-letters", "replay", "--all", "--yes", check=False)
        time.sleep(10)
        broken = wrongs(c, orders)
    return "; ".join(broken)


main(story, program=OLD, shards=1)
