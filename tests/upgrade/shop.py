"""A cluster of `up` that changes its release, a record of what it has answered, and a checker of that record.

LARKSPUR names this build's launcher, and FIRST_PORT the first of 200 free ports. RELEASES names a folder with the
builds of earlier releases, as 0.1.0/larkspur and so on. With KEEP set, a run that fails keeps its folder.
"""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.parse import quote

Json = dict[str, Any]

NEW = os.environ.get("LARKSPUR", str(Path(__file__).resolve().parents[2] / "larkspur"))
PORT = int(os.environ.get("FIRST_PORT", "20800"))
FINAL = ("confirmed", "rejected", "cancelled")
ADDRESS = {
    "name": "Zoë Shopper",
    "line1": "1 High Street",
    "line2": "Flat 2",
    "region": "OR",
    "city": "Springfield",
    "postal_code": "12345",
    "country": "US",
}
BEGAN = time.monotonic()


def launcher(release: str) -> str:
    return f"{os.environ['RELEASES']}/{release}/larkspur"


def say(*words: object) -> None:
    print(f"{time.monotonic() - BEGAN:4.0f} s", *words, flush=True)


def brief(detail: Any) -> str:
    if isinstance(detail, dict) and "history" in detail:
        detail = {name: value for name, value in detail.items() if value and name not in ("id", "customer")} | {
            "lines": len(detail["lines"]),
            "ship_to": bool(detail["ship_to"]),
            "history": [entry["outcome"] for entry in detail["history"]],
        }
    return str(detail)[:1200]


def same(was: Any, now: Any) -> bool:
    """A later release may have more fields."""
    if isinstance(was, dict) and isinstance(now, dict):
        return all(same(was[name], now[name]) for name in was.keys() & now.keys())
    if isinstance(was, list) and isinstance(now, list):
        return len(was) == len(now) and all(map(same, was, now))
    return was == now


def within(seconds: float, test: Callable[[], Any], pause: float = 0.3) -> Any:
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(pause)
    return result


def each(work: Callable[[Any], Any], items: Iterable[Any]) -> list[Any]:
    with ThreadPoolExecutor(12) as pool:
        return list(pool.map(work, items))


def call(
    method: str, port: int, path: str, body: Any = None, headers: dict[str, str] | None = None
) -> tuple[int, Any, Any]:
    """Returns the status, which is 0 without an answer, the body and the headers."""
    headers = dict(headers or {})
    if body is not None:
        headers["Content-Type"], body = "application/json", json.dumps(body).encode()
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=20)
    try:
        connection.request(method, path, body, headers)
        answer = connection.getresponse()
        text = answer.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, {"code": repr(error)}, {}
    finally:
        connection.close()
    try:
        return answer.status, text if "ledger" in path else json.loads(text), answer.headers
    except ValueError:
        return answer.status, {"code": text}, answer.headers


def end(pid: int, number: int) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, number)
    assert within(40, lambda: not Path(f"/proc/{pid}/exe").exists(), 0.05)


def basket(name: str, price: int = 1999, **more: Any) -> Json:
    return {
        "lines": [{"sku": name + "-", "quantity": 2, "unit_price": price}],
        "currency": "USD",
        "payment_token": f"tok_{name}-",
        "ship_to": ADDRESS,
    } | more


class Order:
    def __init__(self, kind: str, copy: int, content: Json, key: str = "basket-1", customer: str | None = None) -> None:
        self.kind, self.copy, self.content, self.key, self.customer = (
            kind,
            copy,
            content,
            key,
            customer or f"{kind}-{copy}",
        )
        self.id = self.seen = None
        self.refunds, self.shipments, self.cancelled, self.erased, self.may_be_erased = {}, set(), False, False, False
        self.list = f"/v1/customers/{quote(self.customer, safe='')}/orders"

    @property
    def path(self) -> str:
        return f"{self.list}/{self.id}"


