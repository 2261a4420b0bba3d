#!/usr/bin/env python3
"""Numbers 2, 4 and 15. An order's release gets 503, or with --hang no answer, while its customer is erased, and an archived order is erased after the archive was copied."""
from common import *


def story(c):
    _, warehouse = proxies(c)
    c.options.update({"archive": c.archive, "archive-after": "1s"})
    if "--service-nodes" in sys.argv:
        c.options["service-nodes"] = "stock=0+1+2"
    c.begin()
    c.archived(c.archive, "ada", "bob")
    copy = c.folder("copy")
    copy_new(c.archive, copy)

    def rule(operation, body):
        if "reason" not in body:
            time.sleep(15 * (operation == "release" and "--hang" in sys.argv))
            return {"book": 400, "release": 503}.get(operation)
    warehouse.rule = rule
    order = c.accepted("cy", "k", **personal("cy"))
    reach(c, order, "stuck")
    expect("4. Files with a key in plain text", [name for name, data in on_nodes(c) if c.storefront.encode() in data or c.operator.encode() in data], [])
    expect("4. A file has an order in plain text", bool(holders(on_nodes(c), {"cy"})), True)
    expect("The cancellation", act(c, order, "cancel"), 202)
    time.sleep(2)
    say("Erasures:", erase(c, "ada")[0], erase(c, "cy"))
    time.sleep(70)
    expect("2. Kept past erase-within", sorted({field for marks in holders(on_nodes(c), {"cy"}).values() for _, field in marks}), [])
    copy_new(c.archive, copy)
    expect("15. The archive has", streets_in(c.archive), {"bob"})
    expect("15. A copy of its new files has", streets_in(copy), {"ada", "bob"})
    for path in files_in(copy) - {path.replace(c.archive, copy) for path in files_in(c.archive)}:
        os.remove(path)
    expect("15. Without the deleted files it has", streets_in(copy), {"bob"})
    warehouse.rule = lambda *_: None
    expect("2. Gone once the warehouse has answered", until(lambda: not holders(on_nodes(c), {"cy"}), 100), True)
    return verdict()


main(story, founders=3 if "--service-nodes" in sys.argv else 1, shards=1, erase_within="60s")
