"""Carries the nodes' traffic to each other, so that links can be cut. It is a process of its own, to keep up.

Each line of standard input is the JSON [cut, reset]. `cut` lists the [from, to] pairs whose bytes are now held back,
as a dead cable would. They arrive late when the link returns, unless `reset` closes its connections first.
"""

import asyncio
import contextlib
import json
import sys
from collections import defaultdict
from functools import partial

Link = tuple[int, int]


def proxy_port(first_port: int, source: int, target: int) -> int:
    return first_port + 20 + source * 8 + target


def peer_port(first_port: int, node: int) -> int:
    return first_port + 100 + node


class Proxy:
    def __init__(self, first_port: int, nodes: int) -> None:
        self._first_port = first_port
        self._open = {(a, b): asyncio.Event() for a in range(nodes) for b in range(nodes) if a != b}
        self._writers: dict[Link, set[asyncio.StreamWriter]] = defaultdict(set)

    async def serve(self) -> None:
        self._set(cut=[], reset=False)
        for link in self._open:
            await asyncio.start_server(partial(self._carry, *link), "127.0.0.1", proxy_port(self._first_port, *link))
        while line := await asyncio.to_thread(sys.stdin.readline):
            self._set(*json.loads(line))

    def _set(self, cut: list[list[int]], reset: bool) -> None:
        for link, is_open in self._open.items():
            if list(link) in cut:
                is_open.clear()
                continue
            if reset and not is_open.is_set():
                for writer in self._writers[link]:
                    writer.transport.abort()
            is_open.set()

    async def _carry(self, source: int, target: int, reader: asyncio.StreamReader, back: asyncio.StreamWriter) -> None:
        with contextlib.closing(back), contextlib.suppress(OSError, asyncio.CancelledError):
            await self._open[source, target].wait()
            answers, forth = await asyncio.open_connection("127.0.0.1", peer_port(self._first_port, target))
            await asyncio.gather(
                self._pump((source, target), reader, forth), self._pump((target, source), answers, back)
            )

    async def _pump(self, link: Link, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._writers[link].add(writer)
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                await self._open[link].wait()
                writer.write(data)
                await writer.drain()
            await self._open[link].wait()
        self._writers[link].discard(writer)


if __name__ == "__main__":
    asyncio.run(Proxy(int(sys.argv[1]), int(sys.argv[2])).serve())