class Shop:
    def __init__(self) -> None:
        self.top = Path(tempfile.mkdtemp(prefix="releases-"))
        self.dir, self.orders, self.wrong, self.counts, self.turn = self.top / "shop", [], Counter(), Counter(), 0
        self.env = {name: value for name, value in os.environ.items() if not name.startswith("LARKSPUR")}
        self.env["LARKSPUR_JAVA_OPTS"] = "-XX:TieredStopAtLevel=1 -Xms128m -Xmx512m -Xmn64m -Dlarkspur.cutBytes=4000"
        self.lock, self.restored = threading.Lock(), False
        self.target, self.mounts, self.replays_may_fall = ["--dir", self.dir], [], False

    def run(self, program: str, *words: object, check: bool = True) -> str:
        done = subprocess.run(
            [program, *map(str, words), *self.target], capture_output=True, text=True, env=self.env, timeout=240
        )
        if check and done.returncode:
            raise RuntimeError(f"{words} failed: {(done.stdout + done.stderr)[-1500:]}")
        return done.stdout if check else done.stdout + done.stderr

    def up(self, program: str, *options: object, ready: bool = True) -> str:
        text = self.run(program, "up", "--warm-up", "0s", *options)
        self.about = json.loads((self.dir / "cluster.json").read_text())
        self.nodes = len(self.about["nodes"])
        for node in range(self.nodes * ready):
            assert within(120, lambda node=node: call("GET", PORT + node, "/readyz")[0] == 200), call(
                "GET", PORT + node, "/readyz"
            )[1]
        return text

    def close(self) -> None:
        self.run(NEW, "down", check=False)

    def sealed(self, node: int = 0) -> list[Path]:
        return sorted((self.dir / f"data/node-{node}/stores").glob("*/rows/sealed-*.sst"))

    def stop(self, node: int, number: int = signal.SIGTERM) -> None:
        end(self.about["nodes"][node]["pid"], number)

    def roll(self, program: str, *nodes: int, number: int = signal.SIGTERM) -> None:
        for node in nodes or range(self.nodes):
            self.stop(node, number)
            text = self.up(program)
            self.check(text.count(" started") == 1, "another process had exited", None, text)

    def check(self, holds: object, what: str, order: Order | None = None, *details: object) -> object:
        with self.lock:
            self.counts["checks"] += 1
            if not holds:
                what += f" ({order.kind})" if order else ""
                self.wrong[what] += 1
                if self.wrong[what] == 1:
                    say(
                        "WRONG:",
                        what,
                        order.path if order else "",
                        *(brief(detail) for detail in details if len(self.wrong) < 8),
                    )
        return holds

    def ask(
        self,
        method: str,
        path: str,
        body: Any = None,
        key: str | None = None,
        role: str = "storefront",
        patience: float = 40,
    ) -> tuple[int, Any, Any]:
        """Repeats the request, through one node after another, until it is decided."""
        headers, end = {"Authorization": "Bearer " + self.about[role + "_key"]}, time.monotonic() + patience
        if key:
            headers["Idempotency-Key"] = key.encode()
        while True:
            self.turn += 1
            status, answer, fields = call(method, PORT + self.turn % self.nodes, path, body, headers)
            if status == 409 and answer["code"] == "stale_token":
                headers["Fencing-Token"] = fields["Fencing-Token"]
            elif status not in (0, 503):
                return status, answer, fields
            self.counts["undecided tries"] += 1
            if time.monotonic() > end:
                return status, answer, fields
            time.sleep(0.25)

    def simulators(self, path: str, body: Any) -> None:
        for port in PORT + 198, PORT + 199:
            own = body
            if path == "faults":
                others = (
                    ("reserve", "release", "book", "unbook", "dispatch")
                    if port == PORT + 198
                    else ("authorize", "capture", "void", "refund")
                )
                own = [rule for rule in body if rule.get("operation") not in others]
            answer = call("PUT", port, "/sim/" + path, own)
            assert answer[0] in (200, 204), answer[1]

    def place(self, order: Order) -> bool:
        status, answer, _ = self.ask("POST", order.list, order.content, order.key)
        if status == 202:
            order.id, order.seen = answer["id"], answer
            self.orders.append(order)
        else:
            say("not placed:", order.kind, status, answer.get("detail"))
        return status == 202

    def read(self, order: Order, patience: float = 40) -> Json:
        status, now, _ = self.ask("GET", order.path, patience=patience)
        if not self.check(status == 200, f"a read got {status}", order, now):
            assert sum(count for what, count in self.wrong.items() if "read got 503" in what) < 24, "reads keep failing"
            return order.seen
        return self.judge(order, now)

    def judge(self, order: Order, now: Any) -> Any:
        """Compares the order with all that was answered about it before. One thread at a time may use an order."""
        was = order.seen
        self.counts["reads"] += 1
        fixed = ["id", "customer", "total", "currency", "accepted_at"]
        fixed += [] if order.may_be_erased else ["lines", "ship_to", "metadata", "adjustments"]
        fixed += ["status", "step", "decline_code"] * (was["status"] in FINAL)
        fixed += ["tracking_number"] * (was["status"] in FINAL and not was.get("awaits_dispatch"))
        fixed += ["reason"] * (was["status"] == "rejected") + ["charge", "hold"] * (was["charge"] == "charged")
        fixed += ["payment_reference"] * bool(was["charge"] == "charged" and was.get("payment_reference"))
        for field in fixed:
            self.check(was.get(field) == now.get(field) or field not in was, field + " changed", order, was, now)
        for field in "version", "replays", "amount_refunded":
            excused = field == "replays" and self.restored and (now[field] is None or self.replays_may_fall)
            excused |= field == "amount_refunded" and order.kind == "returned"
            self.check(excused or now.get(field, 0) >= (was.get(field) or 0), field + " fell", order, was, now)
        differ = [field for field in was if not same(was[field], now.get(field)) and field != "next_attempt_at"]
        self.check(
            now["version"] != was["version"] or not differ, f"{differ} changed under one version", order, was, now
        )
        if not self.restored:

            def progress(o: Json) -> tuple[int, int, int]:
                return (o["replays"], ["payment", "stock", "shipping", "done"].index(o["step"]), o["attempt"])

            self.check(progress(now) >= progress(was) or now["status"] in FINAL, "progress fell", order, was, now)
            self.check(now["status"] != "pending" or was["status"] == "pending", "pending returned", order, was, now)
            self.check(
                now["history"][: len(was["history"])] == was["history"],
                "history changed",
                order,
                was["history"],
                now["history"],
            )
        self.check(not order.cancelled or now["status"] == "cancelled", "a cancellation is lost", order, now)
        self.check(
            not order.erased or not now["ship_to"] and not now.get("metadata"), "erased data is shown", order, now
        )
        self.check(
            {id for id, _ in order.refunds.values()} <= {r["id"] for r in now.get("refunds", [])},
            "a refund is lost",
            order,
            now,
        )
        self.check(
            order.shipments <= {s["tracking_number"] for s in now.get("shipments", [])},
            "a shipment is lost",
            order,
            now,
        )
        order.seen = now
        return now

    def repeat(self, order: Order, **more: Any) -> tuple[int, Any, Any]:
        return self.ask("POST", order.list, order.content, order.key, **more)

    def act(self, order: Order, verb: str, body: Any = None, **more: Any) -> tuple[int, Any]:
        status, answer, _ = self.ask("POST", f"{order.path}/{verb}", body, role="operator", **more)
        order.cancelled |= verb == "cancel" and status == 202
        self.counts[f"{verb} {status}"] += 1
        return status, answer

    def refund(self, order: Order, key: str, amount: int | None, **more: Any) -> tuple[int, Any]:
        status, answer, _ = self.ask("POST", order.path + "/refunds", {"amount": amount} if amount else {}, key, **more)
        self.counts[f"refund {status}"] += 1
        if status == 202:
            self.check(
                order.refunds.setdefault(key, (answer["id"], amount))[0] == answer["id"],
                "one key made two refunds",
                order,
                answer,
            )
        return status, answer

    def ship(self, order: Order, key: str, **more: Any) -> tuple[int, Any]:
        status, answer, _ = self.ask(
            "POST", order.path + "/shipments", {"carrier": "DHL", "tracking_number": key}, key, **more
        )
        self.counts[f"ship {status}"] += 1
        if status == 202:
            order.shipments.add(key)
        return status, answer

    def erase(self, order: Order, **more: Any) -> tuple[int, Any]:
        own = [other for other in self.orders if other.customer == order.customer]
        for other in own:
            other.may_be_erased = True
        status, answer, _ = self.ask("POST", order.list.removesuffix("orders") + "erase", role="operator", **more)
        self.counts[f"erase {status}"] += 1
        for other in own:
            other.erased |= status == 202
        return status, answer

    def pages(self, path: str, field: str) -> list[Json]:
        items, cursor = [], ""
        while cursor is not None:
            status, page, _ = self.ask(
                "GET", f"{path}?limit=100" + f"&cursor={quote(cursor)}" * bool(cursor), role="operator"
            )
            if not self.check(status == 200, f"a list of {field} got {status}", None, path, page):
                break
            items, cursor = items + page[field], page.get("next_cursor")
        return items

    def letters(self) -> set[tuple[str, str, str]]:
        return {
            (letter["order"], letter["service"], letter["reason"])
            for letter in self.pages("/v1/dead-letters", "dead_letters")
        }

    def ledger(self) -> list[Json]:
        return [
            json.loads(line) | {"port": port}
            for port in (PORT + 198, PORT + 199)
            for line in call("GET", port, "/sim/ledger")[1].splitlines()
        ]

    def compare(self, when: str) -> None:
        """Every order, its keys, its customer's list and the export."""

        def one(order: Order) -> None:
            self.read(order)
            status, again, fields = self.repeat(order)
            self.check(
                status == 202 and again["id"] == order.id and fields["Idempotent-Replayed"],
                "a key has lost its order",
                order,
                status,
                again,
            )
            other = order.content | {
                "lines": [{"sku": "OTHER", "quantity": 1, "unit_price": 5}],
                "payment_token": "tok_1",
            }
            status, again, _ = self.ask("POST", order.list, other, order.key)
            self.check(status in (400, 422), "a key took other content", order, status, again)
            status, found, _ = self.ask("GET", "/v1/orders/" + order.id)
            self.check(
                status == 200 and found["version"] >= order.seen["version"], "an id is not found", order, status, found
            )
            for key, (_, amount) in list(order.refunds.items()):
                self.check(
                    (answer := self.refund(order, key, amount))[0] == 202, "a refund's key is lost", order, answer
                )
            for key in list(order.shipments):
                self.check((answer := self.ship(order, key))[0] == 202, "a shipment's key is lost", order, answer)
            numbers = [s["tracking_number"] for s in self.read(order)["shipments"]]
            self.check(len(numbers) == len(set(numbers)), "one key made two shipments", order, numbers)

        each(one, self.orders)
        owners = defaultdict(list)
        for order in self.orders:
            owners[order.list].append(order)
        each(
            lambda path: self.check(
                sorted(o["id"] for o in self.pages(path, "orders")) == sorted(o.id for o in owners[path]),
                "a list is wrong",
                owners[path][0],
            ),
            owners,
        )
        exported = [json.loads(line) for line in self.run(NEW, "export").splitlines()]
        times, addressed = Counter(o["id"] for o in exported), {o["id"] for o in exported if o["ship_to"]}
        for order in self.orders:
            self.check(
                times[order.id] == 1 and not (order.erased and order.id in addressed),
                "the export is wrong",
                order,
                times[order.id],
            )
        say(f"compared {len(self.orders)} orders {when}")

    def disagreements(self, order: Order, lines: list[Json]) -> list[str]:
        now, undone = order.seen, {(line["port"], seq) for line in lines for seq in line.get("undone") or []}

        def done(name: str) -> list[Json]:
            return [line for line in lines if line["operation"] == name and line["executed"]]

        clock = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime())

        def live(name: str) -> int:
            return sum(
                (line["port"], line["seq"]) not in undone and line.get("expires_at", "9") > clock for line in done(name)
            )

        confirmed, charged = now["status"] == "confirmed", now["charge"] == "charged"
        held_back = any(
            "dispatch_to" in line["contents"] and (line["port"], line["seq"]) not in undone for line in done("book")
        )
        paid = sorted((line["contents"]["refund"], line["contents"]["amount"]) for line in done("refund"))
        tests = {
            "is not final": now["status"] not in FINAL or now["charge"] == "charging",
            "has the wrong captures": [line["contents"].get("amount", 0) for line in done("capture")]
            != [now["total"]] * charged,
            "is unpaid": confirmed and now["total"] and not charged and not getattr(order, "dismissed", False),
            "keeps a hold": not confirmed and (live("authorize") or now["hold"] != "none"),
            "has the wrong reservations": live("reserve") != confirmed,
            "has the wrong bookings": live("book") != confirmed,
            "was sent elsewhere": any(
                line["contents"].get("ship_to", line["contents"].get("dispatch_to")) != order.content["ship_to"]
                for line in done("book")
            ),
            "has the wrong dispatches": len(done("dispatch"))
            != (held_back and confirmed and (charged or not now["total"])),
            "has a pending refund or change": any(r["status"] == "pending" for r in now["refunds"])
            or now.get("pending_changes"),
            "has a failed refund": "norefund" not in order.kind
            and any(r["status"] == "failed" for r in now["refunds"]),
            "has the wrong refunds": paid
            != sorted((r["id"], r["amount"]) for r in now["refunds"] if r["status"] == "refunded")
            or sum(amount for _, amount in paid) != now["amount_refunded"]
            or now["amount_refunded"] > now["total"],
        }
        return [name for name, failed in tests.items() if failed]

    def settle(
        self, orders: list[Order], seconds: float = 75, meanwhile: Callable[[Order], object] = lambda order: None
    ) -> None:
        """Waits until these orders agree with the ledgers."""
        left, lines = list(orders), defaultdict(list)

        def agree() -> bool:
            each(lambda order: (self.read(order), meanwhile(order)), left)
            lines.clear()
            for line in self.ledger():
                lines[line["order"]].append(line)
            left[:] = [order for order in left if self.disagreements(order, lines[order.id])]
            return not left

        within(seconds, agree, 1.5)
        for order in left:
            self.check(
                False,
                "an order " + " and ".join(self.disagreements(order, lines[order.id])),
                order,
                order.seen,
                [
                    (line["operation"], (line["key"] or "")[-22:], line["result"])
                    for line in lines[order.id]
                    if line["result"] != "refused"
                ],
            )


