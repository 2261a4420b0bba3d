#!/usr/bin/env python3
"""N3 (K33). Under `larkspur load` one of four nodes dies, is declared gone in mid-repair, and a survivor restarts. --control kills none."""
from members import *


def script(folder):
    rig = Rig(folder, nodes=4, shards=48, repair_after="5s", disk=None).up()
    common = ["--url", ",".join(n.url for n in rig.nodes[:3]), "--operator-key", OPERATOR, "--payment-url", rig.payment.url,
              "--warehouse-url", rig.warehouse.url, "--history-dir", str(folder / "histories")]
    load = Process(rig, "load", 0)
    load.arguments = lambda: ["load", "--rate", "700", "--duration", "120s", "--storefront-key", SHOP, *common]
    load.start()
    time.sleep(50)
    moves = lambda: {k: v for k, v in rig.ask("GET", "/v1/nodes")[1]["moves"].items() if k != "groups"}
    if not CONTROL:
        rig.nodes[3].kill()
        until(lambda: seat(rig, rig.nodes[3])["state"] == "lost", 60, "lost", 0.05)
        until(lambda: rig.ask("POST", "/v1/nodes/3/gone")[0] in (200, 202), 30, "gone")
        say("gone", moves())
        time.sleep(1)
        rig.nodes[1].kill(), rig.nodes[1].start()
    done = until(lambda: say(moves()) or at_rest(rig), 65, pause=5)
    say("at rest:", done, "- load still runs:", load.running())
    load.child.wait(150)
    say(load.log.read_text()[-700:])
    verdict = subprocess.run([os.environ["LARKSPUR"], "verify", *common], capture_output=True, text=True, env=os.environ | {"LARKSPUR_STOREFRONT_KEY": SHOP})
    say((verdict.stdout + verdict.stderr)[-1500:])
    return not done or verdict.returncode == 1


run(script)
