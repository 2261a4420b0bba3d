"""Gives a new cluster its old orders, and checks that it still has them."""

import json
import os
import random
import signal
import subprocess
import tempfile
import time
from collections import defaultdict
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple
from urllib.error import HTTPError

from cluster import TOOLS, Cluster, wait_for

ORDERS_A_CUSTOMER = 45


class Expected(NamedTuple):
    key: str
    total: int
    status: str
    sku: str


class Week(NamedTuple):
    """The old orders of a whole cluster. They end before `until`, which is in seconds since 1970."""

    orders: int
    customers: int
    until: int
    founded: int
    shards: int
    minute_millis: int = 60_000


def make(
    cluster: Cluster, orders: int, customers: int, sealed: bool, options: list[str], minute_millis: int = 60_000
) -> None:
    cluster.run("up", "--warm-up=0s", *options)
    notes = cluster.folder / "aged"
    notes.mkdir()
    made = {
        "customers": customers or orders // ORDERS_A_CUSTOMER,
        "from": iso(time.time() * 1000 - 1000),
        "orders": orders,
    }
    (notes / "made.json").write_text(json.dumps(made))
    seeded = cluster.load(500, 10)["accepted"]
    if orders == 0:
        return
    shards = len({shard for _, shard in cluster.indexes("commit_index")})
    folders = save_models(cluster, notes / "models.bin")
    until = int(datetime.fromisoformat(str(made["from"])).timestamp())
    week = Week(orders, int(made["customers"]), until, shards, shards, minute_millis)
    fill(folders, notes / "models.bin", week, notes, counted=True, unsealed=not sealed)
    cluster.run("up")
    expected = seeded + sum(count for _, count, _ in minutes(cluster))
    wait_for(lambda: accepted(cluster) == expected, 30)
    print(f"The cluster has {expected:,} orders of {made['customers']:,} customers")


def save_models(cluster: Cluster, file: Path) -> list[Path]:
    """Stops the cluster, and returns its nodes' folders."""
    await_checkpoints(cluster)
    for node in range(len(cluster.nodes())):
        cluster.stop(node, signal.SIGKILL)  # A new leader would write the counts again.
    cluster.run("down")
    folders = [Path(node["data_dir"]) for node in cluster.nodes()]
    run_java("Age", "models", ",".join(map(str, folders)), str(file))
    return folders


def make_models(file: Path) -> None:
    """Plays a short sale on a cluster of its own, and keeps only its orders."""
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder, "cluster"))
        make(cluster, 0, 100_000, True, ["--nodes=1", "--shards=1"])
        save_models(cluster, file)


def fill(
    folders: list[Path], models: Path, week: Week, notes: Path, *, counted: bool = False, unsealed: bool = False
) -> None:
    """Takes data folders, or folders that have some below them. Only a whole cluster at rest can be `counted`."""
    nodes = sorted(stores.parent for folder in folders for stores in folder.rglob("stores"))
    if not nodes:
        raise FileNotFoundError(f"no node's data is in {', '.join(map(str, folders))}")
    values = week._asdict() | {
        "untilMillis": week.until * 1000,
        "minuteMillis": week.minute_millis,
        "notes": notes,
        "counted": counted,
        "unsealed": unsealed,
    }
    run_java("Age", "fill", ",".join(map(str, nodes)), str(models), properties=values)


def await_checkpoints(cluster: Cluster) -> None:
    """The old orders are copies of those in the files, and nothing in the log may overwrite the shards' new counts."""
    time.sleep(5)
    wait_for(lambda: cluster.indexes("checkpoint_index") == cluster.indexes("commit_index"))


def run_java(name: str, *arguments: str, properties: dict[str, object] | None = None) -> None:
    """The class needs the storage package's own classes, so it is compiled beside the tools' build."""
    subprocess.run([TOOLS, "--version"], check=True, stdout=subprocess.DEVNULL)
    builds = [*TOOLS.parent.glob("lib"), *TOOLS.parent.glob("cli/target/builds/*/lib")]
    lib = max(builds, key=lambda path: path.stat().st_mtime)
    jdk = Path((lib.parent / "last-jdk").read_text().strip())
    native = os.pathsep.join(str(lib / "native" / end) for end in ("linux/amd64", "net/jpountz/util/linux/amd64"))
    with tempfile.TemporaryDirectory() as classes:
        source = Path(__file__).with_name(f"{name}.java")
        subprocess.run(
            [jdk / "bin/javac", "-proc:none", "-nowarn", "-d", classes, "-cp", f"{lib}/*", source], check=True
        )
        flags = [
            "-Xmx4g",
            "-XX:+UseParallelGC",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
        ]
        flags += [word for word in os.environ.get("LARKSPUR_JAVA_OPTS", "").split() if word.startswith("-Dlarkspur.")]
        flags += [f"-Dage.{key}={value}" for key, value in (properties or {}).items()]
        main = [f"-Djava.library.path={native}", "-cp", f"{classes}:{lib}/*", f"larkspur.storage.{name}"]
        subprocess.run([jdk / "bin/java", *flags, *main, *arguments], check=True)


