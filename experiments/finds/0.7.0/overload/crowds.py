"""Plays crowds one after another beside a few calls a second on other routes, and prints what those calls got. Name crowds to choose some."""
import random
from crowd import *

SECONDS, AFTER = int(os.environ.get("SECONDS_OF_CROWD", 15)), int(os.environ.get("SECONDS_AFTER", 6))


def crowds(cluster, done, waiting):
    customers = [path.rsplit("/", 1)[0] for path in done]
    large = order(metadata={f"k{n}": "v" * 400 for n in range(10)}, lines=[{"sku": f"S{n:0200}", "quantity": 1, "unit_price": 1} for n in range(100)])
    at = lambda paths, **more: lambda: crowd(cluster, cluster.all, paths, SECONDS, **more)
    key = ["idempotency-key: " + uuid7()]
    fresh = [f"/v1/customers/l{n}/orders" for n in range(100000)]
    polls = [path + "?after_version=999&wait=30s" for path in done]

    def blast(mode, paths, rate, nodes):
        def start():
            name = f"{cluster.folder}/blast-{len(cluster.children)}"
            open(name, "w").write("\n".join(paths))
            script = os.path.join(os.path.dirname(os.path.abspath(__file__)), "blast.py")
            return [(cluster.spawn(f"{os.path.basename(name)}-{node}", [sys.executable, script, PORT + node, cluster.key, name, SECONDS, rate, mode]), f"{name}-{node}.log") for node in nodes]
        return start
    everything = [at(paths, connections=16, **more) for paths, more in [
        (done, {}), (customers, {}), (polls, {}), (["/v1/orders/" + path.rsplit("/")[-1] for path in done], {}), (["/v1/waits"], {"operator": True}),
        *(([path + ending for path in done], {"method": "POST", "operator": True}) for ending in ("/replay", "/cancel", "/dismiss", "/waits/fraud/pass"))]]
    return {
        "shared": blast("shared", done, 70000, [0]),
        "reset": blast("reset", done, 100000, [0]),
        "reset-polls": blast("reset", polls, 15000, cluster.all),
        "deaf": blast("deaf", done, 70000, [0]),
        "everything": lambda: [each for start in everything for each in start()],
        "long-polls": at(polls, streams=3000),
        "metrics": at([done[0]] + ["/metrics"] * 2000, connections=8, streams=500),
        "openapi": at([done[0]] + ["/openapi.json"] * 2000, connections=8, streams=500),
        "none": lambda: [],
        "reads": at(done),
        "find": at(["/v1/orders/" + path.rsplit("/")[-1] for path in done]),
        "polls": at([path + "?after_version=999&wait=2s" for path in done]),
        "repeats": at(customers, method="POST", body=order(), headers=key),
        "large": at(fresh, method="POST", body=large, headers=key, streams=100),
        "replays": at([path + "/replay" for path in done], method="POST", operator=True),
        "cancels": at([path + "/cancel" for path in done], method="POST"),
        "export": at(["/v1/orders?limit=100&accepted_from=2020-01-01T00:00:00Z"], operator=True),
        "waits": at(["/v1/waits"], operator=True),
        "health": at(["/v1/health"], operator=True),
        "topology": at(["/v1/topology"]),
        "pipelined": at(done, h1=True, connections=3000, streams=16),
        "h1": at(done, h1=True, connections=6000, streams=1),
        "one-connection": at(done, connections=1, streams=90000),
        "lists": at(customers),
        "wrong-path": at([done[0]] + [path + "/nothing" for path in done]),
    }


def leaders(cluster):
    return sum(len(re.findall(r"(?i)\blead(s|ing)\b.*\bterm\b", cluster.log(node))) for node in cluster.all)


async def watch_calls(caller, done, seconds):
    seen = collections.defaultdict(list)
    calls = {"order": lambda: ("POST", f"/v1/customers/c{secrets.token_hex(5)}/orders", order(), uuid7()),
             "read": lambda: ("GET", random.choice(done)),
             "list": lambda: ("GET", random.choice(done).rsplit("/", 1)[0]),
             "poll": lambda: ("GET", random.choice(done) + "?after_version=999&wait=100ms"),
             "healthz": lambda: ("GET", "/healthz"),
             "cluster": lambda: ("GET", "/v1/cluster", b"", None, True)}

    async def call(n):
        name = (["order"] * 6 + ["read", "poll", "list", "healthz", "cluster"])[n % 11]
        began = time.time()
        outcome, answer = await caller.send(n % 3, *calls[name](), h2=name != "healthz" and n % 2 == 0, timeout=5)
        if name == "cluster" and outcome == "ok" and json.loads(answer).get("backlog", {}).get("unanswered_shards"):
            outcome = "partial"
        seen[name].append((outcome, time.time() - began))
    await at_rate(110, seconds, call)
    return "".join(f"\n         {name:8} {dict(collections.Counter(o for o, _ in rows))} p50/max ms {sorted(t for _, t in rows)[len(rows) // 2] * 1000:.0f}/{max(t for _, t in rows) * 1000:.0f}"
                   for name, rows in seen.items() if VERBOSE or any(o != "ok" or t > 1 for o, t in rows) or name == "order")


async def run(cluster):
    caller = Caller(cluster)
    done, waiting = await caller.place_many("d", 3000), await caller.place_many("w", 1000, **WAIT)
    await asyncio.sleep(3)
    known = crowds(cluster, done, waiting)
    for name in [word for word in sys.argv[1:] if word in known] or known:
        before, started = leaders(cluster), known[name]()
        during = await watch_calls(caller, done, SECONDS)
        say("==", name, "heap, pause", [cluster.heap(n) for n in cluster.all], "dead", cluster.dead(), "new leaders", leaders(cluster) - before, during)
        await asyncio.sleep(2)
        say("   after", tally(started), await watch_calls(caller, done, AFTER))
        if cluster.dead():
            return True, f"nodes died: {cluster.dead()}"
    return False, "no node died"


def play():
    with Cluster().up() as cluster:
        return asyncio.run(run(cluster))


VERBOSE = "--verbose" in sys.argv
if __name__ == "__main__":
    main(play)
