"""A crowd that h2load can't play: blast.py PORT KEY PATHS_FILE SECONDS RATE MODE. It prints what the orders on its own connection got.

shared  reads at a fixed rate, and 20 new orders a second on the same HTTP/2 connection, as behind a proxy
reset   each request is cancelled 100 ms after it was sent
deaf    it reads no answer, and connects anew every second
"""
import itertools
from crowd import *

port, secret, paths, seconds, rate, mode = sys.argv[1:7]


async def run():
    loop, blocks = asyncio.get_running_loop(), itertools.cycle([block("GET", path, {"authorization": "Bearer " + secret}) for path in open(paths).read().split()])
    link = (await loop.create_connection(Http2, "127.0.0.1", int(port)))[1]
    began, sent, seen, recent, tasks, renewed = time.time(), 0, [], collections.deque(), [], 0

    async def place():
        at = time.time()
        answer = link.send("POST", f"/v1/customers/b{secrets.token_hex(5)}/orders", {"authorization": "Bearer " + secret, "idempotency-key": uuid7()}, order())
        await asyncio.wait([answer], timeout=5)
        body = answer.result() if answer.done() else None
        seen.append(("none" if body is None else "reset" if not body else "refused" if b'"code"' in body[:300] else "ok", time.time() - at))
    while (age := time.time() - began) < int(seconds):
        if link.transport.is_closing() or (mode == "deaf" and age > renewed):
            link, renewed = (await loop.create_connection(Http2, "127.0.0.1", int(port)))[1], age + 1
            recent.clear()
            if mode == "deaf":
                link.transport.pause_reading()
        count = min(5000, int(age * int(rate)) - sent) if link.transport.get_write_buffer_size() < 1 << 20 else 0
        streams = range(link.next, link.next + 2 * count, 2)
        link.next, sent = streams.stop, sent + count
        link.transport.write(b"".join([struct.pack(">BHBBI", 0, len(head), 1, 5, stream) + head for stream, head in zip(streams, blocks)]))
        if mode == "reset":
            recent.append((age, streams))
            while recent[0][0] < age - 0.1:
                link.transport.write(b"".join([struct.pack(">BHBBII", 0, 4, 3, 0, stream, 8) for stream in recent.popleft()[1]]))
        if mode == "shared" and len(tasks) < age * 20:
            tasks.append(asyncio.create_task(place()))
        await asyncio.sleep(0.005)
    await asyncio.gather(*tasks)
    times = sorted(t for _, t in seen) or [0]
    print("BLAST", mode, f"sent {sent // int(seconds)}/s", dict(collections.Counter(o for o, _ in seen)), f"p50/max s {times[len(times) // 2]:.2f}/{times[-1]:.2f}")


asyncio.run(run())
