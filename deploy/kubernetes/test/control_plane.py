"""A real Kubernetes control plane with no kubelet: etcd, the API server, the controllers and the scheduler."""

import json
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

HOST = "192.0.2.1"
PORT = 6443
T = TypeVar("T")


def run(*words: str | Path, text: str | None = None) -> str:
    done = subprocess.run(words, input=text, capture_output=True, text=True, check=False)
    if done.returncode:
        raise RuntimeError(f"{words[0]} ended with {done.returncode}: {done.stdout}{done.stderr}")
    return done.stdout


def until(what: str, attempt: Callable[[], T], seconds: int = 240) -> T:
    """Repeats the attempt while it fails or gives nothing."""
    deadline, failure = time.monotonic() + seconds, ""
    while time.monotonic() < deadline:
        try:
            if result := attempt():
                return result
        except RuntimeError as error:
            failure = str(error)
        time.sleep(0.5)
    raise TimeoutError(f"never saw {what}. {failure}")


class ControlPlane:
    def __init__(self, work: Path) -> None:
        self.work = work
        self.config = work / "kubeconfig"

    def start(self, name: str, *words: str | Path) -> None:
        with (self.work / f"{name}.log").open("w") as log:
            subprocess.Popen(words, stdout=log, stderr=log)

    def up(self) -> None:
        work, key, cert = self.work, self.work / "api.key", self.work / "api.crt"
        run("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=api", "-addext", f"subjectAltName=IP:{HOST}", "-keyout", key, "-out", cert)
        token = run("openssl", "rand", "-hex", "16").strip()
        (work / "tokens").write_text(f"{token},admin,1,system:masters\n")
        self.config.write_text(json.dumps({
            "apiVersion": "v1", "kind": "Config", "current-context": "test",
            "clusters": [{"name": "test", "cluster": {"server": f"https://{HOST}:{PORT}", "certificate-authority": str(cert)}}],
            "users": [{"name": "admin", "user": {"token": token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "admin", "namespace": "shop"}}]}))
        self.config.chmod(0o600)
        self.start("etcd", "etcd", "--data-dir", work / "etcd")
        self.start(
            "api", "kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", f"--advertise-address={HOST}", f"--secure-port={PORT}",
            f"--tls-cert-file={cert}", f"--tls-private-key-file={key}", f"--token-auth-file={work / 'tokens'}", "--authorization-mode=RBAC",
            f"--service-account-key-file={cert}", f"--service-account-signing-key-file={key}", "--service-account-issuer=test",
            "--service-cluster-ip-range=198.51.100.0/24", "--disable-admission-plugins=TaintNodesByCondition")
        until("the API server", lambda: self.kubectl("get", "--raw", "/readyz"))
        shared = (f"--kubeconfig={self.config}", "--leader-elect=false", "--secure-port=0")
        # That controller would evict the pods of machines which send no heartbeats.
        self.start("controllers", "kube-controller-manager", *shared, f"--root-ca-file={cert}", "--controllers=*,-node-lifecycle-controller")
        self.start("scheduler", "kube-scheduler", *shared)

    def kubectl(self, *words: str, text: str | None = None) -> str:
        return run("kubectl", f"--kubeconfig={self.config}", f"--cache-dir={self.work / 'cache'}", *words, text=text)

    def get(self, *words: str) -> Any:
        return json.loads(self.kubectl("get", *words, "-o", "json"))

    def create(self, kind: str, name: str, labels: dict[str, str], **fields: Any) -> None:
        self.kubectl("create", "-f", "-", text=json.dumps({"apiVersion": "v1", "kind": kind, "metadata": {"name": name, "labels": labels}, **fields}))

    def add_machine(self, name: str, zone: str) -> None:
        room = {"cpu": "4", "memory": "16Gi", "pods": "20"}
        status = {"capacity": room, "allocatable": room, "conditions": [{"type": "Ready", "status": "True"}]}
        self.create("Node", name, {"kubernetes.io/hostname": name, "topology.kubernetes.io/zone": zone}, status=status)
        disk = {"capacity": {"storage": "100Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}}
        self.create("PersistentVolume", f"disk-{name}", {}, spec=disk)
