#!/usr/bin/env python3
"""K38. Two of three nodes have no free byte (each on a tmpfs in a namespace of this script's own), a setting changes, and the directory's leader dies.
Neither may exit, and they must take orders once they have room. --control leaves them room.
"""
from members import *

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv, "--inside"])


def script(folder):
    rig = Rig(folder, disk=None)
    leader, *full = rig.nodes
    for node in full:
        node.dir.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1100m", "none", node.dir], check=True)
    try:
        rig.up().place()
        time.sleep(10)
        for node in [] if CONTROL else full:
            subprocess.run(["dd", "if=/dev/zero", f"of={node.dir}/filler", "bs=1M"], capture_output=True)
        say(command(rig, "settings", "backlog-limit=12345")[:100])
        time.sleep(3)
        leader.kill()
        time.sleep(15)
        say("exit codes:", [node.child.poll() for node in full])
        if not all(node.running() for node in full):
            return True
        for node in full:
            (node.dir / "filler").unlink(missing_ok=True)
        return not until(lambda: rig.post("c2", uuid.uuid4().hex)[0] == 202 and seat(rig, leader)["state"] == "lost", 120)
    finally:
        for node in full:
            subprocess.run(["umount", "-l", node.dir])


run(script)
