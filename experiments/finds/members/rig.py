"""A throw-away cluster of real processes on loopback. Python 3.11, standard library only.

LARKSPUR names the launcher. The rig uses 100 ports from FIRST_PORT, and a temporary folder.
"""
import asyncio, http.client, json, os, shutil, signal, subprocess, sys, tempfile, threading, time, traceback, uuid
from pathlib import Path
from power import Power, ctypes

PORT = int(os.environ.get("FIRST_PORT", "12000"))
CONTROL = "--control" in sys.argv
SHOP, OPERATOR, SECRET, TOKEN_KEY = "shop_" + "s" * 32, "operator_" + "o" * 32, "cluster_" + "c" * 32, "token_" + "t" * 32
FINAL = ("confirmed", "rejected", "cancelled")
JVM = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -XX:-UseTransparentHugePages -Xms192m -Xmn96m -Xmx768m"
BEGAN = time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - BEGAN:6.1f}]", *words, flush=True)


def call(port, method, path, body=None, headers=None, timeout=10):
    """Returns (status, body, headers). The status is 0 if no answer came."""
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        head = dict(headers or {}) | ({} if body is None else {"Content-Type": "application/json"})
        link.request(method, path, None if body is None else json.dumps(body), head)
        reply = link.getresponse()
        text = reply.read().decode()
        if "json" in reply.getheader("content-type", "") and "ledger" not in path and text:
            text = json.loads(text)
        return reply.status, text, {k.lower(): v for k, v in reply.getheaders()}
    except (OSError, http.client.HTTPException) as error:
        return 0, {"code": repr(error)}, {}
    finally:
        link.close()


def until(test, seconds, what=None, pause=0.2):
    """The first true result. After `seconds`: None, or an error if `what` is given."""
    end = time.monotonic() + seconds
    while not (result := test()):
        if time.monotonic() > end:
            if what:
                raise RuntimeError(f"gave up waiting for {what}")
            return None
        time.sleep(pause)
    return result


def basket(token="tok_ok", postal="12345", sku="TEAPOT-1", price=2000, **more):
    return {"lines": [{"sku": sku, "quantity": 1, "unit_price": price}], "currency": "USD", "payment_token": token,
            "ship_to": {"name": "A. Shopper", "line1": "1 High Street", "city": "Springfield", "postal_code": postal,
                        "country": "US"}} | more


def brief(view):
    if not isinstance(view, dict) or "version" not in view:
        return str(view)[:200]
    return " ".join(f"{k}={view[k]}" for k in ("version", "status", "step", "reason", "hold", "charge", "replays", "attempt"))


class Process:
    def __init__(self, rig, name, port):
        self.rig, self.name, self.port, self.child = rig, name, port, None
        self.url, self.dir, self.log = f"http://127.0.0.1:{port}", rig.folder / name, rig.folder / f"{name}.log"
        self.env, self.launcher = {}, os.environ['LARKSPUR']
        PROCESSES.append(self)

    def start(self):
        env = {k: v for k, v in os.environ.items() if not k.startswith("LARKSPUR")} | {"LARKSPUR_JAVA_OPTS": JVM} | self.env
        with self.log.open("ab") as log:
            self.child = subprocess.Popen([self.launcher, *self.arguments()], stdin=subprocess.DEVNULL,
                                          stdout=log, stderr=log, env=env)
        self.rig.tell_cables()
        return self

    def running(self):
        return self.child is not None and self.child.poll() is None

    def signal(self, number):
        if self.running():
            self.child.send_signal(number)

    def kill(self):
        if self.child:
            self.child.kill()
            self.child.wait()
            self.child = None

    def stop(self):
        child, self.child = self.child, None
        child.terminate()
        try:
            child.wait(30)
        finally:
            child.kill()

    def wipe(self):
        shutil.rmtree(self.dir, ignore_errors=True)


