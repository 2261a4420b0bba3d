#!/usr/bin/env python3
"""The backup leaves its place for a while, a customer is erased, and the backup returns. With --off it is turned off and on again. Once
`erase-within` has passed and `status --check` gives the all-clear, the archive loses the erased file. No answer may show the customer's address.
--control erases the customer after the return."""
from rig import *


def files(folder):
    return sorted(os.path.relpath(path, folder) for path in glob.glob(folder + "/**/orders/**/*.zst", recursive=True))


def story(c):
    c.options.update({"archive": c.archive, "archive-after": "2s"})
    c.begin()
    c.backed_up()
    order = c.accepted("ada", ship_to=dict(ADDRESS, name="Ada Personal"))
    originals = until(lambda: files(c.archive), 60, "the archive")
    time.sleep(8)

    def all_clear():
        time.sleep(3)
        until(lambda: c.operate("status", "--check", check=False)[0] == 0, 100, "the all-clear")

    def erase():
        until(lambda: c.insist("POST", "/v1/customers/ada/erase")[0] == 202, 60, "an erasure")
        until(lambda: not set(originals) & set(files(c.archive)), 120, "the archive's file to be replaced")
        time.sleep(3)
    if "--off" in sys.argv:
        c.operate("settings", "backup=", "archive-keeps-copies=true")
    else:
        c.operate("settings", "backup=" + c.folder("other"))
    time.sleep(5)
    CONTROL or erase()
    c.operate("settings", "backup=" + c.backup)
    all_clear()
    CONTROL and erase()
    say("second copies at the all-clear:", files(c.backup + "/archive-copy"))
    time.sleep(0 if "--soon" in sys.argv else 75)
    say("the archive has", files(c.archive), "and the second copies are", files(c.backup + "/archive-copy"))
    say(c.operate("status", check=False)[1].split("\n\n")[0])
    say({line[25:300] for line in c.log(0).splitlines() if "WARN" in line})
    c.stop()
    for name in files(c.archive):
        os.remove(os.path.join(c.archive, name))
    c.start(), c.ready()
    status, view = c.read(order)
    say(status, view.get("ship_to"), view.get("erased"))
    if status != 200 or "Personal" in json.dumps(view):
        return "the erased order reads %s %s" % (status, view.get("ship_to"))


main(story, founders=1, shards=1, erase_within="1m")
