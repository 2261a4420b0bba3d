"""A crowd of plain orders, one try each. Usage: crowd.py OUT KEY SECONDS CONNECTIONS PORT..."""
import asyncio, json, os, sys, time
from rig import ADDRESS, uuid7

OUT, KEY, END, COUNT = open(sys.argv[1], "w"), sys.argv[2], time.time() + float(sys.argv[3]), iter(range(10 ** 9))
BODY = json.dumps({"lines": [{"sku": "CROWD", "quantity": 1, "unit_price": 5}], "currency": "USD", "payment_token": "tok_crowd", "ship_to": ADDRESS})


async def shopper(port):
    while time.time() < END:
        try:
            source, sink = await asyncio.open_connection("127.0.0.1", port)
            while time.time() < END:
                customer = "crowd%d-%d" % (os.getpid(), next(COUNT))
                sink.write(("POST /v1/customers/%s/orders HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nIdempotency-Key: %s\r\nContent-Type: application/json\r\n"
                            "Content-Length: %d\r\n\r\n%s" % (customer, KEY, uuid7(), len(BODY), BODY)).encode())
                head = (await asyncio.wait_for(source.readuntil(b"\r\n\r\n"), 10)).lower()
                answer = json.loads(await source.readexactly(int(head.split(b"content-length:")[1].split()[0])))
                print(json.dumps([customer, int(head.split()[1]), answer.get("id"), answer.get("not_executed")]), file=OUT)
                if b" 202 " not in head:
                    await asyncio.sleep(.2)
        except (OSError, TimeoutError, asyncio.IncompleteReadError):
            await asyncio.sleep(.3)


async def crowd():
    await asyncio.gather(*(shopper(int(sys.argv[5:][n % len(sys.argv[5:])])) for n in range(int(sys.argv[4]))))

asyncio.run(crowd())
OUT.close()
