"""Records what one machine of `bench/fleet` does. Seconds count from the load's start.

machine.csv has a row for each second, with the seconds of CPU and disk for each use, and the bytes and packets.
nodes.csv has a row for each node every five seconds, from its metrics. stats.txt has a provider's counts of calls.
"""

import csv
import os
import signal
import ssl
import subprocess
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from threading import Thread
from urllib.request import Request, urlopen

STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
THREADS = {"loop": "loop", "C1 Comp": "compiler", "C2 Comp": "compiler", "GC Thread": "gc", "VM Thread": "gc"}
OF_PROCESSES = ("process", "process_system", "loop", "loop_system", "loop_queued", "compiler", "gc")
ACCEPTS = 'larkspur_http_requests_seconds_{}{{method="POST",route="/v1/customers/{{customer}}/orders",status="202"{}'
# Each column adds up the metrics that begin so.
METRICS = {
    "accepted": "larkspur_orders_accepted_total",
    "settled": "larkspur_orders_settled_total",
    "backlog": "larkspur_backlog_orders",
    "unready": "larkspur_replicas_unready",
    "busy": "larkspur_loop_busy_ratio",
    "archived": "larkspur_archive_orders_total",
    "backup_lag": "larkspur_backup_lag_seconds",
    "answers": ACCEPTS.format("count", "}"),
    "answers_seconds": ACCEPTS.format("sum", "}"),
    "answers_in_50_ms": ACCEPTS.format("bucket", ',le="0.05"'),
}
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")


def family(pid: int) -> list[int]:
    """A process and its children, which are a whole machine's nodes."""
    children = []
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with suppress(OSError):
            children += [int(child) for child in (task / "children").read_text().split()]
    return [pid, *children]


def user_and_system(folder: Path) -> tuple[float, float]:
    stat = (folder / "stat").read_text().rpartition(")")[2].split()
    return int(stat[11]) / TICKS_A_SECOND, int(stat[12]) / TICKS_A_SECOND


def cpu_of(pid: int) -> Counter[str]:
    user, system = user_and_system(Path(f"/proc/{pid}"))
    now = Counter(process=user + system, process_system=system)
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):  # The thread has ended.
            name = (task / "comm").read_text()
            for kind in (kind for prefix, kind in THREADS.items() if name.startswith(prefix)):
                running, queued, _ = (int(nanos) / 1e9 for nanos in (task / "schedstat").read_text().split())
                now[kind] += running
                if kind == "loop":
                    now.update(loop_queued=queued, loop_system=user_and_system(task)[1])
    return now


def disk() -> dict[str, float]:
    """Of the device that has written the most."""
    rows = [[int(count) for count in line.split()[3:]] for line in Path("/proc/diskstats").read_text().splitlines()]
    row = max(rows, key=lambda counts: counts[6])
    return {"disk_busy": row[9] / 1000, "disk_read": row[2] * 512, "disk_written": row[6] * 512, "flushes": row[15]}


def network() -> dict[str, float]:
    """Of the device that has sent the most, since a tunnel's traffic passes two."""
    lines = Path("/proc/net/dev").read_text().splitlines()[2:]
    row = max(([int(count) for count in line.split(":")[1].split()] for line in lines), key=lambda counts: counts[8])
    return {"bytes": row[0] + row[8], "packets": row[1] + row[9]}


def counters(pid: int) -> tuple[dict[str, float], int]:
    """The totals since the machine or the processes started, and the MiB that those hold."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    machine = {state: int(count) / TICKS_A_SECOND for state, count in zip(STATES, ticks, strict=False)}
    spent, pages = Counter(), 0
    for member in family(pid):
        with suppress(OSError):  # It has ended.
            spent.update(cpu_of(member))
            pages += int(Path(f"/proc/{member}/statm").read_text().split()[1])
    now = machine | {name: spent[name] for name in OF_PROCESSES} | network() | disk()
    return now, pages * os.sysconf("SC_PAGE_SIZE") >> 20


class Recorder:
    def __init__(self, out: Path, start_at: int, ca: Path | None) -> None:
        self.out = out
        self.start_at = start_at
        self.trust = ssl.create_default_context(cafile=ca) if ca else None

    def watch(self, process: subprocess.Popen[bytes]) -> None:
        """Records each second until the process ends."""
        try:
            with (self.out / "machine.csv").open("a", buffering=1) as file:
                before, _ = counters(process.pid)
                rows = csv.writer(file)
                if file.tell() == 0:
                    rows.writerow(["second", "resident_mib", *before])
                while process.poll() is None:
                    second = self.wait_for_next(1)
                    now, resident_mib = counters(process.pid)
                    rows.writerow(
                        [second - 1, resident_mib, *(max(0, round(now[name] - before[name], 3)) for name in now)]
                    )
                    before = now
        finally:
            if process.poll() is None:
                for member in family(process.pid):
                    os.kill(member, signal.SIGKILL)

    def follow_nodes(self, urls: list[str], operator_key: str) -> None:
        Thread(target=self.record_nodes, args=(urls, operator_key), daemon=True).start()

    def follow_provider(self, url: str) -> None:
        """All regions' counts of calls show whether the nodes stampede a provider."""
        Thread(target=self.record_provider, args=(url,), daemon=True).start()

    def record_nodes(self, urls: list[str], operator_key: str) -> None:
        with (self.out / "nodes.csv").open("a", buffering=1) as file:
            rows = csv.writer(file)
            if file.tell() == 0:
                rows.writerow(["second", "node", "leads", *METRICS])
            while True:
                second = self.wait_for_next(5)
                for place, url in enumerate(urls):
                    with suppress(OSError):
                        lines = self.get(f"{url}/metrics", {"Authorization": f"Bearer {operator_key}"}).splitlines()
                        leads = sum(
                            line.startswith("larkspur_backlog_limit") and float(line.split()[-1]) > 0 for line in lines
                        )
                        sums = (
                            sum(float(line.split()[-1]) for line in lines if line.startswith(name))
                            for name in METRICS.values()
                        )
                        rows.writerow([second, place, leads, *(round(value, 3) for value in sums)])

    def record_provider(self, url: str) -> None:
        with (self.out / "stats.txt").open("a", buffering=1) as file:
            while True:
                second = self.wait_for_next(1)
                with suppress(OSError):
                    print(second, self.get(f"{url}/sim/stats", {}).strip(), file=file)

    def get(self, url: str, headers: dict[str, str]) -> str:
        with urlopen(Request(url, headers=headers), timeout=5, context=self.trust) as answer:
            return answer.read().decode()

    def wait_for_next(self, period: int) -> int:
        time.sleep(period - (time.time() - self.start_at) % period)
        return round(time.time() - self.start_at)
