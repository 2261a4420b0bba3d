"""A receiver of the webhook that fails in every way that docs/webhooks.md allows. It records what it stores."""

import asyncio
import base64
import contextlib
import hmac
import json
import random
import zlib

from .cluster import Cluster
from .record import Event, Probe, Recorder

SLOW_S = 3


class Receiver:
    def __init__(self, recorder: Recorder, dice: random.Random) -> None:
        self._recorder = recorder
        self._dice = dice
        self._secret = dice.randbytes(32)
        self._failing_share = 0.0
        self._picky = False

    async def open(self, cluster: Cluster, port: int) -> None:
        await asyncio.start_server(self._serve, "127.0.0.1", port)
        secret = base64.b64encode(self._secret).decode()
        await cluster.change_setting(f"feed=http://127.0.0.1:{port}/events", f"feed-secret=whsec_{secret}")

    def fail(self, share: float, picky: bool = False) -> None:
        """A picky receiver refuses each batch that has one of every hundredth event."""
        self._failing_share, self._picky = share, picky

    def mend(self) -> None:
        self.fail(0)

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError, asyncio.CancelledError):
            while True:
                _, *lines = (await reader.readuntil(b"\r\n\r\n")).decode("latin-1").rstrip().split("\r\n")
                headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
                body = await reader.readexactly(int(headers["content-length"]))
                self._recorder.add(Probe("D30", is_signed(self._secret, headers, body), f"not signed: {headers}"))
                if not (status := await self._take(json.loads(body))):
                    return
                writer.write(f"HTTP/1.1 {status} -\r\nContent-Length: 0\r\n\r\n".encode())

    async def _take(self, events: list[dict]) -> int | None:
        """Returns None to hang up with no answer."""
        failing = self._dice.random() < self._failing_share
        fault = self._dice.choice(("down", "too large", "hang up", "lose the answer", "slow")) if failing else None
        if fault == "slow":
            await asyncio.sleep(SLOW_S)
        elif fault and fault != "lose the answer":
            return {"down": 503, "too large": 413}.get(fault)
        if self._picky and any(zlib.crc32(event["id"].encode()) % 100 == 0 for event in events):
            return 422
        for event in events:
            self._recorder.add(Event(0, event["subject"], json.dumps(event)))
        return None if fault == "lose the answer" else 200


def is_signed(secret: bytes, headers: dict[str, str], body: bytes) -> bool:
    signed = f"{headers.get('webhook-id')}.{headers.get('webhook-timestamp')}.".encode() + body
    signature = base64.b64encode(hmac.digest(secret, signed, "sha256")).decode()
    return f"v1,{signature}" in headers.get("webhook-signature", "").split()
