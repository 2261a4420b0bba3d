"""Imports the rigs from the checkout of $LARKSPUR, and gives each node a clock and a disk that a script can break. $PORT is the first of 200 free ports."""
import glob, mmap, os, runpy, struct, sys, uuid
FINDS = os.path.join(os.path.dirname(os.path.abspath(os.environ["LARKSPUR"])), "experiments", "finds")
os.environ.setdefault("FIRST_PORT", os.environ.get("PORT", "18000"))
sys.path += [os.path.join(FINDS, "changes-and-keys"), os.path.join(FINDS, "racing-changes")]
from rig import *
FAIL, HANG, DELAY = 1, 2, 3
WRITE, SYNC, NAME, READ, ALL = 1, 6, 8, 16, 31
OWN_SOURCE = open(os.path.join(FINDS, "racing-changes", "storm.py")).read().split('OWN_SOURCE = r"""')[1].split('"""')[0]
when = lambda text: datetime.datetime.fromisoformat(text).timestamp()
iso = lambda t: datetime.datetime.fromtimestamp(t, datetime.timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def own_namespaces():
    if "INSIDE" not in os.environ:
        os.execvpe("unshare", ["unshare", "-rnm", sys.executable, *sys.argv], os.environ | {"INSIDE": "1"})
    subprocess.run("ip link set lo up", shell=True, check=True)


def uuid7(at=None):
    return str(uuid.UUID(int=int((at or time.time()) * 1000) << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62)))


def small_disk(folder, size):
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700,size=" + size, "none", folder], check=True)


def equip(c, disks=False):
    """Adds c.clock(node, seconds ahead) and, with `disks`, c.disk(node, action, calls, pattern, value) and c.mend()."""
    rules, plain, spawn, libraries = {}, c.env, c.spawn, glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    c.program = os.environ.get("PROGRAM", c.program)
    def clock(n, seconds):
        with open(c.dir + "/clock.new", "w") as file: file.write("%+d\n" % seconds)
        os.rename(c.dir + "/clock.new", c.dir + "/clock%s" % n)
    def disk(n, action, calls, pattern, value=5):
        rules[n][4:424] = struct.pack("5i400s", action, value, 0, 1 << 30, 0, pattern.encode())
        rules[n][:4] = struct.pack("i", calls)
    def mend():
        for rule in rules.values(): rule[:4] = bytes(4)
    if disks:
        source = runpy.run_path(os.path.join(FINDS, "hung-disks", "rig.py"))["FAULTY_DISK"] + OWN_SOURCE
        subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-xc", "-", "-o", c.dir + "/f.so", "-ldl"], input=source.encode(), check=True)
        libraries.append(c.dir + "/f.so")
    for n in range(c.founders):
        clock(n, 0)
        with open(c.dir + "/rule%d" % n, "w+b") as file:
            file.truncate(4096)
            rules[n] = mmap.mmap(file.fileno(), 4096)
    def preloaded(name, *words):
        if name in rules:
            c.env = plain | {"LD_PRELOAD": ":".join(libraries), "DISK_RULE": c.dir + "/rule%d" % name, "SOURCE": "::ffff:127.0.1.%d" % (name + 1),
                             "FAKETIME_TIMESTAMP_FILE": c.dir + "/clock%d" % name, "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
        spawn(name, *words)
        c.env = plain
    c.spawn, c.clock, c.disk, c.mend = preloaded, clock, disk, mend
