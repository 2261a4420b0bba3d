"""Nodes on a core each, with their simulators. The last node has a disk, and perhaps a link, that can be slowed."""

import json
import os
import secrets
import signal
import ssl
import statistics
import struct
import subprocess
import time
import urllib.request
from collections.abc import Callable, Sequence
from pathlib import Path

HERE = Path(__file__).resolve().parent
NEAR, FAR = "10.99.0.1", "10.99.0.2"
BALANCER_LIMITS = "max_conns=300 max_fails=0"


class Knob:
    """A delay that slow_disk.c or slow_link.c reads."""

    def __init__(self, path: Path) -> None:
        self.path = path
        path.write_bytes(bytes(4))

    def set(self, millis: int) -> None:
        with self.path.open("r+b") as file:
            file.write(struct.pack("i", 1000 * millis))


class Cluster:
    def __init__(
        self,
        larkspur: str,
        folder: Path,
        port: int,
        node_cores: list[int],
        load_cores: list[int],
        shards: int,
        tls: bool,
    ) -> None:
        self.larkspur, self.folder, self.port, self.shards, self.tls = larkspur, folder, port, shards, tls
        self.node_cores, self.load_cores = node_cores, load_cores
        self.all = range(len(node_cores))
        self.children: list[subprocess.Popen[bytes]] = []
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.disk, self.link = Knob(folder / "disk"), Knob(folder / "link")
        self.hosts = ["127.0.0.1" for _ in self.all]
        self.far_prefix: list[str] = []
        self.far_environment: dict[str, str] = {}
        self.secret, self.storefront_key, self.operator_key = (secrets.token_hex(24) for _ in range(3))

    def spawn(
        self, name: str, command: Sequence[object], cores: Sequence[int] = (), **environment: str
    ) -> subprocess.Popen[bytes]:
        with (self.folder / f"{name}.log").open("ab") as log:
            self.children.append(
                subprocess.Popen(
                    ["taskset", "-c", ",".join(map(str, cores or self.load_cores)), *map(str, command)],
                    stdout=log,
                    stderr=log,
                    env=os.environ | environment,
                    process_group=0,
                )
            )
        return self.children[-1]

    def build(self, name: str, *flags: str) -> str:
        subprocess.run(["gcc", "-O2", *flags, "-o", self.folder / name, HERE / f"{name}.c"], check=True)
        return str(self.folder / name)

    def lay_disk(self) -> None:
        self.far_environment = {
            "LD_PRELOAD": self.build("slow_disk", "-shared", "-fPIC"),
            "SLOW_DISK": str(self.disk.path),
        }

    def lay_link(self) -> None:
        """Call it only in a network namespace that this cluster has to itself."""
        far = self.spawn("far", ["unshare", "--net", "sleep", "infinity"])
        self.spawn("link", [self.build("slow_link"), self.link.path])
        wait_for((self.folder / "link.log").read_text)
        self.hosts = [NEAR for _ in self.all[1:]] + [FAR]
        self.far_prefix = ["nsenter", "--net", "--target", str(far.pid)]
        subprocess.run(["ip", "link", "set", "far", "netns", str(far.pid)], check=True)
        for prefix, device, own, other in ([], "near", NEAR, FAR), (self.far_prefix, "far", FAR, NEAR):
            for words in (
                f"addr add {own} peer {other} dev {device}",
                f"link set {device} mtu 9000 txqueuelen 10000 up",
                "link set lo up",
            ):
                subprocess.run([*prefix, "ip", *words.split()], check=True)

    def data(self, node: int) -> Path:
        """With NODE_DATA the nodes can have a disk to themselves, while TMPDIR is in memory."""
        return Path(os.environ.get("NODE_DATA", self.folder)) / f"node-{node}"

    def url(self, node: int) -> str:
        return f"{'https' if self.tls else 'http'}://{self.hosts[node]}:{self.port + node}"

    def provider_port(self, name: str) -> int:
        return self.port + (20 if name == "payment" else 21)

    def provider(self, name: str) -> str:
        return f"http://{self.hosts[0]}:{self.provider_port(name)}"

    def shared_flags(self) -> list[str]:
        return [
            "--storefront-key",
            self.storefront_key,
            "--operator-key",
            self.operator_key,
            "--payment-url",
            self.provider("payment"),
            "--warehouse-url",
            self.provider("warehouse"),
        ]

    def tool(self, name: str, url: str, *flags: object) -> subprocess.Popen[bytes]:
        trust = ["--ca", self.folder / "certs/ca.pem"] if self.tls else []
        return self.spawn(
            name,
            [
                os.environ.get("TOOLS", self.larkspur),
                name,
                "--url",
                url,
                *self.shared_flags(),
                *trust,
                "--history-dir",
                self.folder / "histories",
                *flags,
            ],
            LARKSPUR_JAVA_OPTS="-Xmx6g",
        )

    def up(self, simulators_ready_at_once: bool = False) -> float:
        """Returns the seconds from the nodes' start until all were ready."""
        for name in "payment", "warehouse":
            self.spawn(
                name,
                [
                    self.larkspur,
                    "simulate",
                    name,
                    "--listen",
                    self.hosts[0],
                    "--port",
                    self.provider_port(name),
                    "--data-dir",
                    self.folder / name,
                ],
                LARKSPUR_JAVA_OPTS="-XX:TieredStopAtLevel=1" * simulators_ready_at_once,
            )
        if self.tls:
            self.spawn("certs", [self.larkspur, "certs", "--out", self.folder / "certs", self.hosts[0]]).wait()
        self.spawn("init", [self.larkspur, "init", "--data-dir", self.data(0)]).wait()
        began = time.time()
        for node in self.all:
            self.start(node)
        wait_for(lambda: self.is_ready() and len(self.running()) == len(self.all))
        return time.time() - began

    def is_ready(self) -> bool:
        return all(self.ask(self.url(node) + "/readyz") is not None for node in self.running())

    def start(self, node: int) -> None:
        peers = ",".join(f"{host}:{self.port + 10 + number}" for number, host in enumerate(self.hosts))
        command = [
            self.larkspur,
            "node",
            "--id",
            node,
            "--data-dir",
            self.data(node),
            "--cluster-secret",
            self.secret,
            "--listen",
            self.hosts[node],
            "--allow-plaintext=true",
            "--nodes",
            ",".join(map(self.url, self.all)),
            "--peers",
            peers,
            "--shards",
            self.shards,
            *self.shared_flags(),
            *(["--tls-dir", self.folder / "certs" / self.hosts[0]] if self.tls else []),
        ]
        far = node == self.all[-1]
        self.nodes[node] = self.spawn(
            f"node-{node}",
            [*self.far_prefix, *command] if far else command,
            [self.node_cores[node]],
            **(self.far_environment if far else {}),
        )

    def start_nginx(self) -> str:
        """Returns its URL."""
        url = f"http://127.0.0.1:{self.port + 30}"
        nodes = [self.url(node) for node in self.all]
        (self.folder / "nginx.conf").write_text(
            (HERE.parent / "nginx.conf")
            .read_text()
            .replace("PORT", str(self.port + 30))
            .replace(
                "SERVERS", " ".join(f"server {node.removeprefix('https://')} {BALANCER_LIMITS};" for node in nodes)
            )
            .replace("ADDRESSES", " ".join(f"sub_filter {node} {url};" for node in nodes))
        )
        self.spawn("nginx", ["nginx", "-e", "stderr", "-p", self.folder, "-c", "nginx.conf"])
        wait_for((self.folder / "nginx.pid").exists)
        return url

    def ask(self, url: str, put: object = None) -> str | None:
        """The answer's text, or None if there was no good one."""
        headers = {"Authorization": "Bearer " + self.operator_key, "Content-Type": "application/json"}
        request = urllib.request.Request(
            url, None if put is None else json.dumps(put).encode(), headers, method="GET" if put is None else "PUT"
        )
        trust = ssl.create_default_context(cafile=self.folder / "certs/ca.pem") if self.tls else None
        try:
            with urllib.request.urlopen(request, timeout=3, context=trust) as answer:
                return answer.read().decode()
        except OSError:
            return None

    def running(self) -> list[int]:
        return [node for node in self.all if self.nodes[node].poll() is None]

    def ask_any(self, path: str) -> str | None:
        return next(filter(None, (self.ask(self.url(node) + path) for node in self.running())), None)

    def backlog(self) -> int | None:
        """The orders that are not yet final, unless some shard does not answer."""
        if not (text := self.ask_any("/v1/cluster")):
            return None
        backlog = json.loads(text)["backlog"]
        return None if backlog["unanswered_shards"] else backlog["moving"]

    def terms_begun(self) -> int:
        """How often a node has begun to lead a shard, after an election or a hand-over."""
        return sum((self.folder / f"node-{node}.log").read_text().count("Leading orders-") for node in self.all)

    def busy_seconds(self) -> list[float]:
        """How long each node's core has been busy, and last the mean of the load's cores."""
        ticks = {
            words[0]: sum(map(int, words[1:4] + words[6:9]))
            for words in map(str.split, Path("/proc/stat").read_text().splitlines())
        }
        seconds = {core: ticks[f"cpu{core}"] / os.sysconf("SC_CLK_TCK") for core in self.node_cores + self.load_cores}
        return [
            *(seconds[core] for core in self.node_cores),
            statistics.mean(seconds[core] for core in self.load_cores),
        ]

    def down(self) -> None:
        for child in self.children:
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGKILL)
                child.wait()


def wait_for(condition: Callable[[], object], seconds: int = 180) -> None:
    deadline = time.time() + seconds
    while not condition():
        if time.time() > deadline:
            raise TimeoutError(f"nothing came of {seconds} s of waiting")
        time.sleep(0.2)
