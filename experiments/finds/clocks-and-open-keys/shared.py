"""Borrows the rig of ../pages-and-stripe. LARKSPUR names the launcher, and PORT the first of 130 free ports. It needs libfaketime."""
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "pages-and-stripe"))
from common import *

CARD = basket("cus_a/pm_a")


def names(rig):
    return [f"node-{number}" for number in range(len(rig.nodes))]


def restart(rig, deed=lambda name: None):
    for step in (rig.kill, deed, rig.start_again):
        for name in names(rig):
            step(name)
    rig.ready()


def begin(rig, nodes, set_back, *options):
    """With `set_back`, one order is placed on clocks that are ten minutes fast, and they are then put right."""
    (rig.dir / "backup").mkdir()
    stripe, usual = FakeStripe(PORT + 20), rig.env
    rig.postgres()
    rig.adapter(stripe)
    rig.simulator("warehouse")
    if set_back:
        rig.env = usual | {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": "+10m",
                           "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    rig.cluster(nodes, "--backup", rig.dir / "backup", "--quick-cold-start", *options, shards=1)
    first = rig.place("first", CARD)
    until(lambda: rig.read(first)["charge"] == "charged", "the first capture")
    rig.env = usual
    restart(rig)
    until(lambda: " s behind" in operate(rig, "status")[1], "the backup")
    return stripe


def restore(rig, backup, *options):
    def put_back(name):
        shutil.rmtree(rig.dir / name)
        rig.run(LARKSPUR, "restore", "--from", backup, "--data-dir", rig.dir / name, "--id", name[5:], "--nodes", ",".join(rig.nodes),
                "--cluster-secret", "secret-0123456789abcdef", *options)

    restart(rig, put_back)
    print("recover:", *operate(rig, "recover", timeout=200), flush=True)
