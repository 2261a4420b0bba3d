#!/usr/bin/env python3
"""The archive is a folder, and its second copies are in a folder or, with --bucket, on MinIO ($MINIO). The backup moves and the secret changes during
splits, erasures and a killed node. The warning must end each time. At the end the former secret, the former place and all the archive's files are
deleted, and every order must read rightly. With --way-back the cluster is founded by $LARKSPUR_0_6_0, upgraded, taken back and upgraded again."""
import hashlib, hmac
from rig import *

BUCKET, BACK = "--bucket" in sys.argv, "--way-back" in sys.argv


class Minio:
    """A real S3 store on loopback. The variable MINIO names its program."""

    def __init__(self, cluster, number=190):
        self.c, self.port, self.key, self.secret = cluster, PORT + number, "tester", secrets.token_hex(16)
        self.start()
        for bucket in ("backup", "archive"):
            until(lambda: self.ask("PUT", "/" + bucket)[0] == 200, 30, "a bucket")

    def start(self):
        env = dict(self.c.env, MINIO_ROOT_USER=self.key, MINIO_ROOT_PASSWORD=self.secret, MINIO_UPDATE="off", MINIO_BROWSER="off", MINIO_CALLHOME_ENABLE="off", HOME=self.c.dir, GOMAXPROCS="2")
        with open(os.path.join(self.c.dir, "minio.log"), "a") as log:
            self.c.processes["minio"] = subprocess.Popen([os.environ["MINIO"], "server", "--address", "127.0.0.1:%d" % self.port, "--certs-dir", self.c.folder("certs"), self.c.folder("minio")],
                                                         env=env, stdout=log, stderr=log, stdin=subprocess.DEVNULL)
        until(lambda: self.ask("GET", "/")[0] == 200, 60, "MinIO")

    def options(self, name, prefix="shop"):
        return {name: "s3://%s/%s" % (name, prefix), name + "-endpoint": "http://127.0.0.1:%d" % self.port, name + "-region": "us-east-1",
                name + "-access-key": self.key, name + "-secret-key": self.secret}

    def ask(self, method, path, query=(), body=b"", more=None):
        stamp, digest = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
        headers = {"host": "127.0.0.1:%d" % self.port, "x-amz-content-sha256": digest, "x-amz-date": stamp}
        path, query = urllib.parse.quote(path), "&".join("%s=%s" % (name, urllib.parse.quote(value, safe="")) for name, value in sorted(dict(query).items()))
        request = "\n".join([method, path, query, "".join("%s:%s\n" % each for each in headers.items()), ";".join(headers), digest])
        scope, key = stamp[:8] + "/us-east-1/s3/aws4_request", ("AWS4" + self.secret).encode()
        for part in scope.split("/") + ["\n".join(["AWS4-HMAC-SHA256", stamp, scope, hashlib.sha256(request.encode()).hexdigest()])]:
            key = hmac.digest(key, part.encode(), "sha256")
        headers["Authorization"] = "AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%s" % (self.key, scope, ";".join(headers), key.hex())
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=20)
        try:
            link.request(method, path + ("?" + query if query else ""), body, dict(headers, **(more or {})))
            answer = link.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode()
        finally:
            link.close()

    def names(self, bucket):
        found, token = [], {}
        while True:
            text = self.ask("GET", "/" + bucket, dict(token, **{"list-type": "2"}))[1].decode()
            found += re.findall("<Key>(.*?)</Key>", text)
            token = {"continuation-token": each for each in re.findall("<NextContinuationToken>(.*?)</", text)}
            if not token:
                return found


def story(c):
    orders, erased, s3 = [], set(), Minio(c) if BUCKET else None
    c.options.update({"archive": c.archive, "archive-after": "2s"}, **(s3.options("backup") if BUCKET else {}))
    c.begin()

    def place(count=60):
        orders.extend(parallel(lambda n: c.accepted("c%d" % secrets.randbelow(60), ship_to=dict(ADDRESS, name="Personal")), range(count), 3))
        parallel(lambda order: c.watch(order, lambda view: view["charge"] == "charged" and not view.get("awaits_dispatch"), 60), orders[-count:], 3)

    def erase():
        for customer in {secrets.choice(orders)["customer"] for _ in range(4)}:
            until(lambda: c.insist("POST", "/v1/customers/%s/erase" % customer)[0] == 202, 60, "an erasure")
            erased.update(order["id"] for order in orders if order["customer"] == customer)

    def findings():
        status, report = c.ask("GET", "/v1/health")
        return json.dumps(report) if status != 200 or '"archive_' in json.dumps(report.get("findings")) else None

    def all_clear(step):
        time.sleep(4)
        say(step, "at first:", (findings() or "clear")[:300])
        if not until(lambda: not findings(), 100):
            raise SetupFailed("the warning stays after %s: %s" % (step, findings()[:1500]))
        say(step, "is clear")

    place(), time.sleep(5), place(), all_clear("the start")
    if BACK:
        c.roll(LARKSPUR), all_clear("the upgrade"), place(), erase()
        say("notes:", len(glob.glob(c.backup + "/archive-copy/*/copied/*")))
        c.roll(OLD), place(), erase(), all_clear("the way back")
    else:
        c.insist("POST", "/v1/shards/split", {"to": 3}), erase()
        c.options["backup"] = "s3://backup/other" if BUCKET else c.folder("other")
        c.operate("settings", *("%s=%s" % each for each in c.options.items() if each[0].startswith("backup")))
        c.kill(2), erase(), place(), c.start(2), c.ready(), all_clear("the move")
    c.stop()
    c.options.update({"old-cluster-secret": c.options["cluster-secret"], "cluster-secret": secrets.token_hex(24)})
    c.program = LARKSPUR
    c.start(), c.ready()
    c.insist("POST", "/v1/shards/split", {"to": 5}), c.kill(1), erase(), place(), c.start(1), c.ready(), all_clear("the new secret")
    time.sleep(6), all_clear("the end")
    c.stop()
    c.options["old-cluster-secret"] = None
    lost = glob.glob(c.archive + "/**/*.zst", recursive=True)
    [os.remove(path) for path in lost]
    c.start(), c.ready()
    views = parallel(lambda order: c.read(order, seconds=8), orders, 20)
    wrong = [(order["id"], status, str(view)[:200]) for order, (status, view) in zip(orders, views)
             if status != 200 or view["charge"] != "charged" or ("Personal" in json.dumps(view)) == (order["id"] in erased)]
    say(len(orders), "orders,", len(erased), "erased,", len(lost), "files lost,", len(wrong), "wrong")
    all_clear("the loss")
    say("missing in the archive:", sum(not os.path.exists(path) for path in lost))
    say({line[25:220] for node in range(3) for line in c.log(node).splitlines() if "damaged" in line or "ERROR" in line})
    if wrong:
        return str(wrong[:3])


main(story, program=OLD if BACK else None)
