"""Clients that ask too much of a node. Each flood runs until `until`, and counts how its requests ended.

They write their own bytes, since an HTTP library would wait its turn and send only whole, well-formed requests.
None of them places an order, so the loads' histories stay complete.
"""
import asyncio
import collections
import random
import re
import struct
import time

DATA, HEADERS, RST_STREAM, SETTINGS, WINDOW_UPDATE = 0, 1, 3, 4, 8
END_STREAM = ACK = 1
END_HEADERS = 4
INITIAL_WINDOW_SIZE = 4
WIDEST_WINDOW = 2**31 - 1
FIRST_WINDOW = 65_535
STATUS_200 = b"\x88"  # HPACK's static table, entry 8.
BODY_LIMIT = 64 * 1024
PATIENCE_S = 30  # Longer than the 20 s that a node gives a request to arrive.


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload


def hpack_string(text):
    rest, length = len(text) - 127, [min(len(text), 127)]
    while rest >= 128:
        length.append(rest % 128 + 128)
        rest //= 128
    return bytes(length + [rest] * (rest >= 0)) + text.encode()


class Flood:
    def __init__(self, ports, key, customer, seed, seconds):
        self.ports, self.key, self.path = ports, key, f"/v1/customers/{customer}/orders"
        self.random = random.Random(seed)
        self.until = time.monotonic() + seconds
        self.counts = collections.Counter()

    async def connect(self, talk):
        writer = None
        try:
            async with asyncio.timeout(self.until - time.monotonic() + PATIENCE_S):
                reader, writer = await asyncio.open_connection("127.0.0.1", self.random.choice(self.ports))
                await talk(reader, writer)
        except TimeoutError:
            self.counts["connections timed out"] += 1
        except (OSError, asyncio.IncompleteReadError):
            self.counts["connections closed"] += 1
        finally:
            if writer:
                writer.transport.abort()

    async def repeat(self, connections, talk, every_s):
        async def client():
            while (began := time.monotonic()) < self.until:
                await self.connect(talk)
                await asyncio.sleep(min(began + every_s, self.until) - time.monotonic())

        await asyncio.gather(*(client() for _ in range(connections)))

    async def gets(self, suffix, at_once, connections, every_s, reading=True):
        """Sends `at_once` GETs over HTTP/2, without waiting for an answer."""
        fields = {":method": "GET", ":scheme": "http", ":authority": "localhost", ":path": self.path + suffix,
                  "authorization": "Bearer " + self.key}
        block = b"".join(b"\0" + hpack_string(name) + hpack_string(value) for name, value in fields.items())
        streams = range(1, 2 * (at_once // connections), 2)
        opening = (b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
                   + frame(SETTINGS, 0, 0, struct.pack(">HI", INITIAL_WINDOW_SIZE, WIDEST_WINDOW))
                   + frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", WIDEST_WINDOW - FIRST_WINDOW))
                   + b"".join(frame(HEADERS, END_STREAM | END_HEADERS, stream, block) for stream in streams))

        async def talk(reader, writer):
            writer.write(opening)
            self.counts["sent"] += len(streams)
            if not reading:
                return await asyncio.sleep(every_s)
            outcomes = dict.fromkeys(streams, "unnamed error")
            while outcomes:
                length, kind, flags, stream = struct.unpack(">3sBBI", await reader.readexactly(9))
                payload = await reader.readexactly(int.from_bytes(length, "big"))
                if kind == SETTINGS and not flags & ACK:
                    writer.write(frame(SETTINGS, ACK, 0))
                if stream not in outcomes:
                    continue
                if kind == HEADERS and payload.startswith(STATUS_200):
                    outcomes[stream] = "200"
                elif kind == DATA and outcomes[stream] != "200" and (code := re.search(rb'"code": ?"(\w+)', payload)):
                    outcomes[stream] = code[1].decode()
                elif kind == RST_STREAM:
                    outcomes[stream] = "reset"
                if kind == RST_STREAM or kind in (HEADERS, DATA) and flags & END_STREAM:
                    self.counts[outcomes.pop(stream)] += 1

        await self.repeat(connections, talk, every_s)

    def post(self, framing):
        return (f"POST {self.path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {self.key}\r\n"
                f"Idempotency-Key: flood\r\nContent-Type: application/json\r\n{framing}\r\n\r\n").encode()

    def bad_request(self):
        size = int(BODY_LIMIT * 2 ** self.random.uniform(0.01, 7))
        match self.random.choice(["length", "chunked", "header", "target", "nested", "text"]):
            case "length":
                return self.post(f"Content-Length: {size}") + b" " * size
            case "chunked":
                return self.post("Transfer-Encoding: chunked") + b"%x\r\n%s\r\n0\r\n\r\n" % (size, b" " * size)
            case "header":
                return self.post("Content-Length: 0\r\nCookie: " + "c" * size)
            case "target":
                return f"GET {self.path}?cursor={'c' * size} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode()
            case "nested":
                return self.post(f"Content-Length: {BODY_LIMIT}") + b'{"lines":'.ljust(BODY_LIMIT, b"[")
            case "text":
                return self.post(f"Content-Length: {BODY_LIMIT}") + b'{"currency":"'.ljust(BODY_LIMIT - 2, b"x") + b'"}'

    async def count_status(self, reader):
        status = (await reader.readuntil(b"\r\n")).split()[1].decode()
        self.counts[status] += 1

    async def oversized(self, connections):
        async def talk(reader, writer):
            writer.write(self.bad_request())
            self.counts["sent"] += 1
            await self.count_status(reader)

        await self.repeat(connections, talk, every_s=0.2)

    async def slow_bodies(self, connections):
        async def talk(reader, writer):
            writer.write(self.post(f"Content-Length: {BODY_LIMIT}") + b" " * self.random.randrange(50_000, 65_000))
            self.counts["sent"] += 1
            while time.monotonic() < self.until:
                try:
                    return await asyncio.wait_for(self.count_status(reader), 1)
                except TimeoutError:
                    writer.write(b" ")

        await self.repeat(connections, talk, every_s=2)

    async def idle(self, connections):
        async def talk(reader, _):
            self.counts["opened"] += 1
            try:
                await asyncio.wait_for(reader.read(), self.until - time.monotonic())
                self.counts["connections closed"] += 1
            except TimeoutError:
                self.counts["held"] += 1

        await self.repeat(connections, talk, every_s=2)


def run(kind, target, **options):
    flood = Flood(**target)
    asyncio.run(getattr(flood, kind)(**options))
    return dict(flood.counts)
