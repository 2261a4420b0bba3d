#!/usr/bin/env python3
"""deploy.md, "Going back": after the raise, restore with --before a time before it. Needs OLD_LARKSPUR (0.4.0). --control raises nothing."""
from rig import *
OLD = os.environ["OLD_LARKSPUR"]

def story(c):
    c.options["backup"] = c.backup; c.program = OLD; c.begin()
    shop = lambda name: c.charged([c.accepted("%s%d" % (name, i), "k") for i in range(8)])
    orders = shop("a"); c.program = LARKSPUR
    for n in range(3): c.stop(n); c.start(n); c.ready(n)
    orders += shop("b"); until(lambda: " s behind" in c.operate("status")[1], 60, "the backup"); time.sleep(3); moment = now(); time.sleep(1)
    if not CONTROL: c.operate("settings", "cluster-version=5")
    orders += shop("c"); time.sleep(4); c.stop(); c.program = OLD
    code, text = c.restore("--before", moment, check=False); say(code, text)
    if code: return "0.4.0 can't restore a time before the raise"
    say(c.recover()); c.charged(orders); shop("d"); time.sleep(8); say(c.operate("status")[1])

main(story)
