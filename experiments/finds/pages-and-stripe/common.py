"""Borrows the rig of ../connectors. LARKSPUR names the launcher, and PORT the first of 130 free ports."""
import os
import sys
from pathlib import Path

os.environ["FIRST_PORT"] = os.environ.get("PORT", "16000")
sys.path.append(str(Path(__file__).resolve().parent.parent / "connectors"))
from fake_stripe import FakeStripe, error
from parts import operate, refund
from rig import *


def with_stripe(rig, *options, stripe=None, shards=3):
    stripe = stripe or FakeStripe(PORT + 20)
    rig.postgres()
    rig.adapter(stripe)
    rig.simulator("warehouse")
    rig.cluster(1, *options, shards=shards)
    return stripe


def ask(rig, path):
    return call("GET", rig.nodes[0] + path, key=OPERATOR)[1]


def letters(rig):
    return ask(rig, "/v1/dead-letters?limit=100")["dead_letters"]


def brief(order):
    return {name: order[name] for name in ("status", "reason", "hold", "charge", "version")} | {
        "history": [entry["outcome"] for entry in order["history"]], "refunds": [each["status"] for each in order["refunds"]]}
