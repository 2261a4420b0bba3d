"""What docs/cluster.md says of a cluster at rest, held against the operator's views. It does no I/O."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from typing import Any

UNEVEN = "the active nodes hold"


def keeps_majority(holders: list[int], victims: Collection[int]) -> bool:
    return len(set(holders) - set(victims)) >= 2


def spared(shards: list[list[int]], victims: Collection[int]) -> list[int]:
    """Those that keep their leader, which is the first of their nodes, and their majority."""
    return [shard for shard, nodes in enumerate(shards) if nodes[0] not in victims and keeps_majority(nodes, victims)]


def flaws(view: dict[str, Any]) -> Iterator[str]:
    """Counts the replicas that the nodes themselves report in GET /v1/cluster, and not those in the map."""
    if busy := {
        name: count for name in ("moving", "repairing", "waiting", "degraded") if (count := view["moves"].get(name))
    }:
        yield f"not at rest: {busy}"
    active = [node for node in view["nodes"] if node["state"] == "active"]
    zones = Counter(node["zone"] for node in active)
    holders = defaultdict(list)
    for node in view["nodes"]:
        if node["state"] == "drained" and node["replicas"]:
            yield f"node {node['id']} is drained, and still has {len(node['replicas'])} replicas"
    for node in active:
        for replica in node["replicas"]:
            if replica["ready"]:
                holders[replica["service"], replica["shard"]].append(node)
    for group, nodes in holders.items():
        machines = {node.get("machine") or node["id"] for node in nodes}
        if len(nodes) != 3 or len(machines) != 3 or len({node["zone"] for node in nodes}) < min(3, len(zones)):
            yield f"{group} is ready on {[(node['id'], node['zone']) for node in nodes]}"
    if len(set(zones.values())) == 1:
        held = [len(node["replicas"]) for node in active]
        led = [sum(replica["leader"] == node["id"] for replica in node["replicas"]) for node in active]
        if sum(led) != len(holders) or max(held) - min(held) > 1 or max(led) - min(led) > 1:
            yield f"{UNEVEN} {held} and lead {led} of {len(holders)} groups"
