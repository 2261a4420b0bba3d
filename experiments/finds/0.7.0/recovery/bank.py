"""A proxy before the payment simulator that adds the list of the refunds which banks have sent back. It reads one refund a line from its input."""
import asyncio, json, os, sys

RETURNED = []


async def handle(source, back):
    try:
        answers, forth = await asyncio.open_connection("127.0.0.1", int(sys.argv[2]))
    except OSError:
        return back.close()

    async def pump():
        try:
            while data := await answers.read(65536):
                back.write(data)
        except OSError:
            pass
        back.close()

    task = asyncio.ensure_future(pump())
    try:
        while True:
            head = await source.readuntil(b"\r\n\r\n")
            body = await source.readexactly(int(head.lower().partition(b"content-length:")[2].partition(b"\r")[0] or 0))
            if head.startswith(b"PRI "):
                back.write(b"HTTP/1.1 505 No HTTP/2\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
                raise OSError()
            path = head.split()[1].decode()
            if path.startswith("/v1/returned-refunds"):
                text = json.dumps({"refunds": RETURNED[int("0" + path.partition("cursor=")[2].partition("&")[0]):], "cursor": str(len(RETURNED))}).encode()
                back.write(b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s" % (len(text), text))
            else:
                forth.write(head + body)
    except (OSError, asyncio.IncompleteReadError):
        forth.close()
        back.close()
        task.cancel()


async def serve():
    await asyncio.start_server(handle, "127.0.0.1", int(sys.argv[1]), backlog=1024)
    while line := await asyncio.to_thread(sys.stdin.readline):
        RETURNED.append(json.loads(line))
    os._exit(0)


asyncio.run(serve())
