"""Each fault is a context in which something is wrong."""
import signal
import subprocess
import threading
import time
from contextlib import contextmanager

from cluster import SICK


@contextmanager
def none(_):
    """Nothing. Use it with --hot-shard, or with a rate that is too high."""
    yield


@contextmanager
def stolen(cluster):
    """One node stands still for 30 ms in every 90, as when its host takes a third of its core."""
    over = threading.Event()

    def steal():
        while not over.wait(0.06):
            cluster.nodes[SICK].send_signal(signal.SIGSTOP)
            time.sleep(0.03)
            cluster.nodes[SICK].send_signal(signal.SIGCONT)

    threading.Thread(target=steal, daemon=True).start()
    yield
    over.set()


@contextmanager
def starved(cluster):
    """One node shares its core with three busy processes."""
    hogs = [cluster.spawn("hog", ["sh", "-c", "while :; do :; done"], cluster.options.node_cores[SICK]) for _ in range(3)]
    yield
    for hog in hogs:
        hog.kill()


@contextmanager
def disk(cluster):
    """One node's syncs take 80 ms."""
    cluster.disk.set(80)
    yield
    cluster.disk.set(0)


@contextmanager
def link(cluster):
    """All of one node's packets are delayed by 50 ms, each way. It needs root, for a network namespace."""
    cluster.link.set(50)
    yield
    cluster.link.set(0)


@contextmanager
def crowded(cluster):
    """The three nodes share one core."""
    def pin(cores):
        for node, core in zip(cluster.nodes.values(), cores):
            subprocess.run(["taskset", "-apc", core, str(node.pid)], stdout=subprocess.DEVNULL)

    pin(cluster.options.node_cores[:1] * 3)
    yield
    pin(cluster.options.node_cores)


@contextmanager
def outage(cluster):
    """The payment provider refuses every call."""
    cluster.ask(cluster.provider("payment") + "/sim/faults", [{"fault": "refuse"}])
    yield
    cluster.ask(cluster.provider("payment") + "/sim/faults", [])


@contextmanager
def frozen(cluster):
    """One node stands still."""
    cluster.nodes[SICK].send_signal(signal.SIGSTOP)
    yield
    cluster.nodes[SICK].send_signal(signal.SIGCONT)


@contextmanager
def killed(cluster):
    """One node is killed, and started again."""
    cluster.nodes[SICK].kill()
    yield
    cluster.start_nodes([SICK])


@contextmanager
def blackout(cluster):
    """All nodes are killed, and started again at once."""
    for node in cluster.nodes.values():
        node.kill()
        node.wait()
    cluster.start_nodes(range(3))
    yield


FAULTS = {fault.__name__: fault for fault in (none, stolen, starved, disk, link, crowded, outage, frozen, killed, blackout)}
