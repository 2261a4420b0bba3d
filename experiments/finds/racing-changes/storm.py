#!/usr/bin/env python3
"""Records racing requests under faults, and has check.py judge them. It runs in network and mount namespaces of its own.
Usage: storm.py split|service|apart SEED SECONDS [FAULT,...]. --control leaves the faults of nodes and of whole providers out."""
import os, sys
if "INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-rnm", sys.executable, *sys.argv], os.environ | {"INSIDE": "1"})
from base import *
import check, mmap, pickle, random, runpy, struct
MODE, SEED, SECONDS = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
FAULTS = sys.argv[4].split(",") if sys.argv[4:] and not CONTROL else "kill term freeze cut half wipe all eio hang fill provider provider throttle archive".split()
HEAVY = SEED >= 100  # A few customers have most orders, and some baskets are near the limit.
subprocess.run("ip link set lo up", shell=True, check=True)
OWN_SOURCE = r"""
#include <arpa/inet.h>
int connect(int f, const struct sockaddr *to, socklen_t n) {
    static int (*real)(int, const struct sockaddr *, socklen_t); if (!real) real = dlsym(RTLD_NEXT, "connect");
    if (to->sa_family == AF_INET) { struct sockaddr_in a = {AF_INET}; inet_pton(AF_INET, getenv("SOURCE") + 7, &a.sin_addr); bind(f, (void *) &a, sizeof a); }
    if (to->sa_family == AF_INET6) { struct sockaddr_in6 a = {AF_INET6}; inet_pton(AF_INET6, getenv("SOURCE"), &a.sin6_addr); bind(f, (void *) &a, sizeof a); }
    return real(f, to, n);
}"""


