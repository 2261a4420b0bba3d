"""Three nodes and both simulators from `larkspur up`, and the loads that run against them."""
import base64
import hmac
import json
import os
import re
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
ANSWER_S = 5


def is_running(pid):
    state = subprocess.run(["ps", "-o", "stat=", "-p", str(pid)], capture_output=True, text=True).stdout.strip()
    return bool(state) and not state.startswith("Z")


class Load:
    """Always this checkout's, since an older build may not know the workload's fields."""

    def __init__(self, cluster, name, seed, workload):
        self.name, self.output = name, cluster.out / f"{name}.log"
        file = cluster.out / f"{name}.json"
        file.write_text(json.dumps(workload))
        self.histories = cluster.dir / "histories"
        self.earlier = self.progress_files()
        with self.output.open("w") as output:
            self.process = subprocess.Popen(
                [REPOSITORY / "larkspur", "load", "--dir", cluster.dir, "--workload", file, "--seed", str(seed),
                 "--settle-timeout", "1s"], stdout=output, stderr=output)

    def running(self):
        return self.process.poll() is None

    def progress_files(self):
        return set(self.histories.glob("*/progress.csv"))

    def started(self):
        return any(len(file.read_text().splitlines()) > 1 for file in self.progress_files() - self.earlier)

    def result(self):
        self.process.wait()
        last = self.output.read_text().splitlines()[-1]
        if not last.startswith("{"):
            raise RuntimeError(f"the load {self.name} ended with: {last}")
        return json.loads(last)


class Cluster:
    def __init__(self, larkspur, out, port, open_files):
        self.larkspur, self.out, self.dir, self.port, self.open_files = larkspur, out, out / "cluster", port, open_files
        self.config = {}
        self.nodes = []

    def up(self):
        limit = ["bash", "-c", f'ulimit -n {self.open_files} && exec "$@"', "-"] if self.open_files else []
        subprocess.run([*limit, self.larkspur, "up", "--dir", self.dir, "--port", str(self.port)],
                       check=True, stdout=subprocess.DEVNULL)
        self.config = json.loads((self.dir / "cluster.json").read_text())
        self.nodes = self.config["nodes"]

    def down(self):
        subprocess.run([self.larkspur, "down", "--dir", self.dir], stdout=subprocess.DEVNULL)

    def kill(self, node):
        self.nodes = [other for other in self.nodes if other is not node]
        os.kill(node["pid"], signal.SIGKILL)

    def require_alive(self):
        dead = [f"{node['url']} died, and its log ends: {Path(node['log']).read_text().splitlines()[-1][:300]}"
                for node in self.nodes + self.config["simulators"] if not is_running(node["pid"])]
        if dead:
            raise RuntimeError("; ".join(dead))

    def get(self, node, path):
        headers = {"Authorization": "Bearer " + self.config["operator_key"]}
        with urllib.request.urlopen(urllib.request.Request(node["url"] + path, headers=headers), timeout=ANSWER_S) as answer:
            return answer.read().decode()

    def payment_faults(self, *rules):
        url = self.config["payment_url"] + "/sim/faults"
        request = urllib.request.Request(url, json.dumps(rules).encode(), {"Content-Type": "application/json"}, method="PUT")
        urllib.request.urlopen(request, timeout=ANSWER_S).close()

    def most_payment_calls_in_flight(self):
        gauge = re.compile(r'^larkspur_gate_calls_in_flight\{[^}]*"payment"[^}]*} (\S+)', re.MULTILINE)
        return int(max(sum(map(float, gauge.findall(self.get(node, "/metrics")))) for node in self.nodes))

    def moving_orders(self):
        """Infinite while the cluster can't say."""
        try:
            backlog = json.loads(self.get(self.nodes[0], "/v1/cluster"))["backlog"]
        except OSError:
            return float("inf")
        return float("inf") if backlog["unanswered_shards"] else backlog["moving"]

    def token(self, customer):
        def encode(data):
            return base64.urlsafe_b64encode(data).rstrip(b"=")

        claims = {"sub": customer, "aud": "larkspur", "exp": int(time.time()) + 600}
        signed = b".".join(encode(json.dumps(part).encode()) for part in ({"alg": "HS256"}, claims))
        return (signed + b"." + encode(hmac.digest(self.config["token_key"].encode(), signed, "sha256"))).decode()

    def verify(self):
        with (self.out / "verify.log").open("w") as output:
            return subprocess.Popen([REPOSITORY / "larkspur", "verify", "--dir", self.dir], stdout=output, stderr=output)
