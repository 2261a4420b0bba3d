"""A small HTTP/1.1 client that never repeats a request by itself, so the record holds all that was sent."""

import asyncio
import json
from collections.abc import Mapping
from typing import Any, NamedTuple
from urllib.parse import urlsplit

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Reply(NamedTuple):
    status: int
    headers: dict[str, str]
    body: bytes

    def json(self) -> Any:
        return json.loads(self.body)


SILENCE = Reply(0, {}, b"")


class Server:
    def __init__(self, url: str) -> None:
        self.url = url
        self._address = urlsplit(url)
        self._idle: list[Connection] = []
        self.open_requests = 0

    async def send(
        self, method: str, path: str, headers: Mapping[str, str] = {}, body: bytes = b"", timeout_s: float = 3
    ) -> Reply:
        """Returns SILENCE if no whole answer came in time."""
        fields = {"Host": self._address.netloc, "Content-Length": str(len(body)), **headers}
        head = f"{method} {path} HTTP/1.1\r\n" + "".join(f"{name}: {value}\r\n" for name, value in fields.items())
        writer = None
        self.open_requests += 1
        try:
            async with asyncio.timeout(timeout_s):
                reader, writer = await self._connection()
                writer.write(head.encode() + b"\r\n" + body)
                reply = await _read_reply(reader)
            if reply.headers.get("connection") != "close":
                self._idle.append((reader, writer))
                writer = None
            return reply
        except (OSError, asyncio.IncompleteReadError):
            return SILENCE
        finally:
            self.open_requests -= 1
            if writer:
                writer.transport.abort()

    async def _connection(self) -> Connection:
        while self._idle:
            reader, writer = self._idle.pop()
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.close()
        return await asyncio.open_connection(self._address.hostname, self._address.port)


async def _read_reply(reader: asyncio.StreamReader) -> Reply:
    status, *lines = (await reader.readuntil(b"\r\n\r\n")).decode("latin-1").rstrip().split("\r\n")
    headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
    if headers.get("transfer-encoding") == "chunked":
        chunks = []
        while size := int(await reader.readuntil(b"\r\n"), 16):
            chunks.append((await reader.readexactly(size + 2))[:-2])
        await reader.readexactly(2)
        body = b"".join(chunks)
    else:
        body = await reader.readexactly(int(headers.get("content-length", 0)))
    return Reply(int(status.split()[1]), headers, body)
