"""The controls of the two simulators."""

import asyncio
import json
import time
from pathlib import Path
from typing import Any

from .record import Stock
from .wire import Server

FAULTS = ("refuse", "hang", "reset", "lose_reply", "late", "saved_error", "garbage", "slow")


class Simulator:
    def __init__(self, url: str) -> None:
        self._server = Server(url)

    async def put(self, control: str, value: Any) -> None:
        await self._send("PUT", control, json.dumps(value).encode())

    async def get(self, control: str) -> Any:
        return json.loads(await self._send("GET", control))

    async def served_per_second(self, over_s: float) -> float:
        async def served() -> tuple[int, float]:
            stats = await self.get("stats")
            return stats["calls"] - stats["results"].get("throttled", 0), time.monotonic()

        before, start = await served()
        await asyncio.sleep(over_s)
        after, end = await served()
        return (after - before) / (end - start)

    async def save_ledger(self, path: Path) -> None:
        path.write_bytes(await self._send("GET", "ledger"))

    async def _send(self, method: str, control: str, body: bytes = b"") -> bytes:
        reply = await self._server.send(method, f"/sim/{control}", body=body, timeout_s=60)
        if reply.status // 100 != 2:
            raise RuntimeError(f"{method} /sim/{control} answered {reply.status} {reply.body!r}")
        return reply.body


class Providers:
    def __init__(self, payment_url: str, warehouse_url: str) -> None:
        self.payment = Simulator(payment_url)
        self.warehouse = Simulator(warehouse_url)

    async def put(self, control: str, value: Any) -> None:
        await self.payment.put(control, value)
        await self.warehouse.put(control, value)

    async def be_unreliable(self, share: float, reset_share: float) -> None:
        """Every fault, on a few calls each. A reset takes a whole connection's calls with it, so it is rarer."""
        rules = [{"fault": fault, "share": reset_share if fault == "reset" else share} for fault in FAULTS]
        await self.put("settings", {"key_lifetime_s": 1})
        await self.put("faults", rules)

    async def set_stock(self, stock: dict[str, int]) -> None:
        for sku, units in stock.items():
            await self.warehouse.put(f"stock/{sku}", {"units": units})

    async def count_stock(self, stock: dict[str, int]) -> list[Stock]:
        return [Stock(sku, units, (await self.warehouse.get(f"stock/{sku}"))["units"]) for sku, units in stock.items()]

    async def balanced(self) -> bool:
        """True if no undo is still owed. Free orders have no capture, so each provider is counted by itself."""
        paid, goods = [(await side.get("stats"))["executed"] for side in (self.payment, self.warehouse)]
        done = paid | goods
        pairs = ("authorize", "void"), ("reserve", "release"), ("book", "unbook")
        holds, reservations, bookings = (done.get(do, 0) - done.get(undo, 0) for do, undo in pairs)
        return holds == done.get("capture", 0) and reservations == bookings == done.get("dispatch", 0)
