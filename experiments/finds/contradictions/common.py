"""The rigs of ../gaps-and-restores, with the proxy of ../changes-and-keys and the broker of ../connectors."""
import os, pathlib, runpy, socket, sys, types
FINDS = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
sys.path.insert(0, FINDS + "/gaps-and-restores")
from shop import *
Proxy = runpy.run_path(FINDS + "/changes-and-keys/rig.py")["Proxy"]
WRONG = []


def expect(what, got, wanted):
    say(what + ":", got, "" if got == wanted else "but the manual says %s" % (wanted,))
    if got != wanted:
        WRONG.append(what)


def verdict():
    return "; ".join(WRONG)


def proxies(c):
    c.options.update({"payment-url": c.url(196), "warehouse-url": c.url(197)})
    return Proxy(PORT + 196, PORT + 198), Proxy(PORT + 197, PORT + 199)


def act(c, order, verb, body=None, **rest):
    return c.insist("POST", c.path(order["customer"], order["id"]) + "/" + verb, body, verb, **rest)[0]


def reach(c, order, status):
    return until(lambda: c.read(order)[1].get("status") == status, 60, "an order to be " + status)


def broker(c):
    def listening(port):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    def start(name, *words):
        c.processes[name] = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    rig.listening, rig.until = listening, lambda test, what: until(test, 90, what)
    make = runpy.run_path(FINDS + "/connectors/kafka.py")["Kafka"]
    rig.until = until
    kafka = make(types.SimpleNamespace(dir=pathlib.Path(c.dir), start=start, run=lambda *words: subprocess.run(words, capture_output=True, text=True, timeout=200)))
    kafka.again = lambda: (start("kafka", *c.processes["kafka"].args), kafka.topic("--describe"))
    kafka.topic("--create", "--partitions=3")
    return kafka
