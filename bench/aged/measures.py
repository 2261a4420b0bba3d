"""What old orders cost a running cluster. Each function returns its figures."""

import json
import random
import shutil
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import old_orders
from cluster import Cluster, size_of, wait_for

Figures = dict[str, object]
MIB = 1 << 20


def start(cluster: Cluster, _rate: int, _seconds: int) -> Figures:
    """Restarts the last node three times, with a cold page cache."""
    node, times = len(cluster.nodes()) - 1, []
    for _ in range(3):
        cluster.stop(node)
        cluster.evict()
        times.append(round(cluster.start(node), 1))
    return {"seconds": times, "resident_mib": cluster.resident_mib()}


def sale(cluster: Cluster, rate: int, seconds: int) -> Figures:
    """The nodes' CPU for an order of `flash`, after a warm-up of the same length."""
    cluster.load(rate, seconds)
    before = cluster.usage()
    result = cluster.load(rate, seconds)
    spent = cluster.usage() - before
    return {
        "cpu_us": spent["all", "micros"] // result["accepted"],
        "loop_us": spent["loop", "micros"] // result["accepted"],
        "p99_ms": {kind: times["p99_ms"] for kind, times in result["latency"].items() if times},
        "refused_or_unknown": result["offered"] - result["accepted"],
        "index_mib": [int(held) // MIB for held in cluster.metric("larkspur_index_cache_bytes")],
        "resident_mib": cluster.resident_mib(),
    }


@contextmanager
def cold(cluster: Cluster, spent: Counter[tuple[str, str]]) -> Iterator[None]:
    """Evicts the files twice a second, and adds up what the nodes use meanwhile."""
    done = threading.Event()

    def evict() -> None:
        while not done.wait(0.5):
            cluster.evict()

    cluster.evict()
    evictor = threading.Thread(target=evict)
    before = cluster.usage()
    evictor.start()
    try:
        yield
    finally:
        done.set()
        evictor.join()
    spent.update(cluster.usage() - before)


def reads(cluster: Cluster, rate: int, seconds: int) -> Figures:
    """The reading threads' calls with a cold page cache, which are the requests' disk reads."""
    count = json.loads((cluster.folder / "aged/made.json").read_text())["customers"]

    def lists(pages: int) -> None:
        for _ in range(pages):
            cluster.text(f"/v1/customers/customer-{random.randint(1, count)}/orders?limit=20")

    lists(5000)
    by_orders: Counter[tuple[str, str]] = Counter()
    by_lists: Counter[tuple[str, str]] = Counter()
    with cold(cluster, by_orders):
        orders = cluster.load(rate, seconds, "plain")["accepted"]
    with cold(cluster, by_lists):
        lists(2000)
    return {
        "an_order": round(by_orders["reads", "reads"] / orders, 3),
        "a_page": round(by_lists["reads", "reads"] / 2000, 1),
        "loop_kib_from_disk": (by_orders + by_lists)["loop", "from_disk"] >> 10,
    }


def export(cluster: Cluster, _rate: int, _seconds: int) -> Figures:
    cluster.evict()
    before = cluster.usage()
    figures = old_orders.check_minute(cluster)
    spent = cluster.usage() - before
    return {**figures, "loop_cpu_s": spent["loop", "micros"] / 1e6, "loop_kib_from_disk": spent["loop", "from_disk"] >> 10}


def rejoin(cluster: Cluster, node: int) -> Figures:
    """Starts the node, and waits until it has all that the first one has."""
    wanted = {shard: index for (holder, shard), index in cluster.indexes("commit_index").items() if holder == 0}
    began = time.monotonic()
    cluster.start(node)
    wait_for(lambda: all(cluster.indexes("commit_index").get((node, shard), -1) >= at for shard, at in wanted.items()), 3600)
    seconds = time.monotonic() - began
    written = int(Path(f"/proc/{cluster.pid(node)}/io").read_text().split("write_bytes: ")[1].split()[0]) // MIB
    return {"seconds": round(seconds, 1), "written_mib": written, "mib_a_second": round(written / seconds)}


def away(cluster: Cluster, rate: int, seconds: int) -> Figures:
    """The last node misses a load. For an hour's absence, give each shard 450,000 orders."""
    node = len(cluster.nodes()) - 1
    cluster.stop(node, signal.SIGKILL)
    missed = cluster.load(rate, seconds, "plain")["accepted"]
    return {"missed_orders": missed, **rejoin(cluster, node)}


def rebuild(cluster: Cluster, _rate: int, _seconds: int) -> Figures:
    """The last node loses its disk."""
    node = len(cluster.nodes()) - 1
    cluster.stop(node, signal.SIGKILL)
    shutil.rmtree(cluster.nodes()[node]["data_dir"])
    return rejoin(cluster, node)


def archive(cluster: Cluster, _rate: int, _seconds: int) -> Figures:
    """Archives the oldest day, and restarts the first node half-way."""
    place = cluster.folder / "archive"
    place.mkdir(mode=0o700, exist_ok=True)
    age_minutes = int(time.time() // 60) - old_orders.minutes(cluster)[24 * 60][0] // 60_000
    due = sum(count for _, count, _ in old_orders.minutes(cluster)[: 24 * 60])
    began, before = time.monotonic(), cluster.usage()
    cluster.run("settings", f"archive={place}", f"archive-after={age_minutes}m", "archive-keeps-copies=true")

    def archived() -> int:
        return int(sum(cluster.metric("larkspur_archive_orders_total")))

    wait_for(lambda: archived() >= due // 2, 3600)
    half, seconds, spent = archived(), time.monotonic() - began, cluster.usage() - before
    first = int(cluster.metric("larkspur_archive_orders_total")[0])
    cluster.stop(0)
    cluster.start(0)
    resumed = wait_for(lambda: archived() + first > half + 1000, 3600)
    wait_for(lambda: archived() + first >= 0.98 * due, 3600)
    return {
        "orders_a_second": round(half / seconds),
        "cpu_us": spent["all", "micros"] // half,
        "loop_us": spent["loop", "micros"] // half,
        "loop_bytes_from_disk": spent["loop", "from_disk"] // half,
        "seconds_until_resumed": round(resumed, 1),
        "archive_bytes_an_order": size_of(place) // due,
    }


ALL: dict[str, Callable[[Cluster, int, int], Figures]] = {
    each.__name__: each for each in (start, sale, reads, export, away, rebuild, archive)
}
