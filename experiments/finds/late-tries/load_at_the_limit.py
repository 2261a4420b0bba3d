#!/usr/bin/env python3
"""`load` hovers at a small backlog limit through a killed node and a split, and `verify` judges it. With OLD_LARKSPUR, the load and its client are that release's."""
from held import *


def story(c):
    c.begin()
    options = ["--storefront-key", c.storefront, "--payment-url", c.url(198), "--warehouse-url", c.url(199), "--history-dir", c.folder("histories")]
    c.program = os.environ.get("OLD_LARKSPUR", LARKSPUR)
    c.spawn("load", "load", "--workload", "after-sales", "--rate", "300", "--duration", "60s", "--url", c.url(0), "--operator-key", c.operator, *options)
    c.program = LARKSPUR
    time.sleep(15); c.faults("payment", {"fault": "refuse"}); time.sleep(8); c.faults("payment")
    c.kill(2); time.sleep(3); c.start(2); c.ready(2)
    for limit in (300, 200, 400):
        code, text = c.operate("settings", "backlog-limit=%d" % limit, check=False)
        say("backlog-limit", limit, "exited with", code, text if code else "")
    c.operate("shards", "split", "--to", "4")
    c.processes["load"].wait(240)
    say(c.log("load").splitlines()[-1][:1500])
    code, text = c.operate("verify", *options, check=False, timeout=200)
    say(text)
    return code and "verify objects"


main(story, backlog_limit=400)
