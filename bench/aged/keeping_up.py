"""Lets the days of a shrunken week fall due for the archive beside a load, and erases customers from that archive.

It is for one node with one shard, which is killed in the middle of both. `make --orders 2120000 --minute-millis 70`
gives days of 101 s, so that 3,000 orders fall due each second. `verify` fails afterwards: the erasures' notes
lead it to old orders, for which no provider has had a call.
"""

import json
import random
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import old_orders
from cluster import Cluster, size_of, wait_for

Figures = dict[str, object]
DAYS = 6
DAY_OF_THE_KILL = 3
ERASED_AROUND_THE_KILL = 100


def keep_up(cluster: Cluster, rate: int, seconds: int) -> Figures:
    """The load comes in runs of `seconds`. Archiving keeps up if the orders that wait do not grow."""
    for name in ("archive", "backup"):
        (cluster.folder / name).mkdir(mode=0o700)
    cluster.run("settings", f"backup={cluster.folder / 'backup'}")
    customers = random.sample(sorted(old_orders.sample(cluster)), 1 + ERASED_AROUND_THE_KILL)
    with selling(cluster, rate, seconds) as sales:
        days = archive_days(cluster)
    print("sale", json.dumps(sales), flush=True)
    cluster.run("settings", "archive-after=1000h")
    one, many = erase(cluster, customers[:1], kills=False), erase(cluster, customers[1:], kills=True)
    return {"days": days, "sale": sales, "one_erasure": one, "many_erasures": many}


@contextmanager
def selling(cluster: Cluster, rate: int, seconds: int) -> Iterator[Figures]:
    figures: Figures = {}
    results = []
    is_open = True

    def sell() -> None:
        while is_open:
            results.append(cluster.load(rate, seconds))

    with ThreadPoolExecutor() as threads:
        before = old_orders.accepted(cluster)
        sale = threads.submit(sell)
        try:
            wait_for(lambda: sale.done() or old_orders.accepted(cluster) > before + rate)
            yield figures
        finally:
            is_open = False
        sale.result()
    figures["not_accepted"] = sum(result["offered"] - result["accepted"] for result in results)
    figures["accept_p99_ms"] = max(result["latency"]["accept"]["p99_ms"] for result in results)


def archived(cluster: Cluster) -> int:
    return int(sum(cluster.metric("larkspur_archive_orders_total")))


def files(cluster: Cluster) -> set[Path]:
    return set(cluster.folder.glob("archive/*/orders/**/*.zst"))


def archive_days(cluster: Cluster) -> list[Figures]:
    """The orders of whole runs of sealed files leave together, so the number that wait rises and falls."""
    minutes = old_orders.minutes(cluster)
    first, day_seconds = minutes[0][0] / 1000, (minutes[24 * 60][0] - minutes[0][0]) / 1000
    age = round(time.time() - first - 0.9 * day_seconds)
    cluster.run("settings", f"archive={cluster.folder / 'archive'}", f"archive-after={age}s")
    days: list[Figures] = []
    before_the_kill = 0
    for day in range(1, DAYS + 1):
        figures: Figures = {}
        counts, waiting = [before_the_kill + archived(cluster)], []
        while time.time() < first + age + (day + 0.95) * day_seconds:
            time.sleep(1)
            due = sum(count for start, count, _ in minutes if start / 1000 < time.time() - age)
            counts.append(before_the_kill + archived(cluster))
            waiting.append(due - counts[-1])
            if day == DAY_OF_THE_KILL and not before_the_kill and counts[-1] - counts[0] > counts[0] / (day - 1) / 2:
                before_the_kill = counts[-1]
                cluster.stop(0, signal.SIGKILL)
                figures["seconds_until_ready"] = round(cluster.start(0), 1)
                figures["seconds_more_until_resumed"] = round(wait_for(lambda: archived(cluster)), 1)
        busy = [second for second in range(1, len(counts)) if counts[second] > counts[second - 1]]
        figures |= {
            "archived": counts[-1] - counts[0],
            "sweep_seconds": busy[-1] - busy[0] + 1 if busy else 0,
            "due_and_waiting": [min(waiting), max(waiting)],
            "files": len(files(cluster)),
        }
        print(f"day {day}", json.dumps(figures), flush=True)
        days.append(figures)
    return days


def erase(cluster: Cluster, customers: list[str], kills: bool) -> Figures:
    """A sweep is due twice in `erase-within`, so lowering that starts one."""
    log = Path(cluster.nodes()[0]["log"])
    earlier, sweeps, began = files(cluster), log.read_text().count("Swept the archive"), time.monotonic()
    for customer in customers:
        cluster.ask(f"/v1/customers/{customer}/erase", {})
    figures: Figures = {"seconds_until_202": round((time.monotonic() - began) / len(customers), 2)}
    cluster.run("settings", "erase-within=1m")
    wait_for(lambda: files(cluster) - earlier)
    began = time.monotonic()
    if kills:
        wait_for(lambda: len(earlier - files(cluster)) > len(earlier) // 3)
        cluster.stop(0, signal.SIGKILL)
        replaced = files(cluster) - earlier
        figures["replaced_before_the_kill"] = len(replaced)
        figures["seconds_until_ready"] = round(cluster.start(0), 1)
        figures["seconds_more_until_resumed"] = round(wait_for(lambda: files(cluster) - earlier - replaced), 1)
    wait_for(lambda: log.read_text().count("Swept the archive") > sweeps)
    figures["sweep_seconds"] = round(time.monotonic() - began, 1)
    if kills:
        figures["replaced_twice"] = len(replaced - files(cluster))
    cluster.run("settings", "erase-within=24h")
    for customer in customers:
        if any(order["ship_to"] for order in cluster.ask(f"/v1/customers/{customer}/orders?limit=100")["orders"]):
            raise AssertionError(f"{customer} still has an address")
    return figures | {
        "files": len(earlier),
        "archive_mib": size_of(cluster.folder / "archive") >> 20,
        "files_replaced": len(earlier - files(cluster)),
        "kib_written_to_the_archive": sum(file.stat().st_size for file in files(cluster) - earlier) >> 10,
    }
