"""What the scripts about membership share."""
from rig import *


def seats(rig):
    return {n["url"]: n for n in rig.ask("GET", "/v1/nodes")[1].get("nodes", [])}


def seat(rig, node):
    return seats(rig).get(node.url, {})


def show(rig):
    answer = rig.ask("GET", "/v1/nodes")[1]
    say(", ".join(f"{n['id']} {n['state']} holds {n['holds']}" for n in answer["nodes"]), answer["moves"])


def at_rest(rig):
    moves = rig.ask("GET", "/v1/nodes")[1]["moves"]
    return not (moves["moving"] or moves["repairing"] or moves["degraded"]) and all(n.ready() for n in rig.nodes if n.running())


def command(rig, *words):
    url = next(n for n in rig.nodes if n.running()).url
    done = subprocess.run([os.environ["LARKSPUR"], *words, "--url", url, "--operator-key", OPERATOR], stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=90)
    return done.stdout + done.stderr


def statuses(rig, orders, patience):
    from concurrent.futures import ThreadPoolExecutor
    with ThreadPoolExecutor(len(orders)) as pool:
        return list(pool.map(lambda order: rig.ask("GET", path_of(order), patience=patience)[0], orders))


def unreadable(rig, orders, patience):
    """How many of these orders no node shows within that many seconds."""
    return sum(status != 200 for status in statuses(rig, orders, patience))
