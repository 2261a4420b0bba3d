#!/usr/bin/env python3
"""The step that the argument names goes back behind refunds, cancellations and erasures, while the feed is on. It needs KAFKA_LIB."""
import pathlib, socket, types
from folders import *
import rig

STEP = sys.argv[1]


def listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def broker(c):
    sys.path.append(os.path.join(os.path.dirname(rig.__file__), "..", "connectors"))
    rig.listening = listening
    import kafka
    kafka.until = lambda test, what: until(test, 90, what)
    return kafka.Kafka(types.SimpleNamespace(
        dir=pathlib.Path(c.dir), run=lambda *words: subprocess.run(words, capture_output=True, text=True, timeout=90),
        start=lambda name, *words: c.processes.update({name: subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)})))


def story(c):
    def change(order, verb, body, key=None):
        until(lambda: c.ask("POST", c.path(order["customer"], order["id"]) + verb, body, key)[0] == 202, 30, verb)

    def place(name):
        return [c.accepted("%s%d" % (name, number), "k") for number in range(6)]

    kafka = broker(c)
    kafka.topic("--create")
    c.options["feed"] = kafka.address
    c.begin()
    time.sleep(15)
    paid = c.charged(place("before"))
    c.faults("warehouse", {"fault": "refuse", "operation": "reserve"})
    cancelled = place("held")
    time.sleep(2)
    stop_and_copy(c, ".old", 3, 4, 5)
    for order in cancelled:
        change(order, "/cancel", {})
    c.faults("warehouse")
    paid += c.charged(place("after"))
    for order in paid:
        change(order, "/refunds", {"amount": 100}, "first")
    erased = paid[::3] + cancelled[:2]
    for order in erased:
        until(lambda: c.ask("POST", "/v1/customers/%s/erase" % order["customer"])[0] // 100 == 2, 60, "an erasure")
    time.sleep(3)
    c.faults("payment", {"fault": "refuse", "operation": "refund"})
    for order in paid:
        change(order, "/refunds", {"amount": 200}, "second")
    time.sleep(2)
    c.kill(3, 4, 5)
    meanwhile = place("meanwhile")
    before = {order["id"]: c.read(order)[1] for order in paid + cancelled}
    put_back(c, ".old", 3, 4, 5)
    c.faults("payment")
    up(c, 3, 4, 5)
    say(c.operate("recover")[1])
    c.charged(meanwhile)
    for order in paid:
        change(order, "/refunds", {"amount": 300}, "third")
    states = lambda: [[each["status"] for each in c.read(order)[1]["refunds"]] for order in paid]
    if not until(lambda: states() == [["refunded"] * 3] * 12, 90):
        return "the refunds read %s" % states()
    for result, counts in (("refunded", [3] * 12), ("captured", [1] * 18), ("voided", [1] * 6)):
        if list(c.effects(result).values()) != counts:
            return "%s: %s" % (result, c.effects(result))
    for order in paid + cancelled:
        then, later = before[order["id"]], c.read(order)[1]
        if later["version"] < then["version"] or later["status"] != then["status"] or (order in erased and "High Street" in json.dumps(later)):
            return "%s became %s" % (then, later)
    events = collections.defaultdict(dict)
    for event in kafka.events():
        events[event["subject"]][event["id"]] = event["type"]
    for orders in paid, cancelled, meanwhile:
        kinds = collections.Counter(tuple(sorted(events[order["id"]].values())) for order in orders)
        say(kinds)
        if not all(any(kind.endswith("cancelled.v1" if orders is cancelled else "confirmed.v1") for kind in own) for own in kinds):
            return "the feed lacks an order's end"


main(story, founders=6, service_nodes=",".join(name + ("=3+4+5" if name == STEP else "=0+1+2") for name in ("intake", "payment", "stock", "shipping")))
