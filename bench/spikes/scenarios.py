"""The sales that `run` plays by name. Each event is SECOND:WHAT, and events.py says what each does."""

from dataclasses import dataclass

# A cold load and cold simulators need twice the CPU, and would be measured in the nodes' place.
RAMP = "0:rate=1000 5:rate=2500 10:rate=4500 15:rate=6250 25:warm "


@dataclass(frozen=True)
class Scenario:
    about: str
    events: str
    load_cores: int = 4
    nodes: int = 3
    hot_share: float = 0
    reads_per_order: int = 0
    nginx: bool = False
    # They then use only the JVM's first compiler. That takes more CPU than warm code, but needs no ramp.
    simulators_ready_at_once: bool = False


def crowd_of(route: str, rate: int, protocol: str = "h2") -> Scenario:
    """The hogs halve the capacity, so that the crowd and the load need fewer cores than the nodes have. A small crowd first shows that capacity."""
    small, large = ("small-h1", "h1") if protocol == "h1" else ("small", "wide")
    return Scenario(
        f"Beside a sale on half cores, {rate:,} more requests a second ask for `{route}` over {protocol}, whatever they are told.",
        "0:rate=1000 8:gather 14:rate=2500 19:rate=4500 32:rate=3000 34:hog=0,1,2 38:warm "
        f"38:crowd={route},{rate},10,{small} 50:crowd={route},{rate},20,{large} 70:mark 73:mark 78:end",
    )


# A fault also hits the orders of the second before it. A mark keeps those out of the span that is judged.
SCENARIOS = {
    "outage": Scenario("Payment is down for 90 s.", RAMP + "25:payment=down 115:payment=up 205:end"),
    "sick": Scenario(
        "One node is frozen, slow, killed and rebuilt, and then another is killed while it warms up.",
        RAMP + "25:freeze=0 29:thaw=0 37:disk=80 45:disk=0 51:kill=1 54:wipe=1 54:start=1 "
        "104:kill=2 104:start=2 110:kill=0 120:start=0 135:end",
    ),
    "overload": Scenario(
        "Each node shares its core with a busy process, and is offered far more than it can take.",
        RAMP + "25:hog=0,1,2 25:rate=14000 45:rate=32000 60:rate=4000 70:end",
        load_cores=6,
    ),
    "cold": Scenario(
        "New nodes go from idle to the peak in one second, and then all are killed.",
        "0:rate=10 3:warm 3:rate=6250 21:mark 23:kill=0,1,2 23:start=0,1,2 63:end",
        load_cores=6,
        simulators_ready_at_once=True,
    ),
    "hot": Scenario(
        "58% of the orders go to one shard, while nodes lose a third of their cores at random, "
        "and then at a rate that one node can't carry.",
        RAMP + "25:steal=33 40:mark 50:steal=0 50:rate=10000 65:mark 75:end",
        load_cores=5,
        hot_share=0.5,
    ),
    "polls": Scenario(
        "Each order is read 30 times, on one node that shares its core with a busy process.",
        "0:rate=500 6:rate=1000 12:warm 12:hog=0 12:rate=2083 27:mark 37:end",
        nodes=1,
        reads_per_order=30,
    ),
    "reads": crowd_of("read", 200_000),
    "lists": crowd_of("list", 100_000),
    "replays": crowd_of("replay", 40_000),
    "passes": crowd_of("pass", 100_000),
    "reads-h1": crowd_of("read", 100_000, "h1"),
    "nginx": Scenario(
        "The load goes through nginx, with TLS and no routing map, and all nodes stall for a second.",
        "0:rate=300 5:rate=1000 10:rate=3000 20:warm 28:mark 30:freeze=0,1,2 31:thaw=0,1,2 45:end",
        load_cores=5,
        nginx=True,
    ),
}
