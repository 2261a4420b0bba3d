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
        "0:rate=6250 20:payment=down 110:payment=up 215:end"),
    "sick": Scenario(
        "One node is frozen, slow, killed and rebuilt, and then another is killed while it warms up.",
        "0:rate=6250 20:freeze=0 26:thaw=0 36:disk=80 46:disk=0 54:kill=1 58:wipe=1 58:start=1 "
        "110:kill=2 110:start=2 117:kill=0 135:end"),
    "overload": Scenario(
        "Each node shares its core with a busy process, and is offered far more than it can take.",
        "0:rate=6250 20:hog=0,1,2 25:rate=16000 45:rate=36000 65:rate=5000 80:end",
        load_cores=6),
    "cold": Scenario(
        "New nodes go from idle to the peak in one second, and then all are killed.",
        "0:rate=10 3:rate=6250 33:kill=0,1,2 33:start=0,1,2 83:end"),
    "hot": Scenario(
        "58% of the orders go to one shard, on nodes that lose a third of their cores at random.",
        "0:rate=3000 15:steal=33 15:rate=9000 55:end",
        hot_share=0.5),
    "polls": Scenario(
        "Each order is read 30 times.",
        "0:rate=1000 10:rate=4000 45:end",
        load_cores=5,
        reads_per_order=30),
    "nginx": Scenario(
        "The load goes through nginx, with TLS and no routing map, and all nodes stall for a second.",
        "0:rate=1000 10:rate=3000 30:freeze=0,1,2 31:thaw=0,1,2 50:end",
        load_cores=5,
        nginx=True),
}
