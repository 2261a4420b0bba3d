"""The adapters lose power just before the nodes, and an idle shard takes an order in that moment. A start on two old folders closes shard 0.
The operator stops every node, and mounts the right disks. With --later-map, the providers also know of a later map than the old folders have.
--control leaves out the order that no adapter hears of.
"""
import sys

control = "--control" in sys.argv
sys.argv = [word for word in sys.argv if word != "--control"] + ["quiet=1", "shards=4"] + ["unheard=1"] * (not control)
sys.argv += ["between=stand-in", "repair=5s"] * ("--later-map" in sys.argv)
from old_folders import *

main(story, shards=SHARDS, repair_after=GIVEN.get("repair", "60s"))
