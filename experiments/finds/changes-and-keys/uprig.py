"""A one-node cluster of `up`."""
from rig import *

def with_up(story):
    def outer(c):
        c.env["LARKSPUR_JAVA_OPTS"] += " -Xms128m -Xmx640m -Xmn48m"
        c.home = os.path.join(c.dir, "shop")
        c.up = lambda *more, **rest: c.run("up", "--dir", c.home, *more, **rest)
        c.down = lambda: c.run("down", "--dir", c.home, check=False)
        c.stored = lambda: json.load(open(c.home + "/cluster.json"))
        def edit(name, old, new):
            text = open(os.path.join(c.home, name)).read()
            with open(os.path.join(c.home, name), "w") as file: file.write(text.replace(old, new))
        c.edit = edit
        try:
            c.up("--nodes=1", "--shards=1", "--warm-up=0s", "--port=%d" % PORT)
            return story(c)
        finally:
            c.down()
    main(outer)
