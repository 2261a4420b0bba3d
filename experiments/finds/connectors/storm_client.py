#!/usr/bin/env python3
"""The Java client over TLS for DURATION (300) seconds, while nodes are killed, stopped and frozen, and the cluster grows, splits and
shrinks. LARKSPUR must be a build's launcher, beside its lib/. It takes 200 ports. --control has no faults."""
import random
from collections import Counter
from rig import *


def story(rig):
    folder, seconds, faults = rig.dir / "shop", int(os.environ.get("DURATION", 300)), Counter()
    up = lambda *more: rig.run(LARKSPUR, "up", "--dir", folder, "--warm-up", "0s", *more)
    about = lambda: json.loads((folder / "cluster.json").read_text())
    try:
        up("--port", PORT, "--tls", "--shards", 3, "--require-fencing-token")
        rig.start("client", "java", "-Xmx600m", "-XX:TieredStopAtLevel=1", "-cp", Path(LARKSPUR).parent / "lib/*", Path(__file__).with_name("Storm.java"),
                  about()["nodes"][0]["url"], about()["storefront_key"], folder / "tls/ca.pem", seconds)
        end, changes = time.time() + seconds - 15, [("--nodes", 5), ("--shards", 24), ("--nodes", 3), ("--shards", 48)]
        while time.time() < end and not CONTROL:
            for number in signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM, signal.SIGSTOP:
                time.sleep(3)
                running = [node["pid"] for node in about()["nodes"] if node.get("pid") and Path(f"/proc/{node['pid']}").exists()
                           and str(folder) in Path(f"/proc/{node['pid']}/cmdline").read_text()]
                pids = random.sample(running, random.choice([1, 1, 2]))
                for pid in pids:
                    os.kill(pid, number)
                time.sleep(random.uniform(1, 7) if number == signal.SIGSTOP else 7)
                faults[number.name] += 1
                if number == signal.SIGSTOP:
                    for pid in pids:
                        os.kill(pid, signal.SIGCONT)
                else:
                    up()
            if changes:
                faults[changes[0]] += 1
                up(*changes.pop(0))
        rig.processes["client"].wait()
    finally:
        rig.run(LARKSPUR, "down", "--dir", folder, check=False)
    text = rig.log("client")
    assert "Slowest" in text, text
    return "WRONG" in text, f"{dict(faults)}\n{text}"


main(story)
