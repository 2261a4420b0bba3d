#!/usr/bin/env python3
"""An operator moves the Stripe adapter to a new address, on a copy of its database. One order is charged between the copy and the command.
The new address lacks that order's calls, so the command must be refused. The operator stops the present adapter first.

With --control the present adapter keeps running.
"""
from fake_stripe import FakeStripe
from rig import *


def story(rig):
    stripe = FakeStripe(PORT + 13)
    rig.postgres()
    rig.adapter(stripe)
    rig.simulator("warehouse")
    rig.cluster(1, shards=4)

    def buy(names):
        orders = [rig.place(name, basket("cus_1/pm_ok")) for name in names]
        until(lambda: all((now := rig.read(order))["charge"] == "charged" and not now.get("awaits_dispatch") for order in orders), "the charges")
        return orders
    buy(f"earlier-{number}" for number in range(20))
    time.sleep(float(os.environ.get("QUIET", "5")))

    rig.dump_adapter()
    rig.sql("CREATE DATABASE copy")
    rig.run(rig.pg_programs / "psql", *rig.pg_where, "-d", "copy", "-q", "-f", rig.dir / "dump.sql")
    rig.adapter(stripe, name="moved", port=PORT + 20, database=f"127.0.0.1:{PORT + 12}/copy?user=adapter")
    order = buy(["ada"])[0]
    print("Calls at the present address and at the new one:", [rig.sql("SELECT count(*) FROM calls", "-d", name).strip() for name in ("postgres", "copy")])

    if not CONTROL:
        rig.kill("adapter", signal.SIGTERM)
    done = rig.run(LARKSPUR, "settings", "--use-cluster-secret", f"payment-url=http://127.0.0.1:{PORT + 20}", "--url", rig.nodes[0],
                   "--cluster-secret", "secret-0123456789abcdef", check=False)
    print("The command exits with", done.returncode, done.stderr.strip()[:300])
    if done.returncode:
        until(lambda: "lacks" in done.stdout + done.stderr, "a refusal for the missing calls", 0)
        return False, "the new address was refused"
    time.sleep(5)
    print("A refund of that order gets", rig.refund(order, {})[0])
    others = [rig.place(f"new-{number}", basket("cus_1/pm_ok")) for number in range(20)]
    time.sleep(15)
    print("New orders that are charged after 15 s:", sum(rig.read(other)["charge"] == "charged" for other in others), "of", len(others))
    print(rig.command("status").split("NODE")[0].strip()[:700])
    return True, "the new address was taken, though it lacks calls that the present one has"


main(story)
