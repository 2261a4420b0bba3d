"""A cluster of `larkspur up`, and what Linux tells about its nodes."""

import json
import os
import signal
import subprocess
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

# The load, `verify` and the old orders come from this launcher, and the nodes from LAUNCHER.
TOOLS = Path(os.environ.get("TOOLS", Path(__file__).resolve().parents[2] / "larkspur")).resolve()


def wait_for(condition: Callable[[], object], seconds: float = 900, pause: float = 0.1) -> float:
    """Returns how long it took."""
    began = time.monotonic()
    while time.monotonic() - began < seconds:
        try:
            if condition():
                return time.monotonic() - began
        except OSError:
            pass
        time.sleep(pause)
    raise TimeoutError(f"still waiting after {seconds} s")


def size_of(folder: Path) -> int:
    return int(subprocess.run(["du", "-sb", folder], capture_output=True, text=True, check=False).stdout.split()[0])


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder.resolve()
        self.launcher = os.environ.get("LAUNCHER", str(TOOLS))
        self.started: dict[int, subprocess.Popen[bytes]] = {}

    def run(self, *words: object, timeout: float | None = None) -> str:
        launcher = TOOLS if words[0] in ("load", "verify") else self.launcher
        command = [launcher, *map(str, words), "--dir", self.folder]
        done = subprocess.run(command, capture_output=True, text=True, check=False, timeout=timeout)
        if done.returncode != 0:
            raise RuntimeError(f"{words[0]} exited with {done.returncode}: {done.stdout[-3000:]}{done.stderr[-2000:]}")
        return done.stdout

    def load(self, rate: int, seconds: int, workload: str = "flash", **changes: object) -> dict[str, Any]:
        """Offers a workload to the customers who own the old orders, and returns its result."""
        customers = json.loads((self.folder / "aged/made.json").read_text())["customers"]
        file = self.folder / f"aged/{workload}.json"
        file.write_text(json.dumps({"version": 1, "extends": workload, "customers": {"count": customers}, **changes}))
        return json.loads(self.run("load", "--workload", file, "--rate", rate, "--duration", f"{seconds}s").splitlines()[-1])

    def file(self) -> dict[str, Any]:
        return json.loads((self.folder / "cluster.json").read_text())

    def nodes(self) -> list[dict[str, Any]]:
        return self.file()["nodes"]

    def text(self, path: str, node: int = 0, body: object = None, headers: dict[str, str] | None = None) -> str:
        file = self.file()
        key = file["storefront_key" if path.startswith("/v1/customers") and "erase" not in path else "operator_key"]
        request = urllib.request.Request(
            file["nodes"][node]["url"] + path,
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {key}", "Content-Type": "application/json", **(headers or {})},
        )
        with urllib.request.urlopen(request, timeout=60) as answer:
            return answer.read().decode()

    def ask(self, path: str, body: object = None, headers: dict[str, str] | None = None) -> dict[str, Any]:
        return json.loads(self.text(path, 0, body, headers))

    def indexes(self, name: str) -> dict[tuple[int, int], int]:
        """Of each shard's replicas, by node and shard."""
        replicas = [(node["id"], replica) for node in self.ask("/v1/cluster")["nodes"] for replica in node["replicas"] or []]
        return {(node, replica["shard"]): replica[name] for node, replica in replicas if replica["service"] == "orders"}

    def metric(self, name: str) -> list[float]:
        """By node."""
        return [
            sum(float(line.split()[-1]) for line in self.text("/metrics", node).splitlines() if line.startswith(name))
            for node in range(len(self.nodes()))
        ]

    def pid(self, node: int) -> int:
        return self.nodes()[node]["pid"]

    def stop(self, node: int, how: signal.Signals = signal.SIGTERM) -> None:
        pid = self.pid(node)
        os.kill(pid, how)
        if node in self.started:
            self.started.pop(node).wait()
        wait_for(lambda: not Path(f"/proc/{pid}/exe").exists())

    def start(self, node: int) -> float:
        """Returns the seconds until it is ready. `NODE_CORES` gives each node a core, with spaces between."""
        own = self.nodes()[node]
        command = [word for word in own["command"] if not word.startswith("--warm-up")] + ["--warm-up=0s"]
        cores = os.environ.get("NODE_CORES", "").split()
        with Path(own["log"]).open("ab") as log:
            self.started[node] = subprocess.Popen(
                (["taskset", "-c", cores[node]] if cores else []) + command, stdout=log, stderr=log, start_new_session=True
            )
        file = self.file()
        file["nodes"][node]["pid"] = self.started[node].pid
        (self.folder / "cluster.json").write_text(json.dumps(file))
        return wait_for(lambda: self.text("/readyz", node) is not None)

    def stores(self, node: int) -> Path:
        return Path(self.nodes()[node]["data_dir"], "stores")

    def evict(self) -> None:
        """Drops the nodes' sorted files from the page cache."""
        for node in range(len(self.nodes())):
            for path in self.stores(node).glob("orders-*/rows/*.sst"):
                try:
                    with path.open() as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                except FileNotFoundError:
                    pass

    def usage(self) -> Counter[tuple[str, str]]:
        """Of all nodes, by the first word of each thread's name and by "all": CPU, read calls, and bytes from the disk and written."""
        sums: Counter[tuple[str, str]] = Counter()
        for node in range(len(self.nodes())):
            for task in Path(f"/proc/{self.pid(node)}/task").iterdir():
                try:
                    name = (task / "comm").read_text().strip().split("-")[0]
                    io = dict(line.split(": ") for line in (task / "io").read_text().splitlines())
                    nanos = int((task / "schedstat").read_text().split()[0])
                except OSError:
                    continue
                for who in (name, "all"):
                    sums[who, "micros"] += nanos // 1000
                    sums[who, "reads"] += int(io["syscr"])
                    sums[who, "from_disk"] += int(io["read_bytes"])
                    sums[who, "written"] += int(io["wchar"])
        return sums

    def resident_mib(self) -> list[int]:
        lines = [Path(f"/proc/{self.pid(node)}/status").read_text() for node in range(len(self.nodes()))]
        return [int(status.split("RssAnon:")[1].split()[0]) >> 10 for status in lines]