class Simulator(Process):
    def arguments(self):
        return ["simulate", self.name, f"--port={self.port}", f"--data-dir={self.dir}"]

    def ready(self):
        return call(self.port, "GET", "/sim/stats")[0] == 200

    def put(self, path, body):
        status, text, _ = call(self.port, "PUT", "/sim/" + path, body)
        assert status == 200, (path, status, text)

    def faults(self, *rules):
        self.put("faults", list(rules))

    def settings(self, **values):
        self.put("settings", values)

    def ledger(self, order=None):
        status, text, _ = call(self.port, "GET", "/sim/ledger" + (f"?order={order}" if order else ""), timeout=120)
        assert status == 200, (status, text)
        return [json.loads(line) for line in text.split("\n") if line]


class Node(Process):
    def __init__(self, rig, place, founder=True):
        super().__init__(rig, f"node-{place}", PORT + place)
        self.place, self.founder, self.options = place, founder, {}
        self.launcher = rig.launcher
        if rig.power:
            self.dir.mkdir()
            self.power = Power(self.dir)
            self.dir, self.env = self.power.root / "data", dict(self.power.env)

    def wipe(self):
        super().wipe()
        if self.rig.power:
            self.power.on()

    def arguments(self):
        rig = self.rig
        peer = lambda node: f"{'127.0.0.2' if rig.cables else '127.0.0.1'}:{node.port + 30}"
        options = {"data-dir": self.dir, "warm-up": "0s", "cluster-secret": SECRET, "disk-limit": rig.disk}
        founders = rig.founders
        if self.founder:
            options |= {"id": self.place, "nodes": ",".join(n.url for n in founders), "peers": ",".join(map(peer, founders)),
                        "shards": 3, "payment-url": rig.payment.url, "warehouse-url": rig.warehouse.url,
                        "storefront-key": SHOP, "operator-key": OPERATOR, "token-key": TOKEN_KEY} | rig.options
        else:
            options |= {"join": ",".join(n.url for n in rig.nodes if n is not self), "url": self.url, "peer": peer(self)}
        return ["node"] + [f"--{k}" if v is True else f"--{k}={v}" for k, v in (options | self.options).items() if v is not None]

    def ready(self):
        return call(self.port, "GET", "/readyz", timeout=2)[0] == 200


class Rig:
    """Founders and both simulators. `options` are the founders' flags, with _ for -."""

    def __init__(self, folder, nodes=3, cables=False, disk="1GiB", power=False, launcher=None, **options):
        self.power, self.launcher = power, launcher or os.environ["LARKSPUR"]
        self.folder, self.disk, self.cables, self.cuts = Path(folder), disk, None, []
        self.rates = {}  # bytes a second that each cable carries to the node at a place
        self.options = {k.replace("_", "-"): v for k, v in options.items()}
        self.payment, self.warehouse = Simulator(self, "payment", PORT + 90), Simulator(self, "warehouse", PORT + 91)
        self.nodes = [Node(self, place) for place in range(nodes)]
        self.places, self.founders = nodes, list(self.nodes)
        if cables:
            self.cables = Process(self, "cables", 0)
            self.cables.child = subprocess.Popen([sys.executable, __file__], stdin=subprocess.PIPE, text=True)

    def up(self):
        subprocess.run([self.launcher, "init", f"--data-dir={self.nodes[0].dir}"], check=True, stdout=subprocess.DEVNULL)
        if self.power:
            self.nodes[0].power.on()
        everything = [self.payment, self.warehouse, *self.nodes]
        for process in everything:
            process.start()
        for process in everything:
            if not until(lambda: not process.running() or process.ready(), 120) or not process.running():
                raise RuntimeError(f"{process.name} did not start:\n{process.log.read_text()[-2000:]}")
        return self

    def join(self, start=True):
        self.nodes.append(Node(self, self.places, founder=False))
        self.places += 1
        return self.nodes[-1].start() if start else self.nodes[-1]

    def cut(self, pairs):
        """Holds back all bytes from place a to place b, for each (a, b). An empty list mends the links."""
        self.cuts = pairs
        self.tell_cables()

    def tell_cables(self):
        if self.cables:
            pids = {node.child.pid: node.place for node in self.nodes if node.child}
            print(json.dumps({"pids": pids, "cuts": self.cuts, "rates": self.rates}), file=self.cables.child.stdin, flush=True)

    def ask(self, method, path, body=None, headers=None, key=OPERATOR, patience=30):
        """Resends while there is no decision, for `patience` seconds."""
        end = time.monotonic() + patience
        while True:
            for node in [n for n in self.nodes if n.running()]:
                reply = call(node.port, method, path, body, {"Authorization": "Bearer " + key} | (headers or {}))
                if reply[0] not in (0, 503) or reply[1].get("code") in ("backlog_full", "storage_full") or time.monotonic() >= end:
                    return reply
            time.sleep(0.2)

    def post(self, customer, key, body=None, **more):
        return self.ask("POST", f"/v1/customers/{customer}/orders", body or basket(), {"Idempotency-Key": key}, SHOP, **more)

    def place(self, customer="c1", body=None):
        status, view, _ = self.post(customer, uuid.uuid4().hex, body)
        assert status == 202, (status, view)
        return view

    def read(self, order):
        status, view, _ = self.ask("GET", path_of(order))
        assert status == 200, (status, view)
        return view

    def wait_until(self, order, test, seconds=60):
        return until(lambda: view if test(view := self.read(order)) else None, seconds, "a state of " + order["id"])


