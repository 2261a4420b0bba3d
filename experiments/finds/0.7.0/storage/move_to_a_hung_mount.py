"""The operator names a new place for the archive, whose mount hangs, while a shopper places an order every 50 ms at the same node.

That node answers nothing for 3 s, and the command never shows the refusal. With --control the place does not exist, and nothing hangs.
Run it under `unshare -m`.
"""
from rig import *


def story(c):
    c.begin()
    [c.accepted("warm-%d" % n) for n in range(200)]
    place, done, slowest = os.path.join(c.folder("share"), "archive"), threading.Event(), collections.Counter()

    def sample(name, action):
        while not done.wait(0.05):
            began = time.time()
            action()
            slowest[name] = max(slowest[name], round(time.time() - began, 2))

    mount = None if CONTROL else HungMount(c.folder("share"))
    try:
        samples = {"accept": lambda: c.accepted("c%d" % secrets.randbelow(99)), "livez": lambda: call(PORT, "GET", "/livez")}
        threads = [threading.Thread(target=sample, args=each) for each in samples.items()]
        [thread.start() for thread in threads]
        time.sleep(5)
        say("slowest before the command:", dict(slowest)), slowest.clear()
        code, text = c.operate("settings", "archive=" + place, check=False)
        done.set(), [thread.join() for thread in threads]
        say("slowest during the command:", dict(slowest))
        say("the command exits with %d:" % code, text)
        began = time.time()
        answer = call(PORT, "PATCH", "/v1/settings", {"archive": place}, {"Authorization": "Bearer " + c.operator}, timeout=40)
        say("the API itself answers after %.0f s:" % (time.time() - began), answer[0], answer[1].get("detail"))
    finally:
        done.set()
        mount and mount.end()
    faults = ["the node stood still for %.1f s" % slowest["livez"]] * (slowest["livez"] > 2.5) + ["the command hides the refusal"] * ("is refused" not in text)
    return ", and ".join(faults)


main(story)