def version(shop: Shop, program: str = NEW) -> int:
    return json.loads(shop.run(program, "status", "--json"))["cluster_version"]


def raise_version(shop: Shop, program: str, to: int) -> None:
    """The nodes ask the adapters for their abilities every few seconds."""

    def raised() -> bool:
        shop.run(program, "settings", f"cluster-version={to}", check=False)
        return version(shop, program) == to

    assert within(40, raised), shop.run(program, "settings", f"cluster-version={to}")


def recover(shop: Shop, *options: object) -> None:
    # Below cluster version 6, an order shows the backup's count of replays.
    shop.restored, shop.replays_may_fall = True, shop.replays_may_fall or version(shop) < 6
    say("recovered", shop.run(NEW, "recover", "--json", *options).strip()[:200], "at cluster version", version(shop))


def main(story: Callable[[Any], None], kind: type[Shop] = Shop) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    shop, code = kind(), 2
    try:
        story(shop)
        code = int(bool(shop.wrong))
    except Exception:
        traceback.print_exc()
        print(shop.run(NEW, "status", check=False))
    finally:
        shop.close()
        errors = Counter(
            line[24:220]
            for log in shop.dir.glob("logs/node*.log")
            for line in log.read_text(errors="replace").splitlines()
            if "ERROR" in line[:45]
        )
        for line, count in errors.most_common(4):
            print("Logged", count, "times:", line)
        for mount in shop.mounts:
            subprocess.run(["umount", "--lazy", mount])
        if code and os.environ.get("KEEP"):
            print("Kept", shop.top)
        else:
            shutil.rmtree(shop.top, ignore_errors=True)
    say(
        ["OK:", "BUG:", "SET-UP FAILED:"][code],
        *sys.argv[1:],
        f"{len(shop.orders)} orders",
        dict(shop.wrong),
        dict(shop.counts),
    )
    sys.exit(code)
