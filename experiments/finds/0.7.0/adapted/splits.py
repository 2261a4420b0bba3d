"""What the scripts about a shard that is not in the map share."""
import zlib
from rig import *


def bucket_of(customer):
    return zlib.crc32(customer.encode()) % 65536


def roll(c, node=0):
    return c.insist("GET", "/v1/nodes", node=node)[1]


def settled(c):
    now = roll(c)
    return "moves" in now and not now["moves"]["groups"] and all(node["holds"] == node["target"] for node in now["nodes"])


def stores(c, node):
    return sorted(os.listdir(c.data(node) + "/stores"))


def four_shards(c):
    """Six founders with two shards split to four, of which shards 1 and 3 are on nodes 3 to 5."""
    c.begin()
    c.operate("shards", "split", "--to", "4")
    until(lambda: settled(c), 30, "the moves to end")
    shards = c.insist("GET", "/v1/topology", bearer=c.storefront)[1]["shards"]
    if set(shards[1]["nodes"]) != {3, 4, 5} or set(shards[2]["nodes"]) != {0, 1, 2}:
        raise SetupFailed("the shards are on %s" % [shard["nodes"] for shard in shards])
    return shards


def customers(shard, prefix, count):
    names = ("%s%d" % (prefix, n) for n in range(99999))
    return [name for name in names if shard["first_bucket"] <= bucket_of(name) <= shard["last_bucket"]][:count]


def crash_in_splits(c, late):
    """Splits to seven shards, and kills nodes 4 and 5 as shard 5 is split off, or if `late` once all splits have ended."""
    if c.insist("POST", "/v1/shards/split", {"to": 7})[0] != 202:
        raise SetupFailed("the split was refused")
    if late:
        until(lambda: c.ask("GET", "/v1/shards")[1].get("count") == 7, 60, "the splits to end")
        time.sleep(5)
    end = time.time() + 60
    while not any("orders-5" in name for node in (3, 4, 5) for name in stores(c, node)):
        if time.time() > end:
            raise SetupFailed("shard 5 was not split off")
        time.sleep(0.0005)
    c.kill(4, 5)
    time.sleep(4)
    say("nodes 4 and 5 have crashed:", c.ask("GET", "/v1/shards")[1], "and node 0 has", stores(c, 0))
    if not late and (c.ask("GET", "/v1/shards")[1].get("count") != 5):
        raise SetupFailed("the crash missed its moment")
    if not late and "orders-6" in stores(c, 0):
        print("BUG: shard 6 has forked while the map lacks shard 5")
        raise SystemExit(1)
