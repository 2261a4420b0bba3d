#!/usr/bin/env python3
"""With `backup-keep` at 60 s: splits to four shards, restores to before that, splits again, and prints the age of each shard's oldest file.
All files from before the second splits must expire, and the backup must be restorable to the latest state, and to 50 s ago."""
import glob
from rig import *


def oldest(c):
    ages = {}
    for folder in sorted(glob.glob(c.backup + "/*/orders-*")):
        times = []
        for path in glob.glob(folder + "/*/log/*/*/*") + glob.glob(folder + "/*/bases/*/*"):
            try:
                times.append(os.path.getmtime(path))
            except OSError:
                pass
        ages[os.path.basename(folder)] = round(time.time() - min(times, default=time.time()))
    return ages


def story(c):
    c.begin()
    orders = parallel(lambda n: c.accepted("c%d" % n), range(20), 4)
    c.backed_up()
    before = now()
    time.sleep(3)
    c.operate("shards", "split", "--to", "4")
    c.backed_up()
    c.stop()
    c.restore("--before", before)
    c.recover("--replay")
    c.operate("shards", "split", "--to", "8")
    split = time.time()
    for turn in range(14):
        orders += [c.accepted("d%d-%d" % (turn, n)) for n in range(10)]
        time.sleep(20)
        past = (datetime.datetime.now(datetime.timezone.utc) - datetime.timedelta(seconds=min(50, time.time() - split))).strftime("%Y-%m-%dT%H:%M:%SZ")
        c.empty(8)
        code, text = c.run("restore", "--from", c.backup, "--config", c.config(0), "--data-dir", c.data(8), "--before", past, check=False)
        say(oldest(c), code, text[-200:] if code else "")
        if code:
            return "the backup can't be restored to 50 s ago"
    stale = max(oldest(c).values()) > time.time() - split
    c.stop()
    c.restore()
    c.recover("--replay")
    gone = sum(c.read(order)[0] != 200 for order in orders)
    return (stale or gone) and "files have not expired: %s; orders gone: %d" % (stale, gone)


main(story, founders=3, shards=1, backup_keep="60s")
