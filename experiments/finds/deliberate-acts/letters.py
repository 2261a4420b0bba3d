"""One node whose simulators stand behind proxies that can turn calls down, for scripts about `larkspur dead-letters`."""
import importlib.util
from warehouse import *

spec = importlib.util.spec_from_file_location("changes", CHECKOUT / "experiments/finds/changes-and-keys/rig.py")
spec.loader.exec_module(changes := importlib.util.module_from_spec(spec))


def start(rig):
    """Returns the proxies of payment and of the warehouse."""
    rig.simulator("payment")
    rig.simulator("warehouse")
    proxies = changes.Proxy(PORT + 30, PORT + 10), changes.Proxy(PORT + 31, PORT + 11)
    rig.payment, rig.warehouse = (f"http://127.0.0.1:{PORT + offset}" for offset in (30, 31))
    rig.cluster(1, "--retry-budget", "5s", shards=1)
    return proxies


def letters(rig):
    return sorted(letter["id"] for letter in call("GET", rig.nodes[0] + "/v1/dead-letters?limit=100", key=OPERATOR)[1]["dead_letters"])


def command(rig, *words):
    code, said = operate(rig, "dead-letters", *words)
    print("$ larkspur dead-letters", *words, "->", code, " ".join(said.split()))
    return said


def executed(order):
    return payments(f"http://127.0.0.1:{PORT + 10}")[order["id"]]
