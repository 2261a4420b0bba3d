#!/usr/bin/env python3
"""A backup goes through kills, pauses, a split, a move and restores, one to an earlier time. It must never stop or be refused.

--store=weed uses a bucket, and --keep=TIME sets backup-keep. Orders wait for the backup, so each 202 shows that it goes on.
"""
from shop import *


def story(c):
    store = Store(c, option("store", "folder"))
    c.options.update({**store.options("backup"), "backup-wait": "true", "backup-keep": option("keep", "168h")})
    c.begin()
    shop = Shop(c)

    def restore(*more):
        c.kill(), c.restore(*more, source=c.options["backup"]), c.recover(), shop.check("restored %s" % (more,))

    def storm(name):
        for n in range(4):
            shop.trade("%s%d" % (name, n), rest=0)
            node = shop.random.randrange(3)
            if n % 2:
                c.kill(node), c.start(node), c.ready(node)
            else:
                c.processes[node].send_signal(signal.SIGSTOP), time.sleep(5), c.processes[node].send_signal(signal.SIGCONT)
            c.run("restore", "--from", c.options["backup"], "--config", c.config(0), "--data-dir", c.dir + "/spare")
            shutil.rmtree(c.dir + "/spare")
        time.sleep(4)

    storm("a"), restore()
    c.operate("shards", "split", "--to", "3"), storm("b")
    then = now()
    c.operate("shards", "split", "--to", "4"), time.sleep(5)
    restore("--before", then), storm("c"), restore()
    c.options["backup"] = store.options("moved")["moved"]
    c.operate("settings", "backup=" + c.options["backup"])
    c.operate("shards", "split", "--to", "4"), storm("d"), restore()
    shop.trade("e"), shop.repeat_all()
    return shop.verdict()


main(story, shards=2)
