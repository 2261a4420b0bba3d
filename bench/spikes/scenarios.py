"""The sales that `run` plays by name. Each event is SECOND:WHAT, and events.py says what each does."""
from dataclasses import dataclass


@dataclass(frozen=True)
class Scenario:
    about: str
    events: str
    load_cores: int = 3
    hot_share: float = 0
    reads_per_order: int = 0
    nginx: bool = False


SCENARIOS = {
    "outage": Scenario(
        "Payment is down for 90 s.",
        "0:rate=6250 12:payment=down 102:payment=up 197:end"),
    "sick": Scenario(
        "One node is frozen, slow, killed and rebuilt, and then another is killed while it warms up.",
        "0:rate=6250 14:freeze=0 18:thaw=0 26:disk=80 34:disk=0 40:kill=1 43:wipe=1 43:start=1 "
        "88:kill=2 88:start=2 94:kill=0 112:end"),
    "overload": Scenario(
        "Each node shares its core with a busy process, and is offered far more than it can take.",
        "0:rate=6250 15:hog=0,1,2 20:rate=18000 40:rate=40000 60:rate=5000 72:end",
        load_cores=6),
    "cold": Scenario(
        "New nodes go from idle to the peak in one second, and then all are killed.",
        "0:rate=10 3:rate=6250 23:mark 25:kill=0,1,2 25:start=0,1,2 70:end"),
    "hot": Scenario(
        "58% of the orders go to one shard, on nodes that lose a third of their cores at random.",
        "0:rate=3000 10:steal=33 10:rate=9000 40:end",
        hot_share=0.5),
    "polls": Scenario(
        "Each order is read 30 times.",
        "0:rate=1000 5:rate=4000 35:end",
        load_cores=4,
        reads_per_order=30),
    "nginx": Scenario(
        "The load goes through nginx, with TLS and no routing map, and all nodes stall for a second.",
        "0:rate=1000 8:rate=3000 22:freeze=0,1,2 23:thaw=0,1,2 38:end",
        load_cores=4,
        nginx=True),
}
