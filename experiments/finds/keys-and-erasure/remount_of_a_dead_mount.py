#!/usr/bin/env python3
"""The same fault as in remounted_archive_stays_hung.py, with a real dead mount: FUSE that never answers. Run it under `unshare -m`.

The mount is detached with `umount -l`, and the same archive and backup are back at their paths. With --start the nodes start on the dead mount.
With --control the hanging calls are also made to fail.
"""
import ctypes
from stores import *


def story(c):
    if os.readlink("/proc/self/ns/mnt") == os.readlink("/proc/%d/ns/mnt" % os.getppid()):
        raise SetupFailed("run it under `unshare -m`")
    mount, archive, libc = c.folder("mnt").encode(), c.folder("mnt/archive"), ctypes.CDLL(None, use_errno=True)
    c.options.update({"archive": archive, "backup": c.folder("mnt/backup"), "archive-after": "1s", "erase-within": "60s"})
    c.begin()
    old = c.archived(archive, "ada", "bob")
    if "--start" in sys.argv:
        c.stop()
    device, close = open("/dev/fuse", "r+b", buffering=0), c.close
    fuse, c.close = device.fileno(), lambda: (device.close(), close())
    if libc.mount(b"dead", mount, b"fuse", 0, b"fd=%d,rootmode=40000,user_id=0,group_id=0" % fuse):
        raise SetupFailed("mount: " + os.strerror(ctypes.get_errno()))
    time.sleep(10)
    if "--start" in sys.argv:
        c.start(0, 1, 2), c.ready(0, 1, 2), say("The nodes have started on the dead mount"), time.sleep(5)
    c.bought("meanwhile"), time.sleep(2)
    libc.umount2(mount, 2)
    if CONTROL:
        device.close()
    c.bought("new")
    say("The erasure gets", erase(c, "ada")[0])
    until(lambda: streets_in(archive) == {"bob", "new", "meanwhile"}, 100)
    say("The archive has the addresses of", sorted(streets_in(archive)), "Reads:", c.statuses(old))
    say(c.operate("status")[1], [line for line in call(PORT, "GET", "/metrics")[1].splitlines() if line.startswith("larkspur_archive")])
    return "ada" in streets_in(archive) and "100 s after the 202 the address is still in an archive that every node can read"


main(story, shards=1)
