#!/usr/bin/env python3
"""Kills real nodes in the middle of seals, splits, erasures and repairs, and damages their sealed files, under load. Takes a new folder."""

import hashlib
import os
import random
import signal
import sys
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "bench/aged"))
import old_orders
from cluster import Cluster, wait_for

ALL = (0, 1, 2)
cluster = Cluster(Path(sys.argv[1]))
random.seed(sys.argv[2] if len(sys.argv) > 2 else 1)


def files(node: int, pattern: str) -> list[Path]:
    return sorted(cluster.stores(node).glob(pattern))


def kill_when(moment: str, condition: Callable[[], object], nodes: tuple[int, ...]) -> None:
    deadline = time.monotonic() + 60
    while not (met := condition()) and time.monotonic() < deadline:
        time.sleep(0.001)
    for node in nodes:
        os.kill(cluster.pid(node), signal.SIGKILL)
    print(f"killed {nodes} {'' if met else 'WITHOUT MEETING '}{moment}", flush=True)
    for node in nodes:
        if node in cluster.started:
            cluster.started.pop(node).wait()
        wait_for(lambda node=node: not Path(f"/proc/{cluster.pid(node)}/exe").exists())
    with ThreadPoolExecutor() as starts:
        for node in nodes:
            starts.submit(cluster.start, node)
            time.sleep(0.5)  # Each start rewrites cluster.json.


def holding(secret: str, pattern: str = "**/*") -> list[Path]:
    def holds(path: Path) -> bool:
        try:
            return secret.encode() in path.read_bytes()
        except OSError:
            return False

    return [path for path in (cluster.folder / "data").glob(f"node-*/{pattern}") if holds(path)]


def place(customer: str) -> str:
    """Returns a text in its address that no compression hides."""
    secret = "".join(random.sample("QZXJVKWqzxjvkw#%&", 12))
    address = {"name": "A", "line1": secret, "city": "B", "postal_code": "1", "country": "US"}
    order = {"lines": [{"sku": "TEAPOT-1", "quantity": 1, "unit_price": 5}], "currency": "USD", "payment_token": "tok", "ship_to": address}
    cluster.ask(f"/v1/customers/{customer}/orders", order, {"Idempotency-Key": str(uuid.uuid4())})
    return secret


def is_sound(path: Path) -> bool:
    return path.name == f"sealed-{hashlib.sha256(path.read_bytes()).hexdigest()[:32]}.sst"


def largest(node: int, rank: int) -> Path:
    while True:
        try:
            return sorted(files(node, "orders-*/rows/sealed-*"), key=lambda path: -path.stat().st_size)[rank]
        except FileNotFoundError:
            pass


def flip(path: Path) -> None:
    with path.open("r+b") as file:
        file.seek(os.path.getsize(path) // 3)
        file.write(b"\xff\x00\xff\x00")
    print(f"damaged {path.relative_to(cluster.folder)}", flush=True)


def strike(secrets: dict[str, str]) -> None:
    kill_when("in a seal", lambda: files(0, "orders-*/rows/*.partial"), (0,))
    kill_when("in a seal", lambda: files(1, "orders-*/rows/0*.partial"), ALL)
    kill_when("between a list of runs and its manifest", lambda: len(files(2, "orders-0/rows/*.runs")) > 1, (2,))
    wait_for(lambda: len(holding(secrets["ada"], "stores/*/rows/sealed-*")) >= 3, 120)
    wait_for(lambda: cluster.ask("/v1/customers/ada/erase", {}) is not None)
    kill_when("in the first rewrite after an erasure", lambda: files(0, "orders-*/rows/0*.partial"), ALL)
    with ThreadPoolExecutor() as command:
        command.submit(cluster.run, "shards", "split", "--to", 2)
        kill_when("as a split's child appears", lambda: files(1, "orders-1/*"), (1, 2))
    for node in ALL:
        flip(largest(node, node))
    gone = largest(1, 5)
    gone.unlink()
    print(f"deleted {gone.relative_to(cluster.folder)}", flush=True)
    kill_when("in a repair", lambda: files(1, "arriving/*"), (1,))
    wait_for(lambda: cluster.ask("/v1/customers/bob/erase", {}) is not None)
    kill_when("at an erasure's 202", lambda: True, ALL)
    took = wait_for(lambda: not any(holding(secret) for secret in secrets.values()), 180)
    print(f"PASS: the erased addresses had left every file of the nodes {took:.0f} s later", flush=True)


os.environ["LARKSPUR_JAVA_OPTS"] = "-XX:TieredStopAtLevel=1 -Dlarkspur.cutBytes=50000"
places = [cluster.folder / name for name in ("archive", "backup")]
for folder in places:
    folder.mkdir(mode=0o700, parents=True)
times = ["--archive-after=4m", "--key-window=1m", "--erase-within=1m"]
try:
    old_orders.make(cluster, 0, 2000, True, [f"--archive={places[0]}", f"--backup={places[1]}", "--shards=1", *times])
    secrets = {customer: place(customer) for customer in ("ada", "bob")}
    with ThreadPoolExecutor() as threads:
        load = threads.submit(cluster.load, 60, 300, "after-sales")
        strike(secrets)
        print(f"{load.result()['accepted']:,} orders", flush=True)
    old_orders.check(cluster)
    wait_for(lambda: all(is_sound(path) for node in ALL for path in files(node, "orders-*/rows/sealed-*")), 700)
    print("PASS: every sealed file has the bytes of its name")
finally:
    cluster.run("down")
