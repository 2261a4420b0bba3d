"""Runs a pod from its spec as a kubelet would: at a new address, as its user, on a read-only root, with its volumes and variables."""

import base64
import os
import re
import subprocess
from pathlib import Path
from typing import Any

from control_plane import HOST, PORT, ControlPlane, run

JDK = Path(os.environ["JAVA_HOME"]).resolve()


def expanded(text: str, variables: dict[str, str]) -> str:
    return re.sub(r"\$\((\w+)\)", lambda name: variables[name[1]], text)


class Network:
    """A bridge, and a hosts file in place of the cluster's DNS."""

    def __init__(self, work: Path) -> None:
        self.hosts = work / "hosts"
        self.addresses = {"localhost": "127.0.0.1"}
        self.last = 1
        run("sh", "-ec", f"ip link set lo up; ip link add pods type bridge; ip addr add {HOST}/24 dev pods; ip link set pods up")

    def attach(self, *names: str) -> tuple[str, str]:
        """Returns a new network namespace, and its address."""
        self.last += 1
        space, address = f"pod{self.last}", f"192.0.2.{self.last}"
        run("sh", "-ec", f"""
            ip netns add {space}; ip link add {space} type veth peer name eth0 netns {space}; ip link set {space} master pods up
            ip -n {space} addr add {address}/24 dev eth0; ip -n {space} link set eth0 up; ip -n {space} link set lo up""")
        self.addresses |= dict.fromkeys(names, address)
        self.hosts.write_text("".join(f"{address} {name}\n" for name, address in self.addresses.items()))
        return space, address


class Pod:
    def __init__(self, plane: ControlPlane, network: Network, image: Path, name: str, *aliases: str) -> None:
        self.plane, self.network, self.image, self.name = plane, network, image, name
        self.spec = plane.get("pod", name)["spec"]
        self.user = self.spec["securityContext"]["runAsUser"]
        own = [f"{name}.{self.spec['subdomain']}.shop.svc"] if "subdomain" in self.spec else []
        self.space, self.address = network.attach(*own, *aliases)
        self.volumes = {volume["name"]: self._fill(volume) for volume in self.spec["volumes"]}
        for container in self.spec.get("initContainers", []):
            run(*self._command(container))
        self.container = self.spec["containers"][0]
        with (plane.work / f"{name}.log").open("a") as log:
            self.process = subprocess.Popen(self._command(self.container), stdout=log, stderr=log)

    def execute(self, *words: str) -> str:
        return run(*self._command(self.container, list(words)))

    def passes(self, probe: str) -> bool:
        get = self.container[probe]["httpGet"]
        port = next(port["containerPort"] for port in self.container["ports"] if port["name"] == get["port"])
        run("curl", "-fsSk", "--max-time", "2", f"{get['scheme'].lower()}://{self.address}:{port}{get['path']}")
        return True

    def stop(self) -> int:
        """Sends SIGTERM to the container's first process, which is the child of the sandbox."""
        os.kill(int(run("pgrep", "-P", str(self.process.pid))), 15)
        code = self.process.wait(self.spec["terminationGracePeriodSeconds"])
        run("ip", "netns", "del", self.space)
        return code

    def _secret(self, name: str) -> dict[str, str]:
        return {key: base64.b64decode(value).decode() for key, value in self.plane.get("secret", name)["data"].items()}

    def _fill(self, volume: dict[str, Any]) -> Path:
        """Volumes belong to root, and to the pod's fsGroup."""
        claim = volume.get("persistentVolumeClaim", {}).get("claimName")
        folder = self.plane.work / "volumes" / (claim or f"{self.space}-{volume['name']}")
        folder.mkdir(parents=True, exist_ok=True)
        files = {}
        if "secret" in volume:
            data = self._secret(volume["secret"]["secretName"])
            files = {item["path"]: data[item["key"]] for item in volume["secret"]["items"]}
        for source in volume.get("projected", {}).get("sources", []):
            if "configMap" in source:
                files |= self.plane.get("configmap", source["configMap"]["name"])["data"]
            else:
                files[source["serviceAccountToken"]["path"]] = self.plane.kubectl("create", "token", self.spec["serviceAccountName"])
        for name, text in files.items():
            (folder / name).write_text(text)
        for path in [folder, *(folder / name for name in files)]:
            os.chown(path, 0, self.spec["securityContext"]["fsGroup"])
            path.chmod(0o2770 if path == folder else 0o440)
        return folder

    def _variables(self, container: dict[str, Any]) -> dict[str, str]:
        variables = {"PATH": "/opt/larkspur:/usr/bin:/bin", "JAVA_HOME": str(JDK), "KUBERNETES_SERVICE_HOST": HOST, "KUBERNETES_SERVICE_PORT": str(PORT)}
        for source in container.get("envFrom", []):
            if "secretRef" in source:
                variables |= self._secret(source["secretRef"]["name"])
            else:
                variables |= self.plane.get("configmap", source["configMapRef"]["name"])["data"]
        fields = {"metadata.name": self.name, "spec.nodeName": self.spec["nodeName"]}
        for each in container.get("env", []):
            variables[each["name"]] = expanded(each["value"], variables) if "value" in each else fields[each["valueFrom"]["fieldRef"]["fieldPath"]]
        return variables

    def _command(self, container: dict[str, Any], words: list[str] | None = None) -> list[str]:
        variables = self._variables(container)
        words = words or [expanded(word, variables) for word in container["command"] + container.get("args", [])]
        sandbox = ["ip", "netns", "exec", self.space, "bwrap", "--clearenv", "--proc", "/proc", "--dev", "/dev", "--chdir", "/"]
        mounts = [(Path(path), path, True) for path in ("/usr", "/bin", "/lib", "/lib64", "/sys", "/etc/alternatives", "/etc/ssl", str(JDK)) if Path(path).exists()]
        mounts += [(self.image, "/opt/larkspur", True), (self.network.hosts, "/etc/hosts", True)]
        mounts += [(self.volumes[each["name"]], each["mountPath"], each.get("readOnly", False)) for each in container["volumeMounts"]]
        for source, target, read_only in mounts:
            for parent in reversed(Path(target).parents[:-1]):
                sandbox += ["--dir", str(parent)]
            sandbox += ["--ro-bind" if read_only else "--bind", str(source), target]
        if container["securityContext"]["readOnlyRootFilesystem"]:
            sandbox += ["--remount-ro", "/"]
        for name, value in variables.items():
            sandbox += ["--setenv", name, value]
        return [*sandbox, "setpriv", f"--reuid={self.user}", f"--regid={self.user}", "--clear-groups", "--no-new-privs", "--bounding-set=-all", *words]
