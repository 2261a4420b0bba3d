"""Faults aimed at the roles in one shard, under load. Usage: roles.py SEED SECONDS [nodes=6] [shards=2] [plans=NAME,NAME] [plan='STEP; STEP'] [earlier=N,N]

A and B are the voters that stay, C is the one that falls silent, and S is its stand-in. O stands for all other nodes.
In a step, `x|y` is a random choice and `1-3` a random number. `open` demands that the shard takes an order within 25 s.
After each plan all nodes run again. The cluster must then settle, and every accepted order must be readable at no lower version.
The nodes in `earlier` run the release that LARKSPUR_0_6_0 names, which also founds the cluster.
"""
import collections, random
from rig import *
own_network()
SEED, SECONDS = int(sys.argv[1]), int(sys.argv[2])
GIVEN = dict(word.split("=", 1) for word in sys.argv[3:] if "=" in word)
NODES, EARLIER = int(GIVEN.get("nodes", 6)), {int(word) for word in GIVEN.get("earlier", "").split(",") if word}
rng = random.Random(SEED)
ABSENT = "pause|cut C; standin; sleep 1-2; "
BETRAY = "pause|cut C; old|wipe A; back B; back A; up A; sleep 5"
PLANS = {
    "old-voter": ABSENT + "copy A; pause|sleep0 O; pause|cut|kill B; sleep 1.5; back C; open; sleep 0-0.5; " + BETRAY,
    "disk-after": ABSENT + "copy A; copy S; pause O; pause|cut B; sleep 1.5; back C; open; old|wipe S; back S; up S; sleep 3; " + BETRAY,
    "disk-before": ABSENT + "copy A; wipe S; back S; up S; sleep 7; standin; pause|cut|kill B; sleep 1; back C; open; " + BETRAY,
    "disk-during": ABSENT + "copy S; pause|cut B; sleep 1.5; back C; sleep 0-0.4; old|wipe S; back S; up S; sleep 2; pause C; back B; sleep 2; kill|term A; back A; up A; sleep 3",
    "flap-restart": ABSENT + "back C; sleep 0-1.5; pause|cut C; sleep 0-5; back C; sleep 0-1.5; pause|cut C; sleep 9; kill|term|wipe A|B; back A; back B; open",
    "flap-return": ABSENT + "back C; sleep 0-1.5; pause|cut C; sleep 0-5; back C; sleep 0-1.5; pause|cut C; sleep 9; kill|pause B; sleep 0-6; back C; open",
    "swap": ABSENT + "pause|cut B; sleep 1; back C; open; sleep 0-6; pause|cut C; back B; open; sleep 0-6; pause|cut A; back C; open; sleep 9; kill B; back B; open",
    "brief-return": ABSENT + "pause|cut B; sleep 1.5; back C; sleep 0-0.6; pause|cut C; back B; open; sleep 9; kill|wipe A; back A; open",
    "drain-s": ABSENT + "drain S; sleep 5; standin; sleep 2; kill B; sleep 1; back C; open",
    "drain-c": ABSENT + "drain C; sleep 0-2; pause B; sleep 1; back C; sleep 3; back B; open; sleep 3; kill A; back A; sleep 3",
    "leaving": "drain C; sleep 0-1.2; pause|cut|kill C; sleep 10; kill|wipe A; back A; open",
    "gone-s": ABSENT + "copy A; kill S; gone S; sleep 8; kill|old A; back A; open; kill B; sleep 1; back C; sleep 5",
    "gone-s-returned": ABSENT + "copy A; cut B; sleep 1.5; back C; open; kill S; gone S; " + BETRAY,
    "gone-c": ABSENT + "kill C; gone C; sleep 0-3; kill A; back A; sleep 6",
    "gone-b": ABSENT + "kill B; sleep 3; gone B; back C; open; sleep 8; kill A; back A; open",
    "cold": ABSENT + "copy A; sleep 1; power; old|wipe|sleep0 A; back A; back B; back S; back O; back|sleep0 C; up A; up B; open",
    "cold-return": ABSENT + "power; adapters down; back A; back B; back S; back O; back C; up A; up B; up C; sleep 4; kill B; sleep 2; adapters up; open",
    "cold-returned": ABSENT + "copy A; pause B; sleep 1.5; back C; open; power; old|wipe|sleep0 A|C|S; back A; back B; back S; back O; up A; sleep 6",
    "deposed": "lead A; kill B; kill C; back B; back C; pause-adapters; up B; up C; sleep 0-0.6; cut|pause A; sleep 3; kill A; back A; up A; sleep 3; kill|sleep0 B; back B; adapters up; open",
    "deposed-fast": "lead A; kill B; kill C; back B; back C; up B; up C; sleep 0-0.6; kill A; back A; open",
    "two-old": ABSENT + "copy A; copy B; sleep 3; power; adapters down|up; swap A; swap B; back A; back B; back C; back S; back O; up A; up B; sleep 7; kill A; swap A; back|sleep0 A; sleep 0-7; kill B; swap B",
    "restart-return": ABSENT + "kill|wipe A|B|S; back A; back B; back S; open; sleep 8; kill B; sleep 0-5; back C; open",
    "late-return": ABSENT + "kill B; sleep 14; back C; open",
    "two-disks": ABSENT + "copy A; copy S; pause O; pause B; sleep 1.5; back C; open; sleep 1; pause C; kill A; kill S; old A; old S; back B; back A; back S; up A; up S; sleep 8",
    "raise": ABSENT + "raise; back C; sleep 0-0.5; raise; pause C; sleep 9; kill A; back A; open; kill B; sleep 1; back C; sleep 5",
    "restart": "pause|cut|kill C; standin; sleep 2; kill|term|wipe A; back A; open",
}