def story(c):
    N, R, record, rules, local = c.founders, random.Random(SEED), [], {}, threading.local()
    source = runpy.run_path(os.path.join(FINDS, "hung-disks", "rig.py"))["FAULTY_DISK"] + OWN_SOURCE
    subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-xc", "-", "-o", c.dir + "/f.so", "-ldl"], input=source.encode(), check=True)
    for n in range(N):
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=900m", "none", c.folder("disk-%d" % n)], check=True)
        with open(c.dir + "/rule%d" % n, "w+b") as file:
            file.truncate(4096)
            rules[n] = mmap.mmap(file.fileno(), 4096)
    c.data = lambda n: c.dir + "/disk-%d/data" % n
    plain, spawn = c.env, c.spawn
    def preloaded(name, *words):
        c.env = plain | ({"LD_PRELOAD": c.dir + "/f.so", "DISK_RULE": c.dir + "/rule%d" % name, "SOURCE": "::ffff:127.0.1.%d" % (name + 1)} if name in rules else {})
        spawn(name, *words)
        c.env = plain
    c.spawn = preloaded
    c.options["archive"] = c.archive
    if MODE != "split":
        c.options["service-nodes"] = {"service": "intake=0+1+2,payment=1+2+3,stock=2+3+4,shipping=3+4+0", "apart": "intake=0+1+2,stock=0+1+2,%s=0+1+2,%s=3+4+5" % (("payment", "shipping"), ("shipping", "payment"))[SEED % 2]}[MODE]
    c.begin()
    call(PORT + 198, "PUT", "/sim/settings", {"hold_lifetime_s": 14, "key_lifetime_s": 5})
    call(PORT + 199, "PUT", "/sim/stock/RARE", {"units": 20})
    bad, orders, stop, pool = {}, [], threading.Event(), ThreadPoolExecutor(120)
    def rule(op, body):
        what, end = bad.get(body.get("customer"), {}).get("note" if "reason" in body else op, (None, 0))
        if time.time() < end and not stop.is_set():
            return time.sleep(what) if what < 100 else what
    c.payment.rule = c.warehouse.rule = rule

    def send(kind, path, customer=None, order=None, body=None, key=None):
        node, links = random.randrange(N), local.__dict__
        headers = {"Authorization": "Bearer " + (c.storefront if kind == "place" else c.operator), "Content-Type": "application/json"} | ({"Idempotency-Key": key} if key else {})
        e = dict(kind=kind, path=path, customer=customer, order=order, body=body, key=key, node=node, t0=time.time(), status=0, answer={})
        try:
            link = links.pop(node, None) or http.client.HTTPConnection("127.0.0.1", PORT + node, timeout=3)
            link.request("GET" if kind in ("read", "list", "export", "get") else "POST", path, None if body is None else json.dumps(body).encode(), headers)
            link.sock.settimeout(15 if "wait=" in path else 3)
            reply = link.getresponse()
            e.update(answer=json.loads(reply.read()), status=reply.status, replayed=reply.getheader("Idempotent-Replayed"))
            links[node] = link
        except (OSError, http.client.HTTPException):
            link.close()
        e["t1"] = time.time()
        for view in e["answer"].get("orders", [e["answer"]]):
            if "lines" in view: view["lines"] = check.digest(view["lines"])
        record.append(e)
        return e
    def insist(*words, tries=5, **rest):
        for _ in range(tries):
            e = send(*words, **rest)
            if e["status"] not in (0, 503): break
            time.sleep(.2)
        return e
    def act(o, kind, body=None, key=None, tries=3):
        if kind == "erase": return insist(kind, "/v1/customers/%s/erase" % o[0], o[0], tries=tries)
        if kind == "list": return pages("list", c.path(o[0]) + "?limit=%d" % random.choice([30, 100] if o[0].startswith("hot") else [1, 2, 50]), o[0])
        if kind == "read": return insist(kind, random.choice([c.path(*o), "/v1/orders/" + o[1]]), *o, tries=tries)
        return insist(kind, c.path(*o) + "/" + kind, *o, body, key, tries=tries)
    def pages(kind, path, customer=None):
        t0, ids, cursor = time.time(), [], ""
        while True:
            e = insist(kind, path + cursor, customer, tries=30 if kind == "export" else 3)
            if e["status"] != 200: return
            ids += [v["id"] for v in e["answer"]["orders"]]
            if not e["answer"]["next_cursor"]: break
            cursor = "&cursor=" + urllib.parse.quote(e["answer"]["next_cursor"])
        record.append(dict(kind="whole", customer=customer, order=None, ids=ids, t0=t0, t1=time.time(), status=200, answer={}))
    fresh = lambda: secrets.token_hex(5)
    def change(v):
        kinds = (["token"] * 4 + ["replay", "dismiss"] if v["charge"] == "failed" else ["refunds"] * 3 + ["shipments"] * 2 + ["replay"] if v["status"] == "confirmed"
                 else ["dismiss", "replay", "cancel"] if v["status"] in check.FINAL else ["cancel", "replay", "replay", "replay"])
        kind = random.choice(kinds * 3 + ["erase", "list", "list", "read", "read", random.choice(["cancel", "refunds", "shipments", "dismiss", "token"])])
        body = {"token": {"payment_token": random.choice(["tok_", "tok_", "tok_decline"]) + fresh()}, "refunds": random.choice([{}, *({"amount": a} for a in (7, 90, 333, 1500, 2500))]),
                "shipments": {"carrier": "C" * random.choice([3, 64]), "tracking_number": fresh() * 3}}.get(kind)
        return "replay" if kind == "token" else kind, body, fresh()
    def burst(o, v):
        acts = [change(v) for _ in range(random.randint(1, 4))]
        acts += random.sample(acts, random.randint(0, 1))
        list(pool.map(lambda a: time.sleep(random.choice([0, 0, .01, .05]) * random.random()) or act(o, *a), acts))
    def place():
        r = random
        name = r.choice(orders[-150:])[0] if orders and r.random() < .4 else "c" + fresh()
        if HEAVY and r.random() < .6:
            name = "hot%d" % r.randrange(2)
        elif r.random() < .6 and not name.startswith("hot"):
            bad[name] = {op: (r.choice([400, 400, 400, .1, .5, 2.5, 503 if SEED % 3 == 0 else 400]), time.time() + r.choice([2, 8, 20, 40]))
                         for op in r.sample("authorize reserve book capture capture void release unbook refund note lookup".split(), r.randint(1, 3))}
        body = {"lines": [{"sku": r.choice(["POT"] * 9 + ["RARE"]), "quantity": 2, "unit_price": 1999}], "currency": "USD", "metadata": {"m": fresh()},
                "payment_token": r.choice(["tok_"] * 12 + ["tok_decline", "tok_norefund"]) + fresh(), "adjustments": [{"kind": "discount", "amount": r.choice([-r.randint(1, 900)] * 9 + [-3998])}],
                "ship_to": dict(ADDRESS, name="Name" + fresh(), postal_code=r.choice(["12345"] * 7 + ["00000"]))}
        if HEAVY and r.random() < .15:
            body["lines"] += [{"sku": "BIG%d" % n, "quantity": 1, "unit_price": 0, "metadata": {"n%d" % k: secrets.token_hex(240) for k in range(50)}} for n in range(r.randint(1, 10))]
        key = fresh()
        got = [e for e in pool.map(lambda b: insist("place", c.path(name), name, None, b, key), r.choice([[body]] * 4 + [[body, body], [body, dict(body, currency="EUR")]])) if e["status"] == 202]
        if got:
            orders.append((name, got[0]["answer"]["id"]))
            if r.random() < .35: burst((name, got[0]["answer"]["id"]), got[0]["answer"])
    def again(e, tries=2):
        return insist(e["kind"], e["path"], e["customer"], e["order"], e["body"], e["key"], tries=tries)
    def shopper():
        while not stop.wait(random.random() * .7):
            x = random.random()
            if x < .2 or not orders: place()
            elif x < .35:
                e = random.choice(record)
                if e.get("key") and e["kind"] != "job": again(e)
            else:
                o = random.choice(orders[-random.choice([10, 100, 300, 10000]):])
                e = act(o, "read")
                if e["status"] == 200: burst(o, e["answer"])
    def operator():
        while not stop.wait(random.random() * 20):
            path, body = "/v1/" + random.choice(["replays", "replays", "cancellations", "dismissals"]), {"service": random.choice([None, "payment", "stock", "shipping"])}
            if random.random() < .5: body["preview"] = insist("preview", path + "?dry_run=true", body=dict(body))["answer"].get("preview")
            key = fresh()
            list(pool.map(lambda _: insist("job", path, body=body, key=key), range(2)))
    EXPORT = "/v1/orders?accepted_from=2020-01-01T00:00:00Z&accepted_before=2040-01-01T00:00:00Z&limit=40"
    def exporter():
        while not stop.wait(8): pages("export", EXPORT)
    def waiter():
        while not stop.wait(.1):
            if orders and (e := act(o := random.choice(orders[-100:]), "read"))["status"] == 200:
                send("read", c.path(*o) + "?after_version=%d&wait=10s" % e["answer"]["version"], *o)["after"] = e["answer"]["version"]
    threads = [threading.Thread(target=t, daemon=True) for t in [shopper] * 24 + [waiter] * 20 + [operator, exporter]]
    for t in threads: t.start()

    def nft(*lines):
        subprocess.run(["nft", "-f", "-"], input=("flush ruleset\ntable ip t { chain o { type filter hook input priority 0;\n%s}\n}\n" % "".join(l + " drop\n" for l in lines)).encode(), check=True)
    def disk(n, action, calls, pattern, value=5):
        rules[n][4:424] = struct.pack("5i400s", action, value, 0, 1 << 30, 0, pattern.encode())
        rules[n][:4] = struct.pack("i", calls)
    def revive():
        c.start(*(n for n in range(N) if n not in c.running()))
        return all(call(PORT + n, "GET", "/readyz")[0] == 200 for n in range(N))
    end, shards = time.time() + SECONDS, c.options["shards"]
    while time.time() < end:
        time.sleep(R.uniform(3, 7))
        if MODE == "split":
            shards += 1
            send("split", "/v1/shards/split", body={"to": shards})
            time.sleep(R.uniform(0, 2.5))
        if CONTROL: continue
        fault, n, t = R.choice(FAULTS), R.randrange(N), R.choice([1, 3, 6, 13])
        say(fault, n, t, len(orders), "orders")
        record.append(dict(kind="fault", what=(fault, n, t), t0=time.time(), t1=time.time(), status=200, answer={}, order=None, customer=None))
        mine = ["ip saddr 127.0.1.%d" % (n + 1), "tcp dport %d" % (PORT + 100 + n)]
        if fault in ("kill", "wipe"): c.kill(n)
        if fault == "term": c.stop(n)
        if fault == "wipe": c.empty(n)
        if fault == "all": c.kill(); t = 0
        if fault == "side": c.kill(3, 4, 5)
        if fault == "sides": nft("ip saddr 127.0.1.1-127.0.1.3 tcp dport %d-%d" % (PORT + 103, PORT + 105), "ip saddr 127.0.1.4-127.0.1.6 tcp dport %d-%d" % (PORT + 100, PORT + 102))
        if fault == "freeze": c.processes[n].send_signal(signal.SIGSTOP)
        if fault == "cut": nft(mine[0] + " tcp dport < %d" % (PORT + 190), mine[1])
        if fault == "half": nft(R.choice(mine + [mine[0] + " tcp dport > %d" % (PORT + 190)]))
        if fault == "eio": disk(n, 1, R.choice([1, 2, 7, 8, 16]), c.data(n) + R.choice(["/*", "/stores/*"]), R.choice([5, 28]))
        if fault == "hang": disk(n, 2, 31, c.data(n) + R.choice(["/*", "/stores/*"]))
        if fault == "archive":
            for m in R.choice([[n], range(N)]): disk(m, R.choice([1, 2, 3]), R.choice([31, 16, 8, 6]), c.archive + "*", 5)
        if fault == "fill": subprocess.run(["fallocate", "-l", str(shutil.disk_usage(c.data(n)).free - R.choice([0, 1 << 24])), c.data(n) + "-filler"])
        if fault == "provider":
            c.faults(R.choice(["payment", "warehouse"]), {"fault": R.choice("refuse hang reset lose_reply garbage late saved_error slow".split()), "share": R.choice([.2, .5, 1])})
        if fault == "throttle": call(PORT + R.choice([198, 199]), "PUT", "/sim/settings", {"capacity": 8})
        time.sleep(t)
        nft()
        for m in range(N): rules[m][:4] = bytes(4)
        if fault == "fill": os.remove(c.data(n) + "-filler")
        if fault == "freeze": c.processes[n].send_signal(signal.SIGCONT)
        for name, port in ("payment", 198), ("warehouse", 199):
            c.faults(name)
            call(PORT + port, "PUT", "/sim/settings", {"capacity": None})
        until(revive, 150, "the nodes to be ready")
    stop.set()
    for t in threads: t.join()
    say("healing;", str(c.insist("GET", "/v1/shards")[1])[:200])
    call(PORT + 198, "PUT", "/sim/settings", {"hold_lifetime_s": 9999})
    name = lambda e: (e["key"], (e["body"] or {}).get("currency"))
    decided = {name(e) for e in record if e.get("key") and e["status"] not in (0, 503)}
    parallel(lambda e: again(e, 10), {name(e): e for e in record if e["kind"] in ("place", "refunds", "shipments") and name(e) not in decided}.values(), 60)
    todo = orders = list({(e["customer"], e["answer"]["id"]) for e in record if e["kind"] == "place" and e["status"] == 202})
    def is_open(o):
        e = act(o, "read")
        return e["status"] != 200 or not check.settled(e["answer"])
    end = time.time() + 130
    while time.time() < end:
        insist("job", "/v1/replays", body={}, key=fresh())
        time.sleep(4)
        for letter in c.letters():
            if "declined" in letter["error"]: act((letter["customer"], letter["order"]), "replay", {"payment_token": "tok_" + fresh()}, fresh())
        todo = [o for o, open_ in zip(todo, parallel(is_open, todo)) if open_]
        if not todo and not c.letters(): break
    for path in {e["path"] + "/" + e["answer"]["id"] for e in record if e["kind"] == "job" and e["status"] == 202}: insist("get", path)
    time.sleep(8)
    final = dict(zip((o[1] for o in orders), parallel(lambda o: act(o, "read", tries=20)["answer"], orders)))
    pages("export", EXPORT)
    backlog = c.insist("GET", "/v1/cluster")[1]["backlog"]
    def remains():
        found = subprocess.run("grep -raoE 'Name[0-9a-f]{10}|tok_[a-z]*[0-9a-f]{10}' disk-*; find archive -type f | xargs zstd -dcq | grep -aoE 'Name[0-9a-f]{10}'", shell=True, cwd=c.dir, capture_output=True, text=True)
        return set(found.stdout.split())
    say(len(remains()), "names and tokens in files;", backlog)
    refusals = [e for e in parallel(lambda name: act((name,), "erase", tries=9), {o[0] for o in orders}) if e["status"] != 202]
    until(lambda: time.sleep(5) or not remains(), 70)
    run = dict(backlog=backlog, refusals=refusals, remains=remains(), record=record, final=final, ledger=c.ledger("payment") + c.ledger("warehouse"), letters=c.letters(), began=BEGAN, refused=[x for x in c.payment.seen + c.warehouse.seen if x["status"] != 200], logs=[c.log(n) for n in range(N)])
    with open(os.path.join(tempfile.gettempdir(), "%s-%d.pickle" % (MODE, SEED)), "wb") as file: pickle.dump(run, file)
    return check.judge(run)


main(story, founders={"split": 3, "service": 5, "apart": 6}[MODE], shards=1 if MODE == "split" else 2, proxied=True,
     archive_after="2s", retry_budget="6s", call_timeout="2s", erase_within="60s")
