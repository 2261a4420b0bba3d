#!/usr/bin/env python3
"""Patient shoppers hold long polls while others hang up on the same orders, by closing sockets and by resetting streams of the patient ones' HTTP/2 connections.
Crowds come and go while nodes are killed, paused and stopped. With FORMER set to the launcher of 0.6.0, nodes 0 and 1 begin on that release.
A patient poll may get no 200 with the old version before its wait ends, unless its own node is being stopped, and must hear of a cancellation."""
import random
from crowd import *

FORMER = os.environ.get("FORMER")


async def run(cluster):
    caller, counts, wrong, stopping, ended = Caller(cluster), collections.Counter(), [], {}, False
    paths = await caller.place_many("d", 600, **WAIT)
    await asyncio.sleep(4)
    versions = {path: (await caller.insist("GET", path))["version"] for path in paths}
    cancelled, paused = {}, {}

    async def patient(n):
        while not ended:
            path, node, began = random.choice(paths), n % 3, time.time()
            version = versions[path]
            outcome, answer = await caller.send(node, "GET", f"{path}?after_version={version}&wait=8s", h2=n % 2, timeout=20)
            took = time.time() - began
            if outcome == "ok":
                now = json.loads(answer)
                outcome = "changed" if now["version"] > version else "waited" if took > 7.9 else "stopping" if stopping.get(node, 0) > began else "EARLY"
                if now["version"] < version or not path.endswith(now["id"]) or (cancelled.get(path, 1e99) < began + min(took, 8) - 4 and now["status"] != "cancelled" and took > 4):
                    outcome = "STALE"
                if outcome.isupper():
                    wrong.append((outcome, node, round(began - BEGAN, 1), round(took, 1)))
                versions[path] = max(versions[path], now["version"])
            else:
                await asyncio.sleep(0.5)
            counts[outcome] += 1

    async def impatient(n):
        path, node = random.choice(paths), random.randrange(3)
        target, pause = f"{path}?after_version=999&wait=60s", random.choice([0, 0, 0.002, 0.05, 1, 3])
        try:
            if n % 4 and (link := caller.two.get(node)) and not link.transport.is_closing():
                stream = link.next
                link.send("GET", target, {"authorization": "Bearer " + cluster.key}, b"")
                pause and await asyncio.sleep(pause)
                link.transport.is_closing() or link.transport.write(frame(3, 0, stream, struct.pack(">I", 8)))
                link.end(stream)
            else:
                _, writer = await asyncio.wait_for(asyncio.open_connection("127.0.0.1", PORT + node), 2)
                writer.write(f"GET {target} HTTP/1.1\r\nHost: shop\r\nAuthorization: Bearer {cluster.key}\r\n\r\n".encode())
                await asyncio.sleep(pause)
                writer.close()
            counts["hung up"] += 1
        except OSError:
            pass

    async def cancel(n):
        if (await caller.send(n % 3, "POST", paths[n] + "/cancel", b"{}"))[0] == "ok":
            cancelled[paths[n]] = time.time()

    async def probe():
        seen = collections.Counter()

        async def poll(n):
            seen[(await caller.send(n % 3, "GET", random.choice(paths) + "?after_version=999&wait=1s"))[0]] += 1
        await at_rate(30, 2, poll)
        return dict(seen)
    tasks = [asyncio.create_task(work) for work in [*map(patient, range(600)), at_rate(200, 999, impatient, until=lambda: ended), at_rate(2, 290, cancel, until=lambda: ended)]]
    for fault, node in [("none", 0), ("kill", 2), ("pause", 0), ("stop", 1), ("pause", 2), ("kill", 0)]:
        started = crowd(cluster, cluster.all, [f"{path}?after_version=999&wait=60s" for path in paths], 60, connections=8, streams=1200)
        await asyncio.sleep(5)
        if fault == "stop":
            stopping[node] = 1e99
        if fault != "none":
            cluster.nodes[node].send_signal({"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "stop": signal.SIGTERM}[fault])
        for process, _ in started:
            await asyncio.sleep(random.random() * 0.7)
            process.kill()
        await asyncio.sleep(2)
        if fault == "pause":
            cluster.nodes[node].send_signal(signal.SIGCONT)
        elif fault != "none":
            await asyncio.to_thread(cluster.nodes[node].wait)
            stopping[node] = time.time() * (fault == "stop")
            cluster.launchers.pop(node, None)
            cluster.start(node)
        if not await asyncio.to_thread(cluster.becomes_ready, 60):
            return True, f"not ready after {fault}: {cluster.dead()}"
        await asyncio.sleep(3)
        say(fault, node, "then", await probe(), dict(counts), wrong[-4:], [cluster.heap(n) for n in cluster.all])
    ended = True
    await asyncio.gather(*tasks)
    errors = [line for n in cluster.all for line in cluster.log(n).splitlines() if "Exception" in line or "ERROR" in line]
    return bool(wrong or errors), f"{dict(counts)}, {len(cancelled)} cancellations, errors in the logs: {errors[:5]}"


def play():
    with Cluster(shards=6, flags=[]) as cluster:
        if FORMER:
            cluster.launchers = {0: FORMER, 1: FORMER, 2: FORMER}
        cluster.up()
        if FORMER:
            cluster.nodes[2].terminate()
            cluster.nodes[2].wait()
            del cluster.launchers[2]
            cluster.start(2)
            cluster.becomes_ready(60)
        return asyncio.run(run(cluster))


main(play)
