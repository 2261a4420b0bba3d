#!/usr/bin/env python3
"""One node's disk (a tmpfs in a namespace of this script's own) is full for 45 s, during a purge. --control: it is not filled."""
from shoppers import *

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv, "--inside"])


def script(folder):
    rig = Rig(folder, disk=None, erase_within="60s")
    sick = rig.nodes[1]
    sick.dir.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1100m", "none", sick.dir], check=True)
    try:
        rig.up()
        load = Shoppers(rig.nodes[0], 24, 20)
        rig.wait_until(rig.place("leaver"), lambda v: v["charge"] == "charged")
        rig.ask("POST", "/v1/customers/leaver/erase", {})
        if not CONTROL:
            subprocess.run(["dd", "if=/dev/zero", f"of={sick.dir}/filler", "bs=1M"], capture_output=True)
        time.sleep(45)
        tell(rig, "ERROR", "WARN")
        (sick.dir / "filler").unlink(missing_ok=True)
        if not sick.running():
            say("exit code", sick.child.poll())
            sick.start()
        until(sick.ready, 30, "readiness")
        for n in range(24):
            until(lambda: try_order(rig.nodes[0], f"c{n}")[0] == 202, 20, "an order")
        load.stop()
        return bool(load.unsettled(rig))
    finally:
        subprocess.run(["umount", "-l", sick.dir])


run(script)
