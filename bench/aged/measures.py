"""What old orders cost a running cluster. Each function returns its figures."""

import json
import random
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import old_orders
from cluster import Cluster, size_of, wait_for
from keeping_up import keep_up

Figures = dict[str, object]
MIB = 1 << 20
EXPORT_PATIENCE_SECONDS = 30


def start(cluster: Cluster, _rate: int, _seconds: int) -> Figures:
    """Restarts each node in turn, with a cold page cache."""
    times = []
    for node in range(len(cluster.nodes())):
        cluster.stop(node)
        cluster.evict()
        times.append(round(cluster.start(node), 1))
    return {"seconds": times}


def sale(cluster: Cluster, rate: int, seconds: int) -> Figures:
    """The nodes' CPU for an order of `flash`, after a warm-up at half the rate."""
    cluster.load(rate // 2, seconds)
    before = cluster.usage()
    result = cluster.load(rate, seconds)
    spent = cluster.usage() - before
    return {
        "cpu_us": spent["all", "micros"] // result["accepted"],
        "loop_us": spent["loop", "micros"] // result["accepted"],
        "readers_us": spent["reads", "micros"] // result["accepted"],
        "p99_ms": {kind: result["latency"][kind]["p99_ms"] for kind in ("accept", "read", "list")},
        "not_accepted": result["offered"] - result["accepted"],
        "index_mib": int(max(cluster.metric("larkspur_index_cache_bytes"))) // MIB,
        "resident_mib": max(cluster.resident_mib()),
    }


def cold_sale(cluster: Cluster, rate: int, seconds: int) -> Figures:
    """The same from an empty page cache, since a node with 4 GiB can cache only a fiftieth of a week's orders."""
    cluster.evict()
    return sale(cluster, rate, seconds)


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


def uncached_sale(cluster: Cluster, rate: int, seconds: int) -> Figures:
    """A sale during which no file stays cached, so that a small store is as cold as a full one."""
    with cold(cluster, Counter()):
        return sale(cluster, rate, seconds)


def reads(cluster: Cluster, rate: int, seconds: int) -> Figures:
    """The reading threads' calls with a cold page cache, which are the requests' disk reads."""
    count = json.loads((cluster.folder / "aged/made.json").read_text())["customers"]

    def lists(pages: int) -> None:
        for _ in range(pages):
            cluster.text(f"/v1/customers/customer-{random.randint(1, count)}/orders?limit=20")

    lists(2000)
    by_orders: Counter[tuple[str, str]] = Counter()
    by_lists: Counter[tuple[str, str]] = Counter()
    with cold(cluster, by_orders):
        orders = cluster.load(rate, seconds, "plain")["accepted"]
    with cold(cluster, by_lists):
        lists(1000)
    return {
        "an_order": round(by_orders["reads", "reads"] / orders, 3),
        "a_page": round(by_lists["reads", "reads"] / 1000, 1),
        "loop_kib_from_disk": (by_orders + by_lists)["loop", "from_disk"] >> 10,
    }


def export(cluster: Cluster, _rate: int, _seconds: int) -> Figures:
    cluster.evict()
    before = cluster.usage()
    try:
        figures = old_orders.check_minute(cluster, EXPORT_PATIENCE_SECONDS)
    except subprocess.TimeoutExpired:
        return {"seconds": f"over {EXPORT_PATIENCE_SECONDS}"}
    spent = cluster.usage() - before
    return {
        **figures,
        "loop_cpu_s": round(spent["loop", "micros"] / 1e6, 1),
        "loop_kib_from_disk": spent["loop", "from_disk"] >> 10,
    }


def rejoin(cluster: Cluster, node: int) -> Figures:
    """Starts the node, and waits until it has all that the first one has."""
    wanted = {shard: index for (holder, shard), index in cluster.indexes("commit_index").items() if holder == 0}
    began = time.monotonic()
    cluster.start(node)
    wait_for(
        lambda: all(cluster.indexes("commit_index").get((node, shard), -1) >= at for shard, at in wanted.items()),
        3600,
        0.5,
    )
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
    """The last node loses its disk, and its peers' files are not in the page cache."""
    node = len(cluster.nodes()) - 1
    cluster.stop(node, signal.SIGKILL)
    shutil.rmtree(cluster.nodes()[node]["data_dir"])
    cluster.evict()
    return rejoin(cluster, node)


def archive(cluster: Cluster, _rate: int, seconds: int) -> Figures:
    """Has the oldest day archived, watches that for a while, and restarts the first node. The sweep then goes on."""
    place = cluster.folder / "archive"
    place.mkdir(mode=0o700, exist_ok=True)
    age_minutes = int(time.time() // 60) - old_orders.minutes(cluster)[24 * 60][0] // 60_000
    word = ["archive-keeps-copies=true"] if "archive_keeps_copies" in cluster.ask("/v1/settings") else []
    cluster.run("settings", f"archive={place}", f"archive-after={age_minutes}m", *word)

    def archived() -> int:
        return int(sum(cluster.metric("larkspur_archive_orders_total")))

    cluster.evict()
    wait_for(archived)
    first, before = archived(), cluster.usage()
    time.sleep(seconds)
    orders, spent = archived() - first, cluster.usage() - before
    cluster.stop(0)
    cluster.start(0)
    others = archived()
    return {
        "orders_a_second": orders // seconds,
        "cpu_us": spent["all", "micros"] // orders,
        "loop_us": spent["loop", "micros"] // orders,
        "loop_bytes_from_disk": spent["loop", "from_disk"] // orders,
        "seconds_until_resumed": round(wait_for(lambda: archived() > others), 1),
    }


def erase(cluster: Cluster, _rate: int, _seconds: int) -> Figures:
    """Erases one customer with `erase-within=2m`, and counts what the nodes write until the archive has been swept."""
    logs = [Path(node["log"]) for node in cluster.nodes()]

    def sweeps() -> int:
        return sum(log.read_text().count("Swept the archive") for log in logs)

    customer = random.choice(sorted(old_orders.sample(cluster)))
    cluster.run("settings", "archive-after=1000h", "erase-within=2m")
    earlier, before, began = sweeps(), cluster.usage(), time.monotonic()
    cluster.ask(f"/v1/customers/{customer}/erase", {})
    answered = time.monotonic() - began
    wait_for(lambda: sweeps() > earlier)
    spent = cluster.usage() - before
    cluster.run("settings", "erase-within=24h")
    return {"seconds_until_202": round(answered, 1), "written_mib": spent["all", "written"] // MIB}


def backup(cluster: Cluster, rate: int, seconds: int) -> Figures:
    """Turns the backup on, and counts one copy of what its bases store during a load. There is a base a minute."""
    place = cluster.folder / "backup"
    place.mkdir(mode=0o700)
    parts: dict[Path, int] = {}

    def stored() -> int:
        parts.update(
            {part: part.stat().st_size for part in place.glob("*/*/*/bases/*/part-*.copy") if part not in parts}
        )
        return sum(parts.values())

    cluster.run("settings", f"backup={place}", "backup-keep=1m")
    wait_for(
        lambda: all(
            node["backup"]["store"] and not node["backup"]["groups_without_base"]
            for node in cluster.ask("/v1/cluster")["nodes"]
        )
    )
    first, rows = stored(), size_of(cluster.stores(0))
    with ThreadPoolExecutor() as threads:
        load = threads.submit(cluster.load, rate, seconds, "plain")
        wait_for(lambda: stored() and load.done(), 3600, 2)
    return {
        "orders": load.result()["accepted"],
        "first_base_mib": first // MIB,
        "later_bases": len({part.parent for part in parts}) - len(list(cluster.stores(0).glob("orders-*"))),
        "later_bases_mib": (stored() - first) // MIB,
        "new_rows_mib": (size_of(cluster.stores(0)) - rows) // MIB,
    }


def restore(cluster: Cluster, rate: int, seconds: int, options: tuple[str, ...] = ()) -> Figures:
    """Kills all nodes in the last second of a load, and restores the backup that the measure `backup` has made.

    Times count from the start of the restore.
    """
    with ThreadPoolExecutor() as threads:
        load = threads.submit(cluster.load, rate, seconds, "plain")
        goal = old_orders.accepted(cluster) + rate * (seconds - 1)
        wait_for(lambda: load.done() or old_orders.accepted(cluster) >= goal)
        for node in range(len(cluster.nodes())):
            cluster.stop(node, signal.SIGKILL)
    cluster.run("down")
    for node in cluster.nodes():
        shutil.rmtree(node["data_dir"])
    began = time.monotonic()
    figures: Figures = {}

    def is_open() -> bool:
        return all(shard["phase"] == "open" for shard in cluster.ask("/v1/recovery")["shards"])

    def note(name: str) -> None:
        figures[name] = round(time.monotonic() - began, 1)

    cluster.run("restore", f"--from={cluster.folder / 'backup'}", *options)
    note("restored_s")
    figures["copied_mib"] = size_of(cluster.stores(0)) // MIB
    cluster.run("up", f"--backup={cluster.folder / 'backup'}")
    with ThreadPoolExecutor() as threads:
        recovery = threads.submit(cluster.run, "recover", "--no-replay")
        wait_for(lambda: recovery.done() or is_open())
        if not is_open():
            recovery.result()
        note("open_s")
        figures["undecided"] = sum(shard["undecided"] for shard in cluster.ask("/v1/recovery")["shards"])
        load = threads.submit(cluster.load, rate, 10, "plain")
        wait_for(
            lambda: (
                not any(
                    next(cluster.stores(node).glob("*/rows/absent.list"), None) for node in range(len(cluster.nodes()))
                )
            ),
            3600,
        )
        note("whole_s")
        recovery.exception()
    cluster.run("recover", "--replay")
    result = load.result()
    return {
        **figures,
        "rows_mib": size_of(cluster.stores(0)) // MIB,
        "then_not_accepted": result["offered"] - result["accepted"],
        "then_p99_ms": result["latency"]["accept"]["p99_ms"],
    }


def restore_early(cluster: Cluster, rate: int, seconds: int) -> Figures:
    return restore(cluster, rate, seconds, ("--open-early",))


ALL: dict[str, Callable[[Cluster, int, int], Figures]] = {
    each.__name__: each
    for each in (
        start,
        sale,
        cold_sale,
        uncached_sale,
        reads,
        export,
        away,
        rebuild,
        archive,
        erase,
        keep_up,
        backup,
        restore,
        restore_early,
    )
}
