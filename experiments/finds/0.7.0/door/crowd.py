"""What the scripts share beside rig.py: a small HTTP/2 client, crowds made by h2load, and orders to aim them at."""
import asyncio, collections, json, re, struct, time
from rig import *

WAIT = {"waits": [{"name": "fraud", "before": "stock", "timeout": "24h", "then": "cancel"}]}


def frame(kind, flags, stream, payload=b""):
    return struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", kind, flags, stream) + payload


def literal(text):
    size, head = len(text), bytearray()
    if size < 127:
        return bytes([size]) + text.encode()
    size -= 127
    while size >= 128:
        head.append(size & 127 | 128)
        size >>= 7
    return b"\x7f" + bytes(head) + bytes([size]) + text.encode()


def block(method, path, headers):
    fields = {":method": method, ":scheme": "http", ":authority": "shop", ":path": path} | headers
    return b"".join(b"\0" + literal(name) + literal(value) for name, value in fields.items())


PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, struct.pack(">HI", 4, 1 << 30)) + frame(8, 0, 0, struct.pack(">I", (1 << 31) - 70000))


class Http2(asyncio.Protocol):
    """For small requests. It decodes no headers, since an answer's body says all that the checks need."""

    def connection_made(self, transport):
        self.transport, self.next, self.open, self.rest = transport, 1, {}, b""
        transport.write(PREFACE)

    def connection_lost(self, _):
        for stream in list(self.open):
            self.end(stream, whole=False)

    def end(self, stream, whole=True):
        answer, body = self.open.pop(stream, (None, None))
        if answer and not answer.done():
            answer.set_result(bytes(body) if whole else b"")

    def data_received(self, data):
        data, at = self.rest + data, 0
        while len(data) - at >= 9 and len(data) - at >= 9 + (size := int.from_bytes(data[at:at + 3])):
            kind, flags, stream = struct.unpack_from(">BBI", data, at + 3)
            if kind == 0 and stream in self.open:
                self.open[stream][1].extend(data[at + 9:at + 9 + size])
            if kind == 3 or (kind in (0, 1) and flags & 1):
                self.end(stream, kind != 3)
            if kind == 4 and not flags & 1:
                self.transport.write(frame(4, 1, 0))
            at += 9 + size
        self.rest = data[at:]

    def send(self, method, path, headers, body):
        stream, self.next = self.next, self.next + 2
        self.open[stream] = asyncio.get_running_loop().create_future(), bytearray()
        self.transport.write(frame(1, 4 if body else 5, stream, block(method, path, headers)) + (frame(0, 1, stream, body) if body else b""))
        return self.open[stream][0]


class Caller:
    """Sends one try, and returns ("ok" | "none" | a code, with "!" for not_executed) and the body."""

    def __init__(self, cluster):
        self.cluster, self.one, self.two = cluster, Client(cluster), {}

    async def send(self, node, method, path, body=b"", key=None, operator=False, h2=False, timeout=8):
        secret = self.cluster.operator if operator else self.cluster.key
        if not h2:
            status, _, answer = await self.one.send(node, method, path, body, f"Idempotency-Key: {key}\r\n" if key else "", timeout, secret)
            answer = answer or (b"{}" if status == 200 else b"")
        else:
            try:
                if node not in self.two or self.two[node].transport.is_closing():
                    self.two[node] = (await asyncio.get_running_loop().create_connection(Http2, "127.0.0.1", PORT + node))[1]
                headers = {"authorization": "Bearer " + secret} | ({"idempotency-key": key} if key else {})
                answer = await asyncio.wait_for(self.two[node].send(method, path, headers, body), timeout)
            except (OSError, TimeoutError):
                answer = b""
        code = re.search(rb'"status":[45]\d\d', answer[:300]) and re.search(rb'"code":"(\w+)"', answer[:600])
        return "none" if not answer else code[1].decode() + "!" * (b'"not_executed":true' in answer) if code else "ok", answer

    async def insist(self, method, path, body=b"", **more):
        for attempt in range(60):
            outcome, answer = await self.send(attempt % 3, method, path, body, **more)
            if outcome == "ok":
                return json.loads(answer)
            await asyncio.sleep(0.5)
        raise SetUpFailed(f"{method} {path}: {answer}")

    async def place_many(self, prefix, count, **fields):
        async def place(n):
            return f"/v1/customers/{prefix}{n}/orders/" + (await self.insist("POST", f"/v1/customers/{prefix}{n}/orders", order(**fields), key=uuid7()))["id"]
        return await each(place, range(count))


async def each(work, items, at_once=100):
    room = asyncio.Semaphore(at_once)

    async def one(item):
        async with room:
            return await work(item)
    return await asyncio.gather(*map(one, items))


def crowd(cluster, nodes, paths, seconds, method="GET", body=None, operator=False, connections=32, streams=2000, h1=False, headers=(), rate=None):
    """Callers that send again as soon as they are answered, or at most at the rate, for each node."""
    started = []
    for node in nodes:
        name = f"{cluster.folder}/crowd-{len(cluster.children)}"
        open(name + ".urls", "w").write("".join(cluster.url(node) + path + "\n" for path in paths))
        command = ["nice", "h2load", "-i", name + ".urls", "-D", seconds, "-c", connections, "-m", streams, "-H", f":method: {method}",
                   "-H", "authorization: Bearer " + (cluster.operator if operator else cluster.key), *(word for each in headers for word in ("-H", each))]
        if body:
            open(name + ".body", "wb").write(body)
            command += ["-d", name + ".body"]
        command += ["--h1"] * h1 + ([f"--rps={rate / connections}"] if rate else [])
        started.append((cluster.spawn(name.rsplit("/")[-1], command), name + ".log"))
    return started


def tally(started):
    counts = collections.Counter()
    for process, log in started:
        if "blast-" in log:
            process.wait()
            counts[open(log).read().strip()[-300:]] += 1
        for count, kind in re.findall(r"(\d+) (\dxx)", open(log).read()):
            counts[kind] += int(count)
    return {kind: count for kind, count in counts.items() if count}
