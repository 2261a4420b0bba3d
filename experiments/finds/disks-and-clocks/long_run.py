#!/usr/bin/env python3
"""The requests of racing-changes/storm.py on four nodes with a backup, a backlog limit, keys that expire, bad clocks and bad disks. It ends with a restore.
Usage: long_run.py SEED SECONDS [FAULT,...]. judge.py judges the record, also while the run goes on."""
from base import *
own_namespaces()
import check, judge, pickle, random
SEED, SECONDS = int(sys.argv[1]), int(sys.argv[2])
FAULTS = sys.argv[3].split(",") if sys.argv[3:] else "kill term freeze cut half wipe all eio hang hang crawl crawl crawl_all fill fill fill_two provider provider outage throttle store fill_store".split()


def story(c):
    N, R, record, local = c.founders, random.Random(SEED), [], threading.local()
    equip(c, disks=True)
    for n in range(N): small_disk(c.folder("disk-%d" % n), "700m")
    small_disk(c.archive, "200m"), small_disk(c.backup, "600m")
    c.data = lambda n: c.dir + "/disk-%d/data" % n
    c.options.update(archive=c.archive, backup=c.backup)
    say(c.dir, os.getpid())
    c.begin()
    call(PORT + 198, "PUT", "/sim/settings", {"hold_lifetime_s": 25, "key_lifetime_s": 5})
    call(PORT + 199, "PUT", "/sim/stock/RARE", {"units": 200})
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
        if r.random() < .01:
            name = "hot%d" % r.randrange(2)
        elif r.random() < .25 and not name.startswith("hot"):
            bad[name] = {op: (r.choice([400, 400, 400, .1, .5, 2.5, 503 if SEED % 3 == 0 else 400]), time.time() + r.choice([2, 8, 20, 40]))
                         for op in r.sample("authorize reserve book capture capture void release unbook refund note lookup".split(), r.randint(1, 3))}
        body = {"lines": [{"sku": r.choice(["POT"] * 9 + ["RARE"]), "quantity": 2, "unit_price": 1999}], "currency": "USD", "metadata": {"m": fresh()},
                "payment_token": r.choice(["tok_"] * 12 + ["tok_decline", "tok_norefund"]) + fresh(), "adjustments": [{"kind": "discount", "amount": r.choice([-r.randint(1, 900)] * 9 + [-3998])}],
                "ship_to": dict(ADDRESS, name="Name" + fresh(), postal_code=r.choice(["12345"] * 7 + ["00000"]))}
        if r.random() < .01:
            body["lines"] += [{"sku": "BIG%d" % n, "quantity": 1, "unit_price": 0, "metadata": {"n%d" % k: secrets.token_hex(240) for k in range(50)}} for n in range(r.randint(1, 10))]
        key = uuid7()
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
                e = record[-random.randint(1, min(len(record), random.choice([500, 5000, 1 << 30])))]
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
    EXPORT = "/v1/orders?accepted_from=2020-01-01T00:00:00Z&accepted_before=2040-01-01T00:00:00Z&limit=100"
    def exporter():
        while not stop.wait(240): pages("export", EXPORT)
    def waiter():
        while not stop.wait(.1):
            if orders and (e := act(o := random.choice(orders[-100:]), "read"))["status"] == 200:
                send("read", c.path(*o) + "?after_version=%d&wait=10s" % e["answer"]["version"], *o)["after"] = e["answer"]["version"]
    threads = [threading.Thread(target=t, daemon=True) for t in [shopper] * 16 + [waiter] * 8 + [operator, exporter]]
    for t in threads: t.start()

    def nft(*lines):
        subprocess.run(["nft", "-f", "-"], input=("flush ruleset\ntable ip t { chain o { type filter hook input priority 0;\n%s}\n}\n" % "".join(l + " drop\n" for l in lines)).encode(), check=True)
    def revive():
        for n in range(N):
            if n not in c.running():
                say("  node", n, "ended with", c.processes[n].returncode)
                c.start(n)
        return all(call(PORT + n, "GET", "/readyz")[0] == 200 for n in range(N))
    def note(kind, *what):
        say(*what, "|", len(orders), "orders")
        record.append(dict(kind=kind, what=what, t0=time.time(), t1=time.time(), status=200, answer={}, order=None, customer=None))
    def save(**more):
        run = dict(record=list(record), final={}, letters=[], refused=[], began=BEGAN, logs=[c.log(n) for n in range(N)]) | more
        run["ledger"] = c.ledger("payment") + c.ledger("warehouse")
        with open(os.path.join(tempfile.gettempdir(), "long-%d.pickle" % SEED), "wb") as file: pickle.dump(run, file)
        return run
    def fill(folder, left):
        fillers.append(folder + "/filler")
        subprocess.run(["fallocate", "-l", str(shutil.disk_usage(folder).free - (1 << 20) - left), fillers[-1]])
        if not left: subprocess.run("cat /dev/zero >>" + fillers[-1], shell=True, stderr=subprocess.DEVNULL)
    end, shards, fillers, saved, turn = time.time() + SECONDS, c.options["shards"], [], time.time(), []
    while time.time() < end and not os.path.exists(c.dir + "/stop"):
        time.sleep(R.uniform(4, 8))
        if time.time() > saved + 400: save(); saved = time.time()
        if shards < 3 + 6 * (1 - (end - time.time()) / SECONDS) - .5:
            shards += 1
            insist("split", "/v1/shards/split", body={"to": shards})
        def step():
            ahead = R.choice([0, 0, 0, 4, -4, 45, -45, 600, -600, 7200, -7200, 86400 * 9, -86400 * 9])
            nodes = R.choice([[R.randrange(N)]] * 3 + [list(range(N))])
            for m in nodes: c.clock(m, ahead)
            note("fault", "clock", nodes, ahead)
        if R.random() < .5: step()
        turn = turn or R.sample(FAULTS, len(FAULTS))
        fault, n, t = turn.pop(), R.randrange(N), R.choice([2, 6, 13, 25])
        note("fault", fault, n, t)
        mine, where = ["ip saddr 127.0.1.%d" % (n + 1), "tcp dport %d" % (PORT + 100 + n)], R.choice(["/*", "/stores/*", "/log/*"])
        if fault in ("kill", "wipe"): c.kill(n)
        if fault == "term": c.stop(n)
        if fault == "wipe": c.empty(n)
        if fault == "all": c.kill(); t = 0
        if fault == "freeze": c.processes[n].send_signal(signal.SIGSTOP)
        if fault == "cut": nft(mine[0] + " tcp dport < %d" % (PORT + 190), mine[1])
        if fault == "half": nft(R.choice(mine + [mine[0] + " tcp dport > %d" % (PORT + 190)]))
        if fault == "eio": c.disk(n, FAIL, R.choice([1, 2, 7, 8, 16]), c.data(n) + where, R.choice([5, 28]))
        if fault == "hang": c.disk(n, HANG, R.choice([ALL, SYNC, READ]), c.data(n) + where)
        if fault.startswith("crawl"):
            for m in [n] if fault == "crawl" else range(N): c.disk(m, DELAY, R.choice([ALL, SYNC]), c.data(m) + where, R.choice([30, 200, 900, 4000]))
        if fault == "store":
            for m in R.choice([[n], range(N)]): c.disk(m, R.choice([FAIL, HANG, DELAY]), R.choice([ALL, READ, NAME, SYNC]), R.choice([c.archive, c.backup]) + "*", 28)
        if fault in ("fill", "fill_two"):
            for m in {n, (n + (fault != "fill")) % N}: fill(c.dir + "/disk-%d" % m, R.choice([0, 0, 1 << 24]))
        if fault == "fill_store": fill(c.archive, 0), fill(c.backup, 0)
        if fault == "provider": c.faults(R.choice(["payment", "warehouse"]), {"fault": R.choice("refuse hang reset lose_reply garbage late saved_error slow".split()), "share": R.choice([.2, .5, 1])})
        if fault == "throttle": call(PORT + R.choice([198, 199]), "PUT", "/sim/settings", {"capacity": 8})
        if fault == "outage":
            c.faults("payment", {"fault": "refuse"})
            over = time.time() + 32
            parallel(lambda _: [time.sleep(.3) or place() for _ in iter(lambda: time.time() < over, False)], range(10))
            t = 2
        time.sleep(t / 2)
        if R.random() < .4: step()
        time.sleep(t / 2)
        nft(), c.mend()
        while fillers: os.remove(fillers.pop())
        if fault == "freeze": c.processes[n].send_signal(signal.SIGCONT)
        for name, port in ("payment", 198), ("warehouse", 199):
            c.faults(name)
            call(PORT + port, "PUT", "/sim/settings", {"capacity": None})
        while not until(revive, 90): say("NOT READY", [call(PORT + n, "GET", "/readyz") for n in range(N)])
        note("well", "well")
    for n in range(N): c.clock(n, 0)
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
    say(c.operate("status", check=False)[1])
    run = save(backlog=backlog, final=final, letters=c.letters())
    c.kill()
    say(c.restore()[1], c.recover())
    differs = collections.defaultdict(list)
    for o, v in zip(orders, parallel(lambda o: act(o, "read", tries=20)["answer"], orders)):
        names = tuple(k for k in final[o[1]] if k != "version" and v.get(k) != final[o[1]][k])
        if names: differs[names].append((final[o[1]], v))
    for names, pairs in differs.items(): say("## the restore changed", names, len(pairs), pairs[0])
    effects = lambda ledger: sum(l["executed"] and l["operation"] in ("authorize", "capture", "reserve", "book", "refund") for l in ledger)
    more = effects(c.ledger("payment") + c.ledger("warehouse")) - effects(run["ledger"])
    say(more, "effects after the restore")
    return judge.judge(run) or ("the restore changed orders" if differs or more else None)


main(story, founders=4, shards=2, proxied=True, archive_after="5s", key_window="60s", retry_budget="15s", call_timeout="2s", erase_within="120s", backlog_limit=900, repair_after="15s")
