#!/usr/bin/env python3
"""A shard that is short of disk (a tmpfs in a namespace of this script's own) is sent more keys than it lists, and one from the demo shop."""
from held import *

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv, "--inside"])


def story(c):
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1500m,mode=700", "none", c.dir], check=True)
    c.begin()
    c.spawn("shop", "shop", "--port", str(PORT + 180), "--nodes", c.url(0), "--payment-url", c.url(198), "--warehouse-url", c.url(199),
            "--storefront-key", c.storefront, "--token-key", secrets.token_hex(24))
    until(lambda: call(PORT + 180, "GET", "/api/products")[0] == 200, 60, "the shop")
    basket = {"key": "k", "items": [{"sku": call(PORT + 180, "GET", "/api/products")[1][0]["sku"], "quantity": 1}], "name": "A", "declinedCard": False, "undeliverable": False}
    buy = lambda: outcome(call(PORT + 180, "POST", "/api/orders", basket, {"Cookie": "larkspur_guest=guest-0123456789ab"}))
    subprocess.run(["fallocate", "-l", str(shutil.disk_usage(c.dir).free - 250 * 2 ** 20), c.dir + "/filler"], check=True)
    until(lambda: c.ask("GET", "/v1/cluster")[1]["backlog"]["shards_storage_full"], 60, "the shard to be short")
    first, got = buy(), try_once(c, names("c", 11000))
    say("the shop got", first, "and 11,000 keys", tally(got), "and a try with a token", post(c, c.path("fenced"), "k", "0").outcome)
    os.remove(c.dir + "/filler")
    until(lambda: not c.ask("GET", "/v1/cluster")[1]["backlog"]["shards_storage_full"], 60, "room")
    late = tally(try_once(c, [customer for customer in got if got[customer] == "503 storage_full"]))
    fenced, second = post(c, c.path("fenced"), "k", "0").outcome, buy()
    say("with room, late tries got", late, "the one with a token", fenced, "and the shop", second)
    return ("202 " in late or fenced == "202" or second != "202 ") and "a late try was taken, or the shop could not come back"


main(story, shards=1)
