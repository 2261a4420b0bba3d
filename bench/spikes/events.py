"""What can happen in a sale. Each public method of Stage is an event, and takes the text after its equals sign."""
import random
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

import crowds
from cluster import Cluster


class Event(NamedTuple):
    second: int
    what: str
    argument: str

    def __str__(self) -> str:
        return self.what + "=" * bool(self.argument) + self.argument


def parse(timeline: str) -> list[Event]:
    events = []
    for word in timeline.split():
        second, _, rest = word.partition(":")
        what, _, argument = rest.partition("=")
        if not second.isdigit() or what not in EVENTS:
            raise ValueError(f"{word} is neither a scenario nor an event such as 20:kill=0")
        events.append(Event(int(second), what, argument))
    if events[0][:2] != (0, "rate") or events[-1].what != "end" or events != sorted(events, key=lambda event: event.second):
        raise ValueError("events must be in order, from 0:rate=R to one that is `end`")
    return events


class Stage:
    def __init__(self, cluster: Cluster, began: int) -> None:
        self.cluster, self.began = cluster, began
        self.orders: Future[list[dict[str, str]]] | None = None
        self.crowds: list[crowds.Crowd] = []
        self.hogs: list[subprocess.Popen[bytes]] = []
        self.stolen_percent = 0
        for node in cluster.all:
            threading.Thread(target=self._keep_stealing, args=(node,), daemon=True).start()

    def rate(self, _: str) -> None:
        """R: the load offers R orders a second."""

    def gather(self, _: str) -> None:
        """The sale's first orders are fetched, for the crowds to ask about."""
        self.orders = ThreadPoolExecutor(1).submit(crowds.first_orders, self.cluster, self.began)

    def crowd(self, words: str) -> None:
        """ROUTE,R,S[,SHAPE]: R more requests a second for S seconds, whatever the answers. It follows `gather`, and crowds.py has the routes and shapes."""
        if not self.orders:
            raise OSError("a crowd needs an earlier event `gather`")
        self.crowds.append(crowds.Crowd(self.cluster, self.orders.result(), words, round(time.time() - self.began)))

    def kill(self, nodes: str) -> None:
        """N,N: these nodes are killed."""
        self._signal(nodes, signal.SIGKILL)
        self._await_exit(nodes)

    def stop(self, nodes: str) -> None:
        """N,N: they get SIGTERM."""
        self._signal(nodes, signal.SIGTERM)
        self._await_exit(nodes)

    def start(self, nodes: str) -> None:
        """N,N: they start again."""
        for node in numbers(nodes):
            self.cluster.start(node)

    def wipe(self, nodes: str) -> None:
        """N,N: their data folders are deleted."""
        for node in numbers(nodes):
            shutil.rmtree(self.cluster.data(node))

    def freeze(self, nodes: str) -> None:
        """N,N: they stand still."""
        self._signal(nodes, signal.SIGSTOP)

    def thaw(self, nodes: str) -> None:
        """N,N: they go on."""
        self._signal(nodes, signal.SIGCONT)

    def hog(self, nodes: str) -> None:
        """N,N: only these nodes share their cores with a busy process, one for each time that they are named."""
        while self.hogs:
            self.hogs.pop().kill()
        self.hogs = [self.cluster.spawn("hog", ["sh", "-c", "while :; do :; done"], [self.cluster.node_cores[node]]) for node in numbers(nodes)]

    def steal(self, percent: str) -> None:
        """P: each node stands still for P percent of the time, in random spells of about 10 ms."""
        self.stolen_percent = int(percent)

    def disk(self, millis: str) -> None:
        """MS: the last node's syncs take this much longer. It needs gcc."""
        self.cluster.disk.set(int(millis))

    def link(self, millis: str) -> None:
        """MS: the last node's packets take this much longer, each way. It needs gcc and root."""
        self.cluster.link.set(int(millis))

    def payment(self, state: str) -> None:
        """down, hanging or up."""
        self._set_provider("payment", state)

    def warehouse(self, state: str) -> None:
        """The same."""
        self._set_provider("warehouse", state)

    def capacity(self, calls: str) -> None:
        """R: payment takes R calls a second, and collapses under 1.5 times as many."""
        collapse = {"over_ratio": 1.5, "for_s": 3, "down_s": 20}
        self.cluster.ask(self.cluster.provider("payment") + "/sim/settings", {"capacity": int(calls), "collapse": collapse})

    def split(self, shards: str) -> None:
        """N: an operator asks for N shards."""
        self.cluster.spawn("split", [self.cluster.larkspur, "shards", "split", "--to", shards,
                                     "--url", self.cluster.url(self.cluster.running()[0]), "--operator-key", self.cluster.operator_key])

    def mark(self, _: str) -> None:
        """Nothing happens, but a new line of figures begins."""

    def warm(self, _: str) -> None:
        """The figures begin here."""

    def end(self, _: str) -> None:
        """The load offers no more."""
        self.hog("")
        self.steal("0")

    def _set_provider(self, name: str, state: str) -> None:
        faults = {"down": [{"fault": "refuse"}], "hanging": [{"fault": "hang"}], "up": []}[state]
        self.cluster.ask(self.cluster.provider(name) + "/sim/faults", faults)

    def _signal(self, nodes: str, number: signal.Signals) -> None:
        for node in numbers(nodes):
            self.cluster.nodes[node].send_signal(number)

    def _await_exit(self, nodes: str) -> None:
        for node in numbers(nodes):
            self.cluster.nodes[node].wait()

    def _keep_stealing(self, node: int) -> None:
        while True:
            if percent := self.stolen_percent:
                self.freeze(str(node))
                time.sleep(random.expovariate(100))
                self.thaw(str(node))
            time.sleep(random.expovariate(100 * percent / (100 - percent)) if percent else 0.2)


def numbers(text: str) -> list[int]:
    return [int(number) for number in text.split(",") if number]


EVENTS = {name: method.__doc__ for name, method in vars(Stage).items() if not name.startswith("_")}
