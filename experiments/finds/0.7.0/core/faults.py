"""The faults of record.py. Only one disk is faulty at a time, and all nodes are ready again before the next."""
from pathlib import Path
from rig import *


class Faults:
    damaged = None

    def __init__(self, cluster, dice, noted, record, state):
        self.c, self.dice, self.noted, self.record, self.state, self.shards = cluster, dice, noted, record, state, 3

    def play(self, scenario):
        while self.state["selling"]:
            time.sleep(self.dice.uniform(1, 4))
            getattr(self, scenario)(self.dice.choice(self.c.live))

    def fact(self, name, holds, *words):
        self.record["facts"].append((name, bool(holds), words))
        if not holds:
            say("BROKEN", name, words)

    def ask(self, method, path, body=None):
        for _ in range(100):
            status, answer = self.c.ask(method, path, body, node=self.dice.choice(self.c.live), operator=True)
            if status not in (0, 503):
                break
            time.sleep(.3)
        return status, answer

    def revive(self):
        """Does what systemd does."""
        for node in self.c.live:
            code = self.c.processes[node].poll()
            if code is not None:
                say("node", node, "exited with", code)
                self.record["notes"].append(("exit", node, code, time.time()))
                if code == 1 and self.damaged == node:
                    say("refuses to start, so its folder is emptied:", open("%s/%d.log" % (self.c.dir, node)).read()[-400:])
                    shutil.rmtree(self.c.data(node))
                self.c.start(node)

    def heal(self, limit=100):
        c = self.c
        if not until(lambda: self.revive() or all(call(PORT + node, "GET", "/readyz", timeout=2)[0] == 200 for node in c.live), limit, pause=.4):
            raise SetupFailed("not ready: %s" % [(node, call(PORT + node, "GET", "/readyz")[:2]) for node in c.live])

    def split(self):
        if self.shards < 12:
            self.shards += 1
            self.noted("split", to=self.shards, answer=self.ask("POST", "/v1/shards/split", {"to": self.shards})[0])()

    def cut(self, nodes):
        c = self.c
        for node in nodes:
            c.power[node].shared[0] = 1
        for node in nodes:
            say("undone", node, c.power[node].cut([Child(c.processes[node])], luck=self.dice.choice([None, self.dice]))[:6])

    def aim(self, node, action, **more):
        calls, pattern = self.dice.choice([("write sync", "*/log/*"), ("write sync create", "*sealed*"), ("rename", "*"), ("rename", "*/stores/*"), ("delete", "*"), ("sync_folder", "*"),
                                           ("sync_folder", "*/stores/*"), ("create", "*"), ("sync", "*/stores/*"), ("write", "*/stores/*")])
        power = self.c.power[node]
        power.fault(action, calls, pattern, skip=self.dice.randrange(5), **more)
        if self.dice.random() < .35:
            self.split()
        until(power.hits, 7, pause=.005)
        say("aimed", action, more, [line for line in power.journal() if line[0] == "fault"][-1:] if power.hits() else None)

    def power(self, node):
        c, what = self.c, self.dice.choice(["power-one", "power-all", "power-all", "power-two", "disk-error", "disk-full", "kill-then-power"])
        end = self.noted(what, node=node)
        for power in c.power.values():
            power.slow_syncs(self.dice.choice([0, 3, 30]))
        if what.startswith("disk"):
            self.aim(node, self.dice.choice(["fail", "short_then_fail"]), value=5 if what == "disk-error" else 28, times=self.dice.choice([1, 1, 3, 10 ** 6]))
            time.sleep(self.dice.uniform(1, 4))
            c.power[node].mend()
            nodes = self.dice.choice([[], [], c.live])
        elif what == "kill-then-power":
            self.aim(node, "kill")
            c.power[node].mend()
            c.kill(node)
            c.start(node)
            time.sleep(self.dice.uniform(1, 6))
            nodes = c.live
        else:
            self.aim(node, "off")
            nodes = {"power-one": [node], "power-all": c.live, "power-two": [node, *self.dice.sample([each for each in c.live if each != node], c.size > 1)]}[what]
        self.cut(nodes)
        c.start(*nodes)
        self.heal()
        end()

    def damage(self, node):
        c, dice = self.c, self.dice
        what = dice.choice(["flip-live", "flip", "flip", "truncate", "remove", "old-disk", "old-stores", "old-log", "wipe", "flip-log"])
        end, data = self.noted(what, node=node), Path(c.data(node))
        if dice.random() < .3:
            self.split()
            time.sleep(dice.random())
        if what.startswith("old"):
            part = data / what[4:] if what != "old-disk" else data
            c.send(signal.SIGSTOP, node)
            subprocess.run(["cp", "-a", "--sparse=always", part, c.dir + "/old"], check=True)
            c.send(signal.SIGCONT, node)
            time.sleep(dice.uniform(2, 6))
        if what != "flip-live":
            # A third node lags, so that the faulty disk holds one of only two copies of the latest writes.
            behind = dice.choice([each for each in c.live if each != node])
            if dice.random() < .6:
                c.cut(c.between([behind], c.live))
                time.sleep(2.5)
            victims = dice.choice([[node], [node], c.live])
            c.kill(*victims)
            c.cut(reset=True)
        if what.startswith("old"):
            shutil.rmtree(part)
            os.rename(c.dir + "/old", part)
        elif what == "wipe":
            shutil.rmtree(data)
        else:
            files = [path for path in data.rglob("*") if path.is_file() and path.stat().st_size and (("/log/" in str(path)) if what == "flip-log" else "/stores/" in str(path) or what != "flip-live")]
            kinds = {}
            for path in files:
                kinds.setdefault("".join(letter for letter in path.name.split("-")[0] if not letter.isdigit()), []).append(path)
            for path in [dice.choice(kinds[dice.choice(sorted(kinds))])] if kinds else []:
                say(what, path.relative_to(data))
                if what == "remove":
                    path.unlink()
                    continue
                with path.open("r+b") as file:
                    at = dice.randrange(max(1, len(file.read().rstrip(b"\0"))))
                    file.seek(at)
                    file.truncate(at) if what == "truncate" else file.write(dice.choice([dice.randbytes(1), bytes(min(4096, path.stat().st_size - at))]))
        if what == "flip-live":
            time.sleep(4)
            c.kill(node)
            victims = [node]
        c.start(*victims)
        self.damaged = node
        self.heal()
        end()

    def full(self, node):
        """Another program fills a real file system, to its last byte or nearly."""
        c, dice = self.c, self.dice
        nodes, left = dice.choice([[node], [node], dice.sample(c.live, 2), c.live]), dice.choice([0, 0, 0, 1, 10, 30, 60]) << 20
        end = self.noted("full-disk", nodes=nodes, left=left >> 20)
        for each in nodes:
            with open("%s/disk-%d/ballast" % (c.dir, each), "wb") as file:
                room = os.fstatvfs(file.fileno())
                try:
                    os.posix_fallocate(file.fileno(), 0, max(1, room.f_bavail * room.f_frsize - left))
                except OSError:
                    pass
        what = dice.choice(["none", "kill", "split", "all"])
        for second in range(dice.choice([6, 12, 20])):
            if second == 3:
                say("then", what)
                self.split() if what == "split" else c.kill(*{"none": [], "kill": [dice.choice(c.live)], "all": c.live}[what])
            time.sleep(1)
            second % 3 or self.revive()
        for each in nodes:
            os.unlink("%s/disk-%d/ballast" % (c.dir, each))
        self.heal()
        body = {"lines": [{"sku": "CROWD", "quantity": 1, "unit_price": 5}], "currency": "USD", "payment_token": "tok_crowd", "ship_to": ADDRESS}
        for _ in range(12):
            status, answer = c.insist("POST", "/v1/customers/crowd-%s/orders" % uuid7(), body, uuid7(), limit=30)
            self.fact("V129 orders are taken again once there is room", status == 202, answer)
        end()
        time.sleep(4)

    def clocks(self, node):
        """One node's time of day is wrong at a time, by libfaketime."""
        c, dice = self.c, self.dice
        step, what = dice.choice([-1, 1]) * dice.choice([30, 4000, 90000, 40 * 86400]), dice.choice(["none", "kill", "all", "other", "split"])
        end = self.noted("clock", node=node, step=step, then=what)
        for text in ("%+d" % step, "+0"):
            Path(c.dir, "clock").write_text(text)
            os.rename(c.dir + "/clock", "%s/clock-%d" % (c.dir, node))
            time.sleep(2)
            if text != "+0":
                nodes = {"kill": [node], "all": c.live, "other": [(node + 1) % 3]}.get(what, [])
                c.kill(*nodes), c.start(*nodes)
                what == "split" and self.split()
                self.heal()
                time.sleep(8)
        end()

    def roll(self):
        return self.ask("GET", "/v1/nodes")[1]

    def one_fault(self):
        c, dice = self.c, self.dice
        node, what = dice.choice(c.live), dice.choice(["power-one", "power-one", "power-all", "pause", "split", "restart"])
        end = self.noted(what, node=node)
        if what.startswith("power"):
            c.power[node].fault("off", "rename sync_folder delete create", "*", skip=dice.randrange(25))
            until(c.power[node].hits, 3, pause=.005)
            nodes = [node] if what == "power-one" else c.live
            self.cut(nodes)
            time.sleep(dice.choice([0, 0, 6]))
            c.start(*nodes)
        elif what == "pause":
            c.send(signal.SIGSTOP, node)
            time.sleep(dice.choice([1, 3, 7, 13]))
            c.send(signal.SIGCONT, node)
        elif what == "restart":
            c.stop(node)
            c.start(node)
        else:
            self.split()
        end()

    def members(self, node):
        c, dice = self.c, self.dice
        if len(c.live) == 3 or len(c.live) < 5 and dice.random() < .5:
            node = dice.choice([each for each in range(7) if each not in c.live])
            end = self.noted("join", node=node)
            c.start(node)
            c.live = c.live + [node]
            number = until(lambda: [each for each in self.roll()["nodes"] if each["url"] == c.url(node)], 60, "a join")[0]
            if number["state"] != "active":
                say("resume", self.ask("POST", "/v1/nodes/%d/resume" % number["id"])[0])
            time.sleep(dice.uniform(0, 2))
            self.one_fault()
        else:
            end = self.noted("drain", node=node)
            number = next(each["id"] for each in self.roll()["nodes"] if each["url"] == c.url(node))
            status, answer = self.ask("POST", "/v1/nodes/%d/drain" % number)
            if status // 100 == 2:
                self.one_fault()
                done = until(lambda: self.revive() or [each for each in self.roll().get("nodes", []) if each["id"] == number and each["state"] == "drained"], 100, pause=.3)
                self.fact("V137 a drain finishes in spite of a fault", done, done or self.roll())
                if done:
                    c.live = [each for each in c.live if each != node]
                    self.cut([node])
            else:
                say("refused", answer)
        self.heal()
        if len(c.live) == 3:
            number = next(each["id"] for each in self.roll()["nodes"] if each["url"] == c.url(c.live[0]))
            self.fact("V138 a drain of one of the last three is refused", self.ask("POST", "/v1/nodes/%d/drain" % number)[0] == 409)
        end()

    def upgrade(self, node):
        c, dice = self.c, self.dice
        if not self.state["old"]:
            end = self.noted("kill", node=node)
            c.kill(node)
            c.start(node)
            self.heal()
            return end()
        old = os.environ["OLD_LARKSPUR"]
        time.sleep(10)
        first = dice.sample(c.live, dice.choice([2, 4]))
        for node, program in [(node, c.program) for node in first] + [(node, old) for node in first] + [(node, c.program) for node in dice.sample(c.live, len(c.live))]:
            end = self.noted("to-old" if program == old else "to-new", node=node)
            c.kill(node) if dice.random() < .3 else c.stop(node)
            c.programs[node] = program
            c.start(node)
            self.heal()
            end()
            if dice.random() < .3:
                self.split()
            if old in c.programs.values():
                self.fact("V152 the raise is refused beside an old node", self.c.ask("PATCH", "/v1/settings", {"cluster_version": 6}, node=node, operator=True)[0] != 200)
            time.sleep(dice.uniform(1, 4))
        end = self.noted("raise")
        self.fact("V152 the raise succeeds", until(lambda: self.ask("PATCH", "/v1/settings", {"cluster_version": 6})[0] == 200, 60, pause=1))
        node = dice.choice(c.live)
        c.kill(node)
        c.start(node)
        say("feed", self.ask("PATCH", "/v1/settings", self.state["feed"])[0])
        self.heal()
        end()
        self.state["old"] = False

    def overload(self, node):
        c, dice = self.c, self.dice
        end = self.noted("crowd")
        crowd = subprocess.Popen([sys.executable, os.path.join(os.path.dirname(__file__), "crowd.py"), "%s/crowd-%d" % (c.dir, time.time()), c.storefront, "8",
                                  str(dice.choice([300, 900])), *(str(PORT + each) for each in c.live)])
        time.sleep(dice.uniform(2, 5))
        what = dice.choice(["kill", "pause", "cut", "split", "restart"])
        ended = self.noted(what, node=node)
        if what in ("kill", "restart"):
            c.kill(node) if what == "kill" else c.stop(node)
            c.start(node)
        elif what == "pause":
            c.send(signal.SIGSTOP, node)
            time.sleep(3)
            c.send(signal.SIGCONT, node)
        elif what == "cut":
            c.cut(c.between([node], c.live))
            time.sleep(3)
            c.cut()
        else:
            self.split()
        crowd.wait()
        self.heal()
        ended(), end()
        time.sleep(8)


class Child:
    def __init__(self, process):
        self.process = process

    def signal(self, number):
        self.process.send_signal(number)

    def kill(self):
        self.process.kill()
        self.process.wait()
