"""Takes a new cluster through many days' sealing, purges, backups, archiving and erasures, with a day scaled to about 45 s."""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import old_orders
from cluster import Cluster, size_of

RATE = 200
DAY_SECONDS = 45
CUTS_A_DAY = 24
SHARDS = 2
BYTES_AN_ORDER = 260

# Once archiving has begun the nodes hold about three days. The margin allows for a sweep and a purge that are both nearly due.
DAYS_UNTIL_LEVEL = 5
MOST_GROWTH = 1.5


def soak(cluster: Cluster, days: int, options: list[str]) -> None:
    cut_bytes = RATE * DAY_SECONDS * BYTES_AN_ORDER // SHARDS // CUTS_A_DAY
    os.environ["LARKSPUR_JAVA_OPTS"] = f"{os.environ.get('LARKSPUR_JAVA_OPTS', '')} -Dlarkspur.cutBytes={cut_bytes}"
    archive, backup = cluster.folder / "archive", cluster.folder / "backup"
    for place in (archive, backup):
        place.mkdir(mode=0o700, parents=True)
    times = ["--archive-after=2m", "--key-window=1m", "--erase-within=1m", "--backup-keep=1m"]
    places = [f"--archive={archive}", f"--backup={backup}", f"--shards={SHARDS}"]
    old_orders.make(cluster, 0, RATE * DAY_SECONDS * days // 5, True, [*places, *times, *options])
    held, late = [], []
    with ThreadPoolExecutor() as threads:
        load = threads.submit(cluster.load, RATE, days * DAY_SECONDS, "after-sales")
        began = time.monotonic()
        for day in range(1, days + 1):
            fault = strike(cluster, day)
            time.sleep(max(0, began + day * DAY_SECONDS - time.monotonic()))
            rows = [size_of(folder) for folder in cluster.stores(0).glob("orders-*/rows")]
            held.append(sum(rows))
            late.append(max(cluster.metric("larkspur_purge_age_ratio")))
            bases = sum(size_of(folder) for folder in backup.glob("*/*/*/bases"))
            print(
                f"day {day}, {fault}: rows {held[-1] >> 10} KiB, bases {bases >> 10} KiB, archive {size_of(archive) >> 10} KiB,"
                f" resident {max(cluster.resident_mib())} MiB, last purge {late[-1]:.2f} of erase-within ago",
                flush=True,
            )
        print(f"{load.result()['accepted']:,} orders")
    old_orders.check(cluster)
    if max(held[DAYS_UNTIL_LEVEL:], default=0) > MOST_GROWTH * max(held[:DAYS_UNTIL_LEVEL]):
        raise AssertionError("the nodes' rows have gone on growing")
    if max(late) > 1:
        raise AssertionError("a purge has been late")
    for step in (["down"], ["restore", f"--from={backup}"], ["up"], ["recover", "--replay"]):
        cluster.run(*step)
    old_orders.check(cluster)
    print("PASS: the soak run")


def strike(cluster: Cluster, day: int) -> str:
    """Every other day a node is killed, and every second time it also loses its disk."""
    if day % 2 == 1:
        return "no fault"
    node, wipes = day // 2 % len(cluster.nodes()), day % 4 == 0
    cluster.stop(node, signal.SIGKILL)
    if wipes:
        shutil.rmtree(cluster.nodes()[node]["data_dir"])
    cluster.start(node)
    return f"node {node} {'wiped' if wipes else 'killed'}"