class Play:
    def __init__(self, c):
        self.c, self.paused, self.buckets, self.orders, self.wrong, self.count = c, set(), range(65536), [], [], 0
        self.adapters, self.roles, self.retired = "up", {}, set()
        for _ in range(5):
            threading.Thread(target=self.shop, daemon=True).start()

    def awake(self):
        return [slot for slot in self.c.running() if slot not in self.paused] or [0]

    def order(self, node, buckets=None, timeout=1):
        customer = next(name for name in iter(lambda: "c" + secrets.token_hex(3), None) if bucket_of(name) in (buckets or self.buckets))
        status, view = self.c.place(customer, secrets.token_hex(8), node, timeout)
        if status == 202:
            self.orders.append({"customer": customer, "id": view["id"], "version": view["version"], "at": time.strftime("%T"), "node": node})
        return status == 202

    def shop(self):
        while True:
            self.order(random.choice(self.awake()))
            if self.orders:
                self.read(random.choice(self.orders[-30:]), random.choice(self.awake()), 0.3)
            time.sleep(0.25)

    def read(self, order, node, timeout=4):
        before = order["version"]
        status, view = self.c.ask("GET", "/v1/customers/%s/orders/%s" % (order["customer"], order["id"]), node=node, timeout=timeout)
        if status == 200 and view["version"] >= before:
            order["version"] = max(order["version"], view["version"])
        elif status not in (0, 503) or "order_unknown" in str(view):
            self.wrong.append("node %d answers %s %s for %s" % (node, status, str(view)[:200], order))
        return status == 200

    def roll(self):
        answers = parallel(lambda slot: self.c.ask("GET", "/v1/nodes", node=slot, timeout=0.7), self.awake())
        return max((body for status, body in answers if status == 200), key=lambda body: body["moves"]["version"], default={"nodes": [], "moves": {"groups": []}})

    def slots(self):
        return {node["id"]: int(node["url"].rsplit(":", 1)[1]) - PORT for node in self.roll()["nodes"] if node["state"] != "gone"}

    def start(self, slot):
        self.c.program = os.environ["LARKSPUR_0_6_0"] if slot in EARLIER else LARKSPUR
        self.c.start(slot)
        self.c.program = LARKSPUR

    def kill(self, slot, how=signal.SIGKILL):
        if slot in self.c.running():
            self.c.stop(slot, how=signal.SIGKILL if slot in self.paused else how)
        self.paused.discard(slot)

    def back(self, slot):
        if slot in self.retired:
            return
        if slot in self.paused:
            self.paused.discard(slot), self.c.send(signal.SIGCONT, slot)
        if slot not in self.c.running():
            self.start(slot)
        self.c.heal([slot])

    def show(self):
        for slot in self.awake():
            say("    node", slot, str(self.c.readiness(slot))[:500])
        say("    map", self.roll()["moves"], [(node["id"], node["state"]) for node in self.roll()["nodes"]])

    def step(self, verb, word=None):
        c = self.c
        these = self.roles.get(word, []) if word != "O" else [slot for slot in self.all() if [slot] not in self.roles.values()]
        if verb == "sleep":
            time.sleep(float(word))
        elif verb == "standin":
            trio = {self.roles[role][0] for role in "ABC"}
            slots = self.slots()
            found = until(lambda: [slots[node] for group in self.roll()["moves"]["groups"] if (group["service"], group["shard"]) == ("orders", self.shard)
                                   for node in group["learners"] if slots.get(node) not in trio | {None}], 20)
            if not found:
                return "no stand-in"
            self.roles["S"] = found
        elif verb == "open":
            began = time.time()
            for buckets in self.siblings:
                if not until(lambda: any(parallel(lambda node: self.order(node, buckets), self.awake())), 25):
                    return "closed: %s" % (buckets,)
            self.done[-1] += " (%.1f s)" % (time.time() - began)
        elif verb == "lead":
            leader = max((line, slot) for slot in self.all() for line in c.log(slot).splitlines() if "Leading orders-%d " % self.shard in line)[1]
            role = next((role for role in "ABC" if self.roles[role] == [leader]), word)
            self.roles[role], self.roles[word] = self.roles[word], self.roles[role]
        elif verb == "power":
            c.send(signal.SIGKILL, *c.running())
            [self.kill(slot) for slot in self.all()], c.heal()
        elif verb == "pause-adapters" or (verb == "adapters" and word == "down"):
            c.send(signal.SIGSTOP, "payment", "warehouse")
        elif verb == "adapters":
            c.send(signal.SIGCONT, "payment", "warehouse")
        elif verb == "raise":
            self.done[-1] += " (%s)" % str(c.operate("settings", "cluster-version=7", node=self.roles["A"][0], check=False, timeout=15))[:160]
        else:
            for slot in these:
                self.hit(verb, slot)

    def hit(self, verb, slot):
        c, folder = self.c, self.c.data(slot)
        if verb == "pause" and slot in c.running():
            self.paused.add(slot), c.send(signal.SIGSTOP, slot)
        elif verb == "cut":
            c.cut([slot])
        elif verb in ("kill", "term"):
            self.kill(slot, signal.SIGTERM if verb == "term" else signal.SIGKILL)
        elif verb == "back":
            self.back(slot)
        elif verb == "up":
            until(lambda: c.readiness(slot)[0], 40)
        elif verb == "copy":
            c.send(signal.SIGSTOP, slot), time.sleep(0.03), shutil.rmtree(folder + ".old", ignore_errors=True)
            subprocess.run(["cp", "-a", "--sparse=always", folder, folder + ".old"], check=True)
            c.send(signal.SIGCONT, slot)
        elif verb in ("wipe", "old"):
            self.kill(slot), c.empty(slot)
            if verb == "old" and os.path.exists(folder + ".old"):
                os.rename(folder + ".old", folder)
        elif verb == "swap":
            os.rename(folder, folder + ".was"), os.rename(folder + ".old", folder), os.rename(folder + ".was", folder + ".old")
        elif verb in ("drain", "gone"):
            number = next(number for number, each in self.slots().items() if each == slot)
            via = next(each for each in self.awake() if each != slot and (each, slot) not in c.cuts or each in self.roles["A"] + self.roles["B"] and each != slot and (each, 15) not in c.cuts)
            for _ in range(6):
                answer = c.ask("POST", "/v1/nodes/%d/%s" % (number, verb), node=via, timeout=3)
                if answer[0] // 100 == 2:
                    break
                time.sleep(1)
            self.done[-1] += " (%s)" % (answer[0] if answer[0] // 100 == 2 else str(answer)[:330])
            if verb == "gone" and answer[0] // 100 == 2:
                self.retired.add(slot)

    def all(self):
        return [slot for slot in self.c.processes if isinstance(slot, int) and slot not in self.retired]

    def well(self):
        roll = self.roll()
        for node in roll["nodes"]:
            if node["state"] in ("draining", "drained"):
                self.c.ask("POST", "/v1/nodes/%d/resume" % node["id"], node=random.choice(self.awake()))
        return (len(self.slots()) == NODES and not roll["moves"]["groups"] and all(node["state"] in ("active", "gone") and node["holds"] == node["target"] for node in roll["nodes"])
                and all(self.c.readiness(slot)[0] == 200 for slot in self.all()) and not closed_shards(self.c, self.all()[0]))

    def episode(self, name, plan):
        c, slots = self.c, self.slots()
        shards = c.topology(self.all()[0])["shards"]
        shard = rng.choice(shards)
        self.siblings = [range(each["first_bucket"], each["last_bucket"] + 1) for each in shards if set(each["nodes"]) == set(shard["nodes"])]
        trio = rng.sample([slots[node] for node in shard["nodes"]], 3)
        self.shard, self.buckets, self.roles = shard["shard"], range(shard["first_bucket"], shard["last_bucket"] + 1), {role: [slot] for role, slot in zip("ABC", trio)}
        self.done, checked, stall = [], len(self.orders), None
        say("begins", name, "shard", self.shard, self.roles)
        for text in plan.split(";"):
            words = [rng.choice(word.split("|")) for word in text.split()]
            words = ["%.2f" % rng.uniform(*map(float, word.split("-"))) if re.fullmatch(r"[\d.]+-[\d.]+", word) else word for word in words]
            self.done.append(time.strftime("%M:%S ") + " ".join(words))
            stall = self.step(*words)
            if stall:
                say("STALL:", stall), self.show()
                break
        say("  ", self.roles, "; ".join(self.done))
        for slot in self.all():
            if c.processes[slot].poll() not in (None, 0, -9, 143):
                say("EXITED:", slot, c.processes[slot].poll(), c.log(slot)[-700:])
        c.heal(), c.send(signal.SIGCONT, "payment", "warehouse")
        for slot in self.all():
            self.back(slot), shutil.rmtree(c.data(slot) + ".old", ignore_errors=True)
        for slot in self.retired:
            c.empty(slot)
        while len(self.all()) < NODES:
            self.start(len(self.all()) + len(self.retired))
        began = time.time()
        if not until(self.well, 60):
            self.show(), say("exit codes", {slot: c.processes[slot].poll() for slot in self.all()})
            return "the cluster has not settled after " + name
        orders = self.orders[max(0, checked - 20):]
        unread = [order for order, ok in zip(orders, parallel(lambda order: until(lambda: self.wrong or self.read(order, random.choice(self.all())), 15), orders, 6)) if not ok]
        say("   well after %.0f s, %d orders so far" % (time.time() - began, len(self.orders)))
        if self.wrong or unread:
            return "%s; unread: %s" % (self.wrong[:3], unread[:3])
        return "plan" in GIVEN and stall


def story(c):
    say(c.dir)
    if "earlier" in GIVEN:
        c.program = os.environ["LARKSPUR_0_6_0"]
    c.begin(NODES)
    play = Play(c)
    if "earlier" in GIVEN:
        later = [slot for slot in range(NODES) if slot not in EARLIER]
        c.stop(*later), [play.start(slot) for slot in later]
        if not EARLIER:
            c.stop("payment", "warehouse"), c.simulate("payment"), c.simulate("warehouse")
    until(play.well, 90, "the cluster")
    plans = [("plan", GIVEN["plan"])] if "plan" in GIVEN else [(name, PLANS[name]) for name in GIVEN.get("plans", ",".join(PLANS)).split(",")]
    for name, plan in plans * 99:
        broken = play.episode(name, plan)
        if broken or time.time() - BEGAN > SECONDS:
            break
    for slot in play.all():
        for line in c.log(slot).splitlines():
            if ("Exception" in line or " ERROR " in line or "rebuilt from" in line) and "JoinProcedure" not in line:
                say("log", slot, line[:260])
    if os.environ.get("KEEP_LOGS"):
        subprocess.run("mkdir -p $KEEP_LOGS/%d && cp %s/*.log $KEEP_LOGS/%d" % (SEED, c.dir, SEED), shell=True)
    return broken


main(story, shards=int(GIVEN.get("shards", 2)), places=lambda slot: {"machine": "m%d" % slot}, repair_after=GIVEN.get("repair", "60s"))