def path_of(order):
    return f"/v1/customers/{order['customer']}/orders/{order['id']}"


PROCESSES = []


def run(script):
    """Calls script(folder), which returns whether the bug showed. Exits 1 if so, 0 if not, 2 if the set-up failed."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder, code = Path(tempfile.mkdtemp(prefix="larkspur-")), 2
    try:
        code = 1 if script(folder) else 0
    except Exception:
        traceback.print_exc()
    finally:
        for process in PROCESSES:
            process.kill()
        shutil.rmtree(folder, ignore_errors=True)
    sys.stderr.flush()
    print(["NO BUG SHOWN", "BUG SHOWN", "SET-UP FAILED"][code] + (" (control)" if CONTROL else ""), flush=True)
    os._exit(code)


async def serve_cables():
    """Relays each node's peer port from 127.0.0.2 to 127.0.0.1. It finds which of the rig's nodes dialled by its socket."""
    state = {"pids": {}, "cuts": [], "rates": {}}

    def listen():
        for line in sys.stdin:
            state.update(json.loads(line))
        os._exit(0)

    def dialler(port, to):
        names = {f"socket:[{f[9]}]" for table in ("tcp", "tcp6") if os.path.exists("/proc/net/" + table)
                 for f in (line.split() for line in open("/proc/net/" + table) if f":{to:04X} " in line)
                 if f[1].endswith(f":{port:04X}")}
        for pid, place in state["pids"].items():
            for fd in os.listdir(f"/proc/{pid}/fd") if os.path.exists(f"/proc/{pid}") else []:
                try:
                    if os.readlink(f"/proc/{pid}/fd/{fd}") in names:
                        return place
                except OSError:
                    pass

    async def pipe(source, sink, pair):
        try:
            while True:
                rate = state["rates"].get(str(pair[1]))
                data = await source.read(4096 if rate else 1 << 18)
                if rate:
                    await asyncio.sleep(len(data) / rate)
                while pair in state["cuts"]:
                    await asyncio.sleep(0.05)
                if not data:
                    break
                sink.write(data)
                await sink.drain()
        except OSError:
            pass
        sink.close()

    async def accept(reader, writer):
        port = writer.get_extra_info("sockname")[1]
        try:
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
            source = await asyncio.to_thread(dialler, writer.get_extra_info("peername")[1], port)
        except OSError:
            return writer.close()
        target = port - PORT - 30
        await asyncio.gather(pipe(reader, far_writer, [source, target]), pipe(far_reader, writer, [target, source]))

    threading.Thread(target=listen, daemon=True).start()
    servers = [await asyncio.start_server(accept, "127.0.0.2", PORT + 30 + place) for place in range(30)]
    await servers[0].serve_forever()


if __name__ == "__main__":
    asyncio.run(serve_cables())
