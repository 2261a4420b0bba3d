"""Three nodes on a core each, of which the last has a disk and perhaps a link that can be slowed."""
import json
import os
import secrets
import struct
import subprocess
import time
import urllib.request
from pathlib import Path

HERE = Path(__file__).resolve().parent
NEAR, FAR = "10.99.0.1", "10.99.0.2"
SICK = 2


class Knob:
    def __init__(self, path):
        self.path = path
        path.write_bytes(bytes(4))

    def set(self, millis):
        with self.path.open("r+b") as file:
            file.write(struct.pack("i", 1000 * millis))


class Cluster:
    def __init__(self, options, folder):
        self.options, self.folder, self.children, self.nodes = options, folder, [], {}
        self.disk, self.link = Knob(folder / "disk"), Knob(folder / "link")
        self.hosts, self.enter = ["127.0.0.1"] * 4, []
        self.secret, self.storefront_key, self.operator_key = (secrets.token_hex(24) for _ in range(3))

    def spawn(self, name, command, cores=None, **environment):
        with (self.folder / f"{name}.log").open("ab") as log:
            self.children.append(subprocess.Popen(
                ["taskset", "-c", cores or self.options.load_cores, *map(str, command)],
                stdout=log, stderr=log, env=os.environ | environment, start_new_session=True))
        return self.children[-1]

    def build(self, name, *flags):
        subprocess.run(["gcc", "-O2", *flags, "-o", self.folder / name, HERE / f"{name}.c"], check=True)
        return str(self.folder / name)

    def lay_link(self):
        """Call it only in a network namespace that this process has to itself."""
        far = self.spawn("far", ["unshare", "--net", "sleep", "infinity"])
        self.spawn("link", [self.build("slow_link"), self.link.path])
        wait_for(lambda: (self.folder / "link.log").read_text())
        self.hosts, self.enter = [NEAR, NEAR, FAR, NEAR], ["nsenter", "--net", "--target", str(far.pid)]
        subprocess.run(["ip", "link", "set", "far", "netns", str(far.pid)], check=True)
        for enter, device, own, other in ([], "near", NEAR, FAR), (self.enter, "far", FAR, NEAR):
            for words in f"addr add {own} peer {other} dev {device}", f"link set {device} mtu 9000 txqueuelen 10000 up", "link set lo up":
                subprocess.run([*enter, "ip", *words.split()], check=True)

    def url(self, node):
        return f"http://{self.hosts[node]}:{self.options.port + node}"

    def provider_port(self, name):
        return self.options.port + (20 if name == "payment" else 21)

    def provider(self, name):
        return f"http://{self.hosts[0]}:{self.provider_port(name)}"

    def shared_flags(self):
        return ["--storefront-key", self.storefront_key, "--operator-key", self.operator_key,
                "--payment-url", self.provider("payment"), "--warehouse-url", self.provider("warehouse")]

    def tool(self, name, url, *flags):
        return self.spawn(name, [self.options.larkspur, name, "--url", url, *self.shared_flags(),
                                 "--history-dir", self.folder / "histories", *flags])

    def up(self):
        for name in "payment", "warehouse":
            self.spawn(name, [self.options.larkspur, "simulate", name, "--listen", self.hosts[0],
                              "--port", self.provider_port(name), "--data-dir", self.folder / name])
        self.build("slow_disk", "-shared", "-fPIC")
        self.spawn("init", [self.options.larkspur, "init", "--data-dir", self.folder / "node-0"]).wait()
        self.start_nodes(range(3))
        self.await_ready(range(3))

    def start_nginx(self):
        """Returns its URL."""
        nodes = [self.url(node).removeprefix("http://") for node in range(3)]
        port = self.options.port + 30
        (self.folder / "nginx.conf").write_text(
            (HERE / "nginx.conf").read_text().replace("PORT", str(port))
            .replace("SERVERS", " ".join(f"server {node};" for node in nodes))
            .replace("ADDRESSES", " ".join(f"sub_filter {node} 127.0.0.1:{port};" for node in nodes)))
        self.spawn("nginx", ["nginx", "-e", "stderr", "-p", self.folder.resolve(), "-c", "nginx.conf"])
        wait_for((self.folder / "nginx.pid").exists)
        return f"http://127.0.0.1:{port}"

    def await_ready(self, nodes):
        wait_for(lambda: all(self.ask(self.url(node) + "/readyz") is not None for node in nodes))

    def restart(self, nodes, signal):
        for node in nodes:
            self.nodes[node].send_signal(signal)
        for node in nodes:
            self.nodes[node].wait()
        self.start_nodes(nodes)

    def start_nodes(self, nodes):
        peers = ",".join(f"{host}:{self.options.port + 10 + node}" for node, host in enumerate(self.hosts[:3]))
        for node in nodes:
            command = [self.options.larkspur, "node", "--id", node, "--data-dir", self.folder / f"node-{node}",
                       "--cluster-secret", self.secret, "--listen", self.hosts[node], "--allow-plaintext=true",
                       "--nodes", ",".join(map(self.url, range(3))), "--peers", peers,
                       "--shards", self.options.shards, *self.shared_flags()]
            slow = {"LD_PRELOAD": str(self.folder / "slow_disk"), "SLOW_DISK": str(self.disk.path)} if node == SICK else {}
            self.nodes[node] = self.spawn(f"node-{node}", (self.enter if slow else []) + command, self.options.node_cores[node], **slow)

    def join_node(self):
        self.spawn("node-3", [self.options.larkspur, "node", "--join", self.url(0), "--url", self.url(3),
                              "--data-dir", self.folder / "node-3", "--cluster-secret", self.secret], self.options.node_cores[3])

    def ask(self, url, put=None):
        """The answer's text, or None if there was no good one."""
        headers = {"Authorization": "Bearer " + self.operator_key, "Content-Type": "application/json"}
        body = None if put is None else json.dumps(put).encode()
        try:
            with urllib.request.urlopen(urllib.request.Request(url, body, headers, method="PUT" if body else "GET"), timeout=3) as answer:
                return answer.read().decode()
        except OSError:
            return None

    def down(self):
        for child in self.children:
            child.kill()
            child.wait()


def wait_for(condition, seconds=120):
    deadline = time.time() + seconds
    while not condition():
        if time.time() > deadline:
            raise TimeoutError("the cluster did not start; see the logs in its folder")
        time.sleep(0.2)
