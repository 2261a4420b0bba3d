#!/usr/bin/env python3
"""Splits while the backup's bucket hangs. Orders must be accepted meanwhile, a waiting split must say why, and the splits must end once the bucket
is back, the backup is off, or it has moved. The restore at the end must have every order. $MINIO names MinIO's program."""
from bucket import *


def story(c):
    s3 = Minio(c)
    c.options.update(s3.options("backup"))
    c.begin()
    c.backed_up()
    orders, wanted = [], 2
    for cure in ("resume", "off", "move"):
        wanted += 4
        if cure != "resume":
            c.insist("POST", "/v1/shards/split", {"to": wanted})
            until(lambda: c.ask("GET", "/v1/shards")[1].get("count", 0) > wanted - 4, 60, "a split")
        c.processes["minio"].send_signal(signal.SIGSTOP)
        c.insist("POST", "/v1/shards/split", {"to": wanted})
        time.sleep(12)
        orders += parallel(lambda n: c.accepted("%s%d" % (cure, n), seconds=5), range(40), 4)
        say("hung:", c.insist("GET", "/v1/shards")[1])
        if cure == "resume":
            c.processes["minio"].send_signal(signal.SIGCONT)
        elif cure == "off":
            c.operate("settings", "backup=off")
        else:
            c.operate("settings", "backup=" + c.backup)
        if not until(lambda: c.ask("GET", "/v1/shards")[1].get("count") == wanted, 70):
            return "the splits did not end after `%s`: %s" % (cure, c.ask("GET", "/v1/shards")[1])
        say("ended after", cure)
        if cure == "off":
            c.processes["minio"].send_signal(signal.SIGCONT)
            c.operate("settings", *("%s=%s" % each for each in s3.options("backup").items()))
            c.backed_up()
    c.backed_up()
    c.stop()
    codes = [c.processes[node].returncode for node in range(3)]
    c.options.update({name: None for name in s3.options("backup")})
    c.restore()
    c.recover("--replay")
    gone = sum(not c.read(order, seconds=2)[1].get("lines") for order in orders)
    return (gone or any(codes)) and "exit codes %s, and %d orders are gone" % (codes, gone)


main(story, founders=3, shards=2)
