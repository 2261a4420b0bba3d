#!/usr/bin/env python3
"""Takes a stopped cluster of an earlier release, from cli/src/test/releases. It migrates and upgrades it, seals its rows, restores it, and erases every
customer. Reads and keys must be right throughout, and no file may hold an address or a token afterwards. It needs `zstd`.
The old clusters name ports of their own, so it runs in a network namespace, which takes root.

usage: old_releases.py FILE.tar.gz..."""
from rig import *
import rig

if not os.environ.get("INSIDE"):
    os.execvpe("unshare", ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv], dict(os.environ, INSIDE="1"))


def one(c, release):
    top, wrong = c.folder(os.path.basename(release)), []
    subprocess.run(["tar", "-xzf", release, "-C", top], check=True)
    plan, kept = json.load(open(top + "/cluster.json")), [json.loads(line) for line in open(top + "/orders.jsonl")]
    rig.PORT, c.operator, c.storefront = plan["settings"].get("port", 8080), plan["operator_key"], plan["storefront_key"]
    os.makedirs(top + "/backup", exist_ok=True)
    label = glob.glob(top + "/archive/*/label")[0]
    if os.path.exists(top + "/release"):
        open(os.path.dirname(label) + "/move-1-to-%d" % os.stat(label).st_ino, "w").close()

    def run(*words, **rest):
        return c.run(*words, "--dir", top, **rest)

    def check(when, erased):
        for order in kept:
            status, view = c.read(order, seconds=40)
            listed = c.insist("GET", c.path(order["customer"]))[1].get("orders", [])
            if status != 200 or any(view[name] != order[name] for name in ("id", "lines", "total", "accepted_at")) or ("High" in json.dumps(view)) == erased \
                    or [each["id"] for each in listed] != [order["id"]] or view["status"] not in ("confirmed", "rejected", "cancelled"):
                wrong.append("%s: %s %s" % (when, status, view))
            status, view = c.place(order["customer"], "basket-1", payment_token="tok_decline" if "declined" in order["customer"] else "tok_123")
            if view.get("id") != order["id"] and not (erased and view.get("code") == "key_reused"):
                wrong.append("%s, a repeat: %s %s" % (when, status, view))
    kept = [order for order in kept if order["customer"] != "erased"]
    try:
        say(run("migrate", "--yes")[1].splitlines()[-1])
        run("up", "--archive", top + "/archive", "--backup", top + "/backup")
        say(run("settings", "cluster-version=6", check=False)[0], run("settings", "erase-within=1m", "feed=off", check=False)[0])
        time.sleep(8)
        run("dead-letters", "replay", "--yes")
        for order in kept:
            c.watch(order, lambda view: view["status"] in ("rejected", "cancelled") and view["hold"] == "none" or view["charge"] == "charged" and not view.get("awaits_dispatch"), 90)
        check("upgraded", False)
        until(lambda: glob.glob(top + "/data/node-0/stores/*/rows/sealed-*"), 80, "a seal")
        check("sealed", False)
        time.sleep(3)
        moment = now()
        time.sleep(2)
        for order in kept:
            until(lambda: c.insist("POST", "/v1/customers/%s/erase" % order["customer"])[0] == 202, 40, "an erasure")
        check("erased", True)
        run("down"), run("restore", "--from", top + "/backup", "--before", moment), run("up", "--backup", top + "/backup")
        say(run("recover", "--replay", "--all-regions-listed", check=False)[1][-300:])
        check("restored", True)
        time.sleep(65)
        for path in glob.glob(top + "/data/node-*/**", recursive=True) + glob.glob(top + "/archive/**", recursive=True):
            if os.path.isfile(path):
                data = subprocess.run(["zstd", "-dc", path], capture_output=True).stdout if path.endswith(".zst") else open(path, "rb").read()
                wrong += ["%s has %s" % (os.path.relpath(path, top), word) for word in (b"High Street", b"Springfield", b"tok_123", b"tok_decline") if word in data]
        say(os.path.basename(release), run("status")[1].split("\n\n")[0], len(wrong), "wrong", *wrong[:12])
    finally:
        run("down", check=False)
    return wrong


main(lambda c: "; ".join(line for release in sys.argv[1:] for line in one(c, release)[:1]), java="-Dlarkspur.cutBytes=100 -Xms128m -Xmx500m -Xmn64m")
