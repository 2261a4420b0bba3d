"""Adds real S3 stores, and a search of all files for personal data, to the rig of ../archive. It needs boto3, cryptography and `zstd`."""
import base64, os, random, sys
os.environ["FIRST_PORT"] = os.environ.get("PORT", "18000")
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../archive"))
import rig
from rig import *
NEW, OLD = rig.LARKSPUR, os.environ.get("OLD_LARKSPUR")
MARKS = {}


class Store:
    """A folder, or a bucket of `weed` or `minio`."""

    def __init__(self, c, make):
        self.c, self.make, self.users = c, make, {"larkspur": secrets.token_hex(12)}
        if make != "folder":
            self.start()

    def start(self):
        import boto3, botocore.config
        c, p = self.c, PORT + 150
        user, secret = list(self.users.items())[-1]
        with open(c.dir + "/s3.json", "w") as file:
            json.dump({"identities": [{"name": u, "actions": ["Admin", "Read", "Write", "List"], "credentials": [{"accessKey": u, "secretKey": s}]} for u, s in self.users.items()]}, file)
        words = (f"minio server {c.folder('s3')} --address 127.0.0.1:{p} --console-address 127.0.0.1:{p + 1}" if self.make == "minio" else
                 f"weed server -dir {c.folder('s3')} -ip 127.0.0.1 -ip.bind 127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB 64 -volume.max 32 -s3 "
                 f"-s3.config {c.dir}/s3.json -s3.port {p} -s3.port.grpc {p + 1} -s3.port.iceberg 0 -master.port {p + 2} -master.port.grpc {p + 3} "
                 f"-volume.port {p + 4} -volume.port.grpc {p + 5} -filer.port {p + 6} -filer.port.grpc {p + 7}")
        log = open(c.dir + "/s3.log", "a")
        c.processes["s3"] = subprocess.Popen(words.split(), stdout=log, stderr=log, env=dict(
            os.environ, HOME=c.dir, MINIO_ROOT_USER=user, MINIO_ROOT_PASSWORD=secret, MINIO_UPDATE="off", MINIO_BROWSER="off"))
        self.s3 = boto3.client("s3", endpoint_url=c.url(150), aws_access_key_id=user, aws_secret_access_key=secret, region_name="us-east-1",
                               config=botocore.config.Config(proxies={}, retries={"max_attempts": 1}, read_timeout=10))

        def works():
            try:
                if not self.s3.list_buckets()["Buckets"]:
                    self.s3.create_bucket(Bucket="orders")
                return self.s3.put_object(Bucket="orders", Key="hello", Body=b"1")
            except Exception:
                pass
        until(works, 120, "the store")

    def options(self, what):
        user, secret = list(self.users.items())[-1]
        return {what: self.c.folder(what)} if self.make == "folder" else {
            what: "s3://orders/" + what, what + "-endpoint": self.c.url(150), what + "-access-key": user, what + "-secret-key": secret}

    def files(self, what):
        if self.make == "folder":
            yield from files_under(self.c.folder(what))
            return
        for page in self.s3.get_paginator("list_objects_v2").paginate(Bucket="orders", Prefix=what + "/"):
            for item in page.get("Contents", []):
                try:
                    yield item["Key"][len(what) + 1:], self.s3.get_object(Bucket="orders", Key=item["Key"])["Body"].read()
                except self.s3.exceptions.NoSuchKey:
                    pass


def files_under(top):
    for folder, _, names in os.walk(top):
        for path in filter(os.path.isfile, (os.path.join(folder, name) for name in names)):
            try:
                with open(path, "rb") as file:
                    yield os.path.relpath(path, top), file.read().rstrip(b"\0") if "/log/" in path and "node-" in path else file.read()
            except FileNotFoundError:
                pass


def mark(who, field):
    """A text that LZ4 can't shorten, so that it shows in a node's files."""
    text = base64.b32encode(hashlib.sha256((who + "/" + field).encode()).digest())[:20]
    MARKS[text[5:15]] = who, field
    return text.decode()


def personal(who, token="tok_", sku="TEAPOT-1", price=1999, **address):
    return dict(ship_to=dict(ADDRESS, line1=mark(who, "street"), **address), payment_token=token + mark(who, "token"), metadata={"note": mark(who, "metadata")},
                lines=[{"sku": sku, "quantity": 2, "unit_price": price, "metadata": {"gift": mark(who, "line")}}])


def marks_in(data):
    return {MARKS[run[i:i + 10]] for run in set(re.findall(rb"[A-Z2-7]{10,}", data)) for i in range(len(run) - 9) if run[i:i + 10] in MARKS}


def unzstd(data):
    return subprocess.run(["zstd", "-dc"], input=data, capture_output=True).stdout


def on_nodes(c):
    return ((os.path.basename(top) + "/" + name, data) for top in glob.glob(c.dir + "/node-?") for name, data in files_under(top))


def in_archive(store):
    return ((name, unzstd(data)) for name, data in store.files("archive"))


def in_backup(store, secret):
    from cryptography.hazmat.primitives.ciphers.aead import AESGCM
    for name, data in store.files("backup"):
        key = hashlib.sha256(("larkspur backup 1 %s\n%s" % (re.sub(r"\.[\w-]+\.partial$", "", name), secret)).encode()).digest()
        if len(data) > 32:
            yield name, unzstd(AESGCM(key).decrypt(data[5:17], data[17:], None))


def holders(files, customers):
    """By file, what it holds of these customers."""
    found = {name: sorted(m for m in marks_in(data) if m[0] in customers) for name, data in files}
    return {name: marks for name, marks in found.items() if marks}


def brief(found):
    return "%d files %s" % (len(found), {name: (len(marks), marks[:4]) for name, marks in list(found.items())[:4]})


def erase(c, who, **rest):
    return c.insist("POST", "/v1/customers/%s/erase" % who, **rest)


def roll(c, *nodes):
    for node in nodes or c.running():
        c.stop(node), c.start(node), c.ready(node)


def option(name, otherwise):
    return next((word.split("=", 1)[1] for word in sys.argv if word.startswith("--%s=" % name)), otherwise)
