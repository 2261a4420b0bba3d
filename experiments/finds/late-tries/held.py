"""The rig of refusals/, and a real nginx that holds tries while it waits for its `auth_request`."""
import atexit, pathlib, sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "refusals"))
from common import *

Answer = collections.namedtuple("Answer", "outcome token body")


def post(c, path, key, token=None, body=BASKET, port=PORT, timeout=10):
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    headers = {"Authorization": "Bearer " + c.storefront, "Idempotency-Key": key, "Content-Type": "application/json"}
    link.request("POST", path, json.dumps(body), headers if token is None else dict(headers, **{"Fencing-Token": token}))
    answer = link.getresponse()
    body = json.load(answer)
    link.close()
    return Answer(outcome((answer.status, body)).strip(), answer.headers.get("Fencing-Token"), body)


def drain(c):
    c.faults("payment")
    until(lambda: c.insist("GET", "/v1/cluster")[1]["backlog"]["moving"] == 0, 120, "the backlog to drain")
    time.sleep(3)


def fill(c, prefix, count):
    c.faults("payment", {"fault": "refuse"})
    for again in range(3):
        try_once(c, names("%s%d" % (prefix, again), count))
        time.sleep(1)


def nginx(c, server):
    folder = tempfile.mkdtemp(dir=c.dir)
    temporary = "".join("%s_temp_path %s;" % (each, each) for each in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    pathlib.Path(folder, "nginx.conf").write_text(
        "daemon off; master_process off; pid pid; events { worker_connections 4000; } http { access_log off; %s server { %s } }" % (temporary, server))
    atexit.register(subprocess.Popen([shutil.which("nginx") or "/usr/sbin/nginx", "-p", folder, "-c", "nginx.conf", "-e", "errors"]).kill)
    time.sleep(1)


class Holder:
    def __init__(self, c):
        self.c, self.open, self.pool = c, threading.Event(), ThreadPoolExecutor(200)
        gate = Proxy(PORT + 191, PORT)
        gate.rule = lambda *_: self.open.wait() and {}
        nginx(c, """listen 127.0.0.1:%d; proxy_read_timeout 600s; proxy_http_version 1.1; location / { auth_request /gate; proxy_pass %s; }
            location = /gate { proxy_pass_request_body off; proxy_set_header Content-Length ""; proxy_pass %s; }""" % (PORT + 190, c.url(1), c.url(191)))

    def hold(self, *words, **rest):
        self.open.clear()
        return self.pool.submit(post, self.c, *words, port=PORT + 190, timeout=600, **rest)

    def release(self, held):
        self.open.set()
        return dict(collections.Counter(each.result().outcome for each in held))
