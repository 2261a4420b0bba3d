#!/usr/bin/env python3
"""The manual's steps for each key and for the secret, with restarts between them, on three founders and a joiner. It needs `weed`."""
import hmac
from stores import *


def token(key):
    part = lambda data: base64.urlsafe_b64encode(data).rstrip(b"=")
    body = part(b'{"alg":"HS256","typ":"JWT"}') + b"." + part(json.dumps({"sub": "ada", "aud": "larkspur", "exp": int(time.time()) + 600}).encode())
    return (body + b"." + part(hmac.digest(key.encode(), body, "sha256"))).decode()


def story(c):
    store, key, wrong, orders = Store(c, "weed"), lambda: secrets.token_hex(24), [], []
    c.options.update({**store.options("backup"), **store.options("archive"), "archive-after": "1s", "backup-keep": "60s", "token-key": key(), "payment-key": key(), "warehouse-key": key()})
    config, spawn, accepted = c.config, c.spawn, {name: c.options[name + "-key"] for name in ("payment", "warehouse")}

    def with_joiners_keys(node):
        path = config(node)
        if node >= c.founders:
            with open(path, "a") as file:
                file.writelines("%s=%s\n" % (n, c.options[n]) for n in ("payment-key", "warehouse-key", "old-cluster-secret") if n in c.options)
        return path
    c.config = with_joiners_keys
    c.spawn = lambda name, *words: spawn(name, *words, *(["--provider-key", accepted[name]] if name in accepted else []))
    c.begin(), c.start(3), c.ready(3)
    names = "storefront-key", "operator-key", "token-key"
    old, new = {n: c.options[n] for n in names}, {n: key() for n in names}
    good, seen = dict(old), collections.Counter()
    use = lambda n, k, node: c.ask("GET", c.path("ada"), node=node, bearer=token(k) if n == "token-key" else k)[0]

    def caller():
        while not time.sleep(.1):
            seen.update(use(n, good[n], random.randrange(4)) for n in names)
    threading.Thread(target=caller, daemon=True).start()

    def typed(text, *words):
        done = subprocess.run([NEW, "settings", *words, "--url", c.url(0), "--operator-key", c.operator], input=text + "\n", text=True, capture_output=True, env=c.env)
        assert done.returncode == 0, done.stderr

    def check(when, olds, news):
        got = {(use(n, old[n], node), use(n, new[n], node)) for n in names for node in c.running()}
        orders.extend(c.bought(*["c%d" % (len(orders) + n) for n in range(6)]))
        reads = collections.Counter(c.read(o)[0] for o in orders)
        say(when, got, dict(reads), dict(seen), [l for l in c.operate("status", check=False)[1].splitlines() if re.search("ackup|rchive|started with", l)])
        if got != {(olds, news)} or set(reads) != {200} or seen[401]:
            wrong.append(when)

    def cold(stop):
        stop(), c.start(0, 1, 2), time.sleep(5), c.start(3), c.ready(0, 1, 2, 3)

    check("start", 200, 401)
    for n in names:
        typed(old[n] + "," + new[n], n + "=-")
    roll(c), check("step 2, rolled", 200, 200)
    good.update(new), c.options.update(new)
    c.storefront, c.operator = new["storefront-key"], new["operator-key"]
    roll(c), cold(c.kill), check("step 3, rolled and killed", 200, 200)
    for n in names:
        typed(new[n], n + "=-")
    cold(c.kill), check("step 4, killed", 401, 200)

    for name in accepted:
        c.options[name + "-key"] = key()
        accepted[name] += "," + c.options[name + "-key"]
    def providers():
        for number, name in ((198, "payment"), (199, "warehouse")):
            c.stop(name), c.spawn(name, "simulate", name, "--port", str(PORT + number), "--data-dir", os.path.join(c.dir, name))
    providers(), roll(c)
    accepted.update({name: c.options[name + "-key"] for name in accepted})
    providers(), check("providers' keys", 401, 200)

    store.users["second"] = key()
    c.stop("s3"), store.start()
    for what in ("archive", "backup"):
        typed(store.users["second"], what + "-access-key=second", what + "-secret-key=-")
    del store.users["larkspur"]
    c.stop("s3"), store.start(), time.sleep(5), check("buckets' keys, with stale files", 401, 200)

    c.stop()
    c.options.update({"old-cluster-secret": c.options["cluster-secret"], "cluster-secret": key()})
    cold(lambda: 0), check("secret, step 3", 401, 200)
    roll(c), time.sleep(100)
    del c.options["old-cluster-secret"]
    roll(c), check("secret, step 4", 401, 200)
    c.stop(), c.empty(3)
    say(c.restore("--backup-access-key", "second", "--backup-secret-key", store.users["second"], source=c.options["backup"])[1]), c.recover(), c.start(3), c.ready(3)
    time.sleep(5), check("restored", 401, 200)
    return wrong and str(wrong)


main(story, shards=3)
