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
def stolen(cluster, node=SICK):
    """One node stands still for 30 ms in every 90, as when its host takes a third of its core."""
    over = threading.Event()

    def steal():
        while not over.wait(0.06):
            cluster.nodes[node].send_signal(signal.SIGSTOP)
            time.sleep(0.03)
            cluster.nodes[node].send_signal(signal.SIGCONT)

    threading.Thread(target=steal, daemon=True).start()
    yield
    over.set()


@contextmanager
def in_turn(cluster):
    """One node loses a third of its core for 7 s, and then another's syncs take 50 ms. Give it 16 s, and a surge after it."""
    with stolen(cluster, 1):
        time.sleep(7)
    with disk(cluster, 50):
        yield


@contextmanager
def starved(cluster):
    """One node shares its core with three busy processes."""
    hogs = [cluster.spawn("hog", ["sh", "-c", "while :; do :; done"], cluster.options.node_cores[SICK]) for _ in range(3)]
    yield
    for hog in hogs:
        hog.kill()


@contextmanager
def disk(cluster, millis=80):
    """One node's syncs take 80 ms."""
    cluster.disk.set(millis)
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
def rolling(cluster):
    """Each node in turn gets SIGTERM, and is started again."""
    for node in range(3):
        cluster.restart([node], signal.SIGTERM)
        cluster.await_ready([node])
    yield


@contextmanager
def joined(cluster):
    """A fourth node warms up and joins. It needs a fourth of --node-cores. Give it 80 s."""
    cluster.join_node()
    yield


@contextmanager
def surge(_):
    """The load rises to --surge-rate."""
    yield


@contextmanager
def blackout(cluster):
    """All nodes are killed, and started again at once."""
    cluster.restart(range(3), signal.SIGKILL)
    yield


FAULTS = {fault.__name__: fault for fault in (none, stolen, in_turn, starved, disk, link, crowded, outage, frozen, killed, rolling, joined, surge, blackout)}
