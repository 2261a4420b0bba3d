#!/usr/bin/env python3
"""COUNT (500) valid orders of 1,000 lines with metadata arrive while approvals take 5 s. The adapter, with the launcher's heap, must stay up.
With --control the orders are as large, but each line's metadata is one long value."""
import string
from concurrent.futures import ThreadPoolExecutor
from fake_stripe import FakeStripe
from parts import operate
from rig import *


def story(rig):
    del rig.env["LARKSPUR_JAVA_OPTS"]
    stripe = FakeStripe(PORT + 13)
    stripe.delay = lambda step, intent: 5 * (step == "confirm")
    rig.postgres()
    rig.adapter(stripe)
    rig.simulator("warehouse")
    rig.cluster(1)
    metadata = {"a": "x" * 160} if CONTROL else dict.fromkeys(string.ascii_lowercase[:22], "1")
    content = lambda n: basket(f"cus_{n}/pm_{n}") | {"lines": [{"sku": f"{n}-{line}", "quantity": 1, "unit_price": 1, "metadata": metadata} for line in range(900)]}
    rig.kill("adapter")
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(lambda n: rig.place(f"c{n}", content(n)), range(int(os.environ.get("COUNT", 500)))))
    rig.start_again("adapter")
    within(100, lambda: rig.processes["adapter"].poll() is not None or len(stripe.holds) >= int(os.environ.get("COUNT", 500)))
    print(operate(rig, "status")[1], dict(stripe.counts))
    code = rig.processes["adapter"].poll()
    return code is not None, f"the adapter's exit code is {code}: {rig.log('adapter')[-200:]}"


main(story)
