"""A bucket for the backup."""
import hashlib, hmac
from rig import *


class Minio:
    """A real S3 store on loopback. The variable MINIO names its program."""

    def __init__(self, cluster, number=47):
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