def iso(millis: float) -> str:
    return datetime.fromtimestamp(millis / 1000, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def accepted(cluster: Cluster) -> int:
    return cluster.ask("/v1/cluster")["backlog"]["accepted"]


def minutes(cluster: Cluster) -> list[tuple[int, int, int]]:
    """Each minute's start, with its orders and the sum of their totals."""
    lines = (line.split() for line in (cluster.folder / "aged/minutes.txt").read_text().splitlines())
    return [(int(start), int(count), int(total)) for start, count, total in lines]


def sample(cluster: Cluster) -> dict[str, dict[str, Expected]]:
    """All the old orders of some customers, by customer and id."""
    orders: dict[str, dict[str, Expected]] = defaultdict(dict)
    for line in (cluster.folder / "aged/orders.txt").read_text().splitlines():
        customer, order, key, total, status, sku = line.split()
        orders[customer][order] = Expected(key, int(total), status.lower().removeprefix("status_"), sku)
    return orders


def check_minute(cluster: Cluster, patience: float | None = None) -> dict[str, float]:
    """Exports one minute, and compares its count and the sum of its totals."""
    start, count, total = random.choice(every := minutes(cluster))
    began = time.monotonic()
    span = [f"--accepted-from={iso(start)}", f"--accepted-before={iso(start + every[1][0] - every[0][0])}"]
    text = cluster.run("export", *span, timeout=patience)
    seconds = time.monotonic() - began
    orders = {order["id"]: order["total"] for order in map(json.loads, text.splitlines())}
    if (len(text.splitlines()), len(orders), sum(orders.values())) != (count, count, total):
        raise AssertionError(
            f"{iso(start)} has {len(orders)} orders for {sum(orders.values())}, and not {count} for {total}"
        )
    return {"orders": count, "seconds": round(seconds, 1)}


def check_customer(cluster: Cluster, customer: str, expected: dict[str, Expected]) -> None:
    path, found, cursor = f"/v1/customers/{customer}/orders", [], ""
    while cursor is not None:
        page = cluster.ask(f"{path}?cursor={cursor}")
        found += [order for order in page["orders"] if order["id"] <= max(expected)]
        cursor = page["next_cursor"]
    seen = [(order["id"], order["total"], order["status"], order["lines"][0]["sku"]) for order in found]
    if seen != [(order, *expected[order][1:]) for order in sorted(expected, reverse=True)]:
        raise AssertionError(f"{customer} has other old orders than it was given: {seen}")
    order = random.choice(found)
    if cluster.ask(f"{path}/{order['id']}")["total"] != order["total"]:
        raise AssertionError(f"{order['id']} reads otherwise than it is listed")
    if order["ship_to"] is not None:
        body = {"payment_token": "tok_aged", **{name: order[name] for name in ("lines", "currency", "ship_to")}}
        if repeat(cluster, path, body, expected[order["id"]].key) not in (order["id"], "key_expired"):
            raise AssertionError(f"the key of {order['id']} has made a second order")


def repeat(cluster: Cluster, path: str, body: object, key: str) -> str:
    """The id of the order that the key returns, or why it is refused."""
    try:
        return cluster.ask(path, body, {"Idempotency-Key": key})["id"]
    except HTTPError as refusal:
        return json.load(refusal)["code"]


def check(cluster: Cluster, customers: int = 200, exports: bool = True) -> None:
    """Has `verify` judge the loads' orders, and then checks a sample of the old ones."""
    made = json.loads((cluster.folder / "aged/made.json").read_text())
    print(cluster.run("verify", f"--accepted-from={made['from']}").splitlines()[-1])
    if made["orders"] > 0:
        orders = sample(cluster)
        chosen = random.sample(sorted(orders), min(customers, len(orders)))
        for customer in chosen:
            check_customer(cluster, customer, orders[customer])
        print(f"PASS: {sum(len(orders[customer]) for customer in chosen):,} old orders and {len(chosen)} of their keys")
        if exports:
            print("PASS: the totals of one minute", check_minute(cluster))
