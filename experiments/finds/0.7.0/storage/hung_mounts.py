"""Hangs the mount of the archive or of the backup, and prints what the operator's tools and a restart of one node then do.

usage: unshare -m python3 hung_mounts.py archive|backup
"""
from rig import *

WHICH = sys.argv[1]


def timed(what, action):
    began = time.time()
    result = action()
    say("%s took %.1f s:" % (what, time.time() - began), str(result)[:900])
    return result


def story(c):
    c.options.update({"archive": c.archive, "archive-after": "3s"})
    c.begin()
    orders = [c.accepted("c%d" % n) for n in range(20)]
    time.sleep(15)
    mount = HungMount(getattr(c, WHICH))
    try:
        shop = lambda node=0: timed("orders", lambda: collections.Counter(c.place("n%d" % n, uuid7(), seconds=5, node=node)[0] for n in range(6)))
        time.sleep(12), shop()
        timed("a read", lambda: brief(c.read(orders[0], seconds=1)[1]))
        timed("status", lambda: c.operate("status", check=False))
        timed("a setting", lambda: c.operate("settings", "retry-budget=20m", check=False)[0])
        for node in (2, 1, 0):
            # The nodes share one kernel here, whose locks keep a process from ending while another one hangs in the same mount.
            c.processes[node].terminate(), time.sleep(6), mount.end()
            mount = HungMount(getattr(c, WHICH))
            say("exit code", c.processes[node].wait(30))
            c.start(node)
            if not timed("a start", lambda: until(lambda: call(PORT + node, "GET", "/readyz")[0] == 200, 70)):
                say(call(PORT + node, "GET", "/readyz"), c.log(node)[-1500:])
                say(subprocess.run([os.environ["JAVA_HOME"] + "/bin/jstack", str(c.processes[node].pid)], capture_output=True, text=True, timeout=30).stdout[:5000])
                return "node %d does not start" % node
            shop(node)
        timed("status", lambda: c.operate("status", check=False))
        mount.detach()
        timed("the all-clear after a remount", lambda: until(lambda: not [each for each in c.findings() if each["kind"].startswith(("archive", "backup"))], 130))
        say(c.findings())
        timed("reads", lambda: collections.Counter(c.read(order, seconds=1)[0] for order in orders[:5]))
    finally:
        mount.end()


main(story)
