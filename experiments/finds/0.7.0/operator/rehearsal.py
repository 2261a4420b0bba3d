#!/usr/bin/env python3
"""The manual's rehearsal, of a cluster that has an archive, a webhook and a collector of traces. The copy takes orders, erases and splits. It must call none
of the true cluster's addresses, and change none of its files. `up` uses port 8080, so this runs in a network namespace, which takes root."""
from rig import *
import rig

if not os.environ.get("INSIDE"):
    os.execvpe("unshare", ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv], dict(os.environ, INSIDE="1"))
CALLS = []


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        CALLS.append(self.path)
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_response(200), self.send_header("Content-Length", "0"), self.end_headers()
    do_GET = do_POST

    def log_message(self, *words):
        pass


def listen(number):
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PORT + number), Receiver).serve_forever, daemon=True).start()


def story(c):
    def files():
        return {path: os.path.getmtime(path) for top in (c.backup, c.archive) for path in glob.glob(top + "/**", recursive=True)}
    listen(150)
    c.options.update({"archive": c.archive, "archive-after": "3s", "backup-wait": "true", "erase-within": "1m"})
    c.begin()
    c.operate("settings", "feed=" + c.url(150) + "/events", "feed-secret=whsec_" + base64.b64encode(os.urandom(32)).decode())
    c.operate("settings", "otlp-endpoint=" + c.url(150), "otlp-headers=authorization=KEY")
    old = c.reach(c.accepted("ada"), charge="charged")
    until(lambda: glob.glob(c.archive + "/*/orders/*/*/*.zst"), 60, "the archive")
    c.operate("settings", "archive-after=168h")
    new = c.reach(c.accepted("bo"), charge="charged")
    c.backed_up(), c.stop(), c.stop("payment", "warehouse"), listen(198), listen(199), CALLS.clear()
    before, spare, config = files(), os.path.join(c.dir, "spare"), os.path.join(c.dir, "cluster.properties")
    with open(config, "w") as file:
        file.writelines("%s=%s\n" % line for line in c.options.items())
    os.chmod(config, 0o600)
    say(c.run("restore", "--dir", spare, "--from", c.backup, "--config", config, "--detached", "--open-early")[1])
    try:
        c.run("up", "--dir", spare), c.run("recover", "--dir", spare)
        plan = json.load(open(spare + "/cluster.json"))
        rig.PORT, c.operator, c.storefront = 8080, plan["operator_key"], plan["storefront_key"]
        say("reads:", [c.read(order, seconds=3)[0] for order in (old, new)], "a list:", c.insist("GET", c.path("ada"), seconds=3)[0],
            "erasures:", [c.insist("POST", "/v1/customers/%s/erase" % name, seconds=5)[0] for name in ("ada", "bo")])
        call(8080, "POST", c.path("cy"), {"lines": large_lines(1), "currency": "USD", "payment_token": "tok_123", "ship_to": ADDRESS},
             {"Authorization": "Bearer " + c.storefront, "Idempotency-Key": uuid7(), "traceparent": "00-%s-%s-01" % (secrets.token_hex(16), secrets.token_hex(8))})
        c.run("shards", "split", "--to", "3", "--dir", spare)
        time.sleep(40)
        say(c.run("settings", "--dir", spare)[1])
    finally:
        c.run("down", "--dir", spare, check=False)
    return (CALLS or files() != before) and "the copy has called %s, or changed files" % set(CALLS)


main(story, founders=1, java="-Xms128m -Xmx500m -Xmn64m")
