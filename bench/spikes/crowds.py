"""Crowds that ask at a fixed rate whatever they are told, as callers do who retry every failure. They need h2load.

A crowd knows no routing map, and asks each node alike about the sale's first orders. Those are final by then, so no
replay, pass or cancellation takes effect, and the load's history stays complete.
"""

import itertools
import json
import random
import subprocess
from collections import Counter
from datetime import UTC, datetime

from cluster import Cluster

ORDER = "/v1/customers/{customer}/orders/{id}"
ROUTES = {
    "read": ("GET", ORDER),
    "list": ("GET", "/v1/customers/{customer}/orders"),
    "replay": ("POST", ORDER + "/replay"),
    "pass": ("POST", ORDER + "/waits/fraud/pass"),
    "cancel": ("POST", ORDER + "/cancel"),
    "waits": ("GET", "/v1/waits"),
    "letters": ("GET", "/v1/dead-letters"),
    "cluster": ("GET", "/v1/cluster"),
}
# For each node: its connections, and the requests that each may have open.
# The small shapes keep a node full and make no queue, which shows its capacity. Only `wide` has room for several times that in refusals.
SHAPES = {"h2": (64, 256), "wide": (64, 2048), "h1": (5000, 1), "small": (16, 128), "small-h1": (400, 1)}
FIRST_ORDERS_S = 4
WINDOW_S = 5


def first_orders(cluster: Cluster, began: int) -> list[dict[str, str]]:
    span = [datetime.fromtimestamp(second, UTC).isoformat() for second in (began, began + FIRST_ORDERS_S)]
    command = ["taskset", "-c", ",".join(map(str, cluster.load_cores)), cluster.larkspur, "export"]
    command += ["--url", cluster.url(0), "--operator-key", cluster.operator_key]
    lines = subprocess.check_output([*command, "--accepted-from", span[0], "--accepted-before", span[1]], stderr=subprocess.DEVNULL)
    orders = [order for order in map(json.loads, lines.splitlines()) if order["status"] in ("confirmed", "rejected")]
    return random.sample(orders, len(orders))


class Crowd:
    def __init__(self, cluster: Cluster, orders: list[dict[str, str]], words: str, second: int) -> None:
        route, rate, seconds, protocol, *_ = [*words.split(","), "h2"]
        method, path = ROUTES[route]
        connections, streams = SHAPES[protocol]
        self.name, self.seconds = f"{second}:crowd={words}", int(seconds)
        self.logs = [cluster.folder / f"crowd-{second}-{route}-{node}.tsv" for node in cluster.all]
        self.processes = []
        for node, log in zip(cluster.all, self.logs, strict=True):
            urls = log.with_suffix(".urls")
            urls.write_text("".join(cluster.url(node) + path.format_map(order) + "\n" for order in orders[node :: len(cluster.all)]))
            command = ["h2load", f"--input-file={urls}", f"--log-file={log}", f"--duration={seconds}", f"--clients={connections}"]
            command += [f"--max-concurrent-streams={streams}", f"--rps={int(rate) / len(cluster.all) / connections}"]
            command += [f"--header=:method: {method}", f"--header=authorization: Bearer {cluster.operator_key}"]
            self.processes.append(cluster.spawn("crowd", command + ["--h1"] * protocol.endswith("h1")))

    def line(self) -> str:
        """Waits for the crowd's end."""
        for process in self.processes:
            process.wait()
        rows = [tuple(map(int, line.split())) for log in self.logs for line in log.read_text().splitlines()]
        began = min(row[0] for row in rows)
        answers = [row for row in rows if is_answer(row[1])]
        by_second = Counter((start + micros - began) // 1_000_000 for start, _, micros in answers)
        totals = [0, *itertools.accumulate(by_second[second] for second in range(self.seconds))]
        least = min(after - before for before, after in zip(totals, totals[WINDOW_S:], strict=False)) / WINDOW_S
        statuses = Counter(status for _, status, _ in rows)
        return (
            f"{self.name} answered {len(answers) / self.seconds:.0f}/s, least {least:.0f}/s, p99 {p99_ms(answers)} ms, "
            f"others' p99 {p99_ms([row for row in rows if not is_answer(row[1])])} ms, "
            + " ".join(f"{status}x{count}" for status, count in sorted(statuses.items()))
        )


def is_answer(status: int) -> bool:
    """Anything but a refusal for overload or a failure. A broken stream has the status -1."""
    return 200 <= status < 500 and status != 429


def p99_ms(rows: list[tuple[int, ...]]) -> int:
    return sorted(micros for _, _, micros in rows)[len(rows) * 99 // 100] // 1000 if rows else 0
