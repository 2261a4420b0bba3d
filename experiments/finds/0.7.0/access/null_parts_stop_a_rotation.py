"""The identity provider's JSON writer spells absent fields as null, so each public key has "d": null. It rotates its key.

The control leaves the null fields out.
"""
from rig import *


def story(c):
    c.begin()
    old, new = Issuer(c.dir, "old"), Issuer(c.dir, "new")
    c.operate(*old.settings())
    keys = json.load(open(new.jwks))
    if not CONTROL:
        keys["keys"][0].update(dict.fromkeys(("d", "p", "q", "dp", "dq", "qi", "k", "crv", "x", "y")))
    with open(new.jwks, "w") as file:
        json.dump(keys, file)
    code, text = c.operate(*new.settings(), check=False)
    say("the command exits with", code, text if code else "")
    withdrawn, present = (c.insist("GET", "/v1/me", bearer=each.token(scope="read"))[0] for each in (old, new))
    return (withdrawn, present) != (401, 200) and "the withdrawn key's token gets %d, and the present key's %d" % (withdrawn, present)


main(story, founders=1, shards=1)
