#!/usr/bin/env python3
"""K38. A node that joined has no free byte (a tmpfs in a namespace of this script's own). It must outlast a new key and a restart, and never take the old key."""
from shoppers import *

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv, "--inside"])
NEW = "shop_" + "n" * 32


def script(folder):
    rig = Rig(folder, disk=None, shards=4).up()
    place = Path(folder) / "node-3"
    place.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1100m", "none", place], check=True)
    try:
        full = rig.join()
        assert full.dir == place
        until(full.ready, 60, "the joiner")
        order = rig.place()
        time.sleep(15)
        read = lambda key: call(full.port, "GET", path_of(order), None, {"Authorization": "Bearer " + key})[0]
        if not CONTROL:
            subprocess.run(["dd", "if=/dev/zero", f"of={place}/rehearsal", "bs=1M"], capture_output=True)
        subprocess.run([os.environ["LARKSPUR"], "settings", "storefront-key=" + NEW, "--url", rig.nodes[0].url, "--operator-key", OPERATOR], capture_output=True)
        time.sleep(3)
        answers = [read(SHOP)]
        if full.running():
            full.kill()
        full.start()
        time.sleep(15)
        answers.append(read(SHOP))
        say("the old key gets", answers, "before and after a restart")
        tell(rig, "ERROR", "full")
        (place / "rehearsal").unlink(missing_ok=True)
        return bool(set(answers) - {401, 503}) or not until(lambda: (read(NEW), read(SHOP)) == (200, 401), 30)
    finally:
        subprocess.run(["umount", "-l", place])


run(script)
