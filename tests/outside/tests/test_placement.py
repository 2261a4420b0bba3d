"""A cluster at rest passes, and each way of misplacing its replicas is named."""

import unittest
from typing import Any

from outside.placement import flaws


def cluster() -> dict[str, Any]:
    def replicas() -> list[dict[str, Any]]:
        return [{"service": "orders", "shard": shard, "leader": shard, "ready": True} for shard in range(3)]

    nodes = [{"id": node, "zone": "abc"[node], "state": "active", "replicas": replicas()} for node in range(3)]
    return {"nodes": nodes, "moves": {"moving": 0, "repairing": 0, "degraded": 0}}


class PlacementTest(unittest.TestCase):
    def test_a_cluster_at_rest_passes(self) -> None:
        self.assertEqual([], list(flaws(cluster())))

    def test_a_copy_that_only_the_map_has_is_caught(self) -> None:
        view = cluster()
        view["nodes"][0]["replicas"].pop()
        self.assertIn("('orders', 2) is ready on [(1, 'b'), (2, 'c')]", flaws(view))

    def test_two_copies_in_one_zone_are_caught(self) -> None:
        view = cluster()
        view["nodes"][2]["zone"] = "a"
        view["nodes"].append({"id": 3, "zone": "c", "state": "active", "replicas": []})
        self.assertIn("('orders', 0) is ready on [(0, 'a'), (1, 'b'), (2, 'a')]", flaws(view))

    def test_uneven_leaders_are_caught(self) -> None:
        view = cluster()
        for node in view["nodes"]:
            node["replicas"][1]["leader"] = 0
        self.assertEqual(["the active nodes hold [3, 3, 3] and lead [2, 0, 1] of 3 groups"], list(flaws(view)))
