#!/usr/bin/env python3
"""No shard may close through freezes, kills, power cuts, splits and late answers. With OLD, the simulators are that release's."""
import random, socket, threading
from base import *

SECONDS = int(os.environ.get("SECONDS_OF_FAULTS", "330"))


def spawn(work, *words):
    threading.Thread(target=work, args=words, daemon=True).start()


def pump(source, sink):
    try:
        while data := source.recv(65536):
            if random.random() < (0.4 if b"fences" in data else 0.003):
                time.sleep(random.uniform(0, 3))
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        sink.close()


def delay(port, target):
    server = socket.create_server(("127.0.0.1", port))
    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", target))
        spawn(pump, near, far)
        spawn(pump, far, near)


def story(c):
    def shop(node):
        while time.time() < end:
            status, order = c.place(secrets.token_hex(6), "k", node=node, seconds=10)
            if status == 202:
                orders.append(order)
            time.sleep(0.3)

    c.launcher = os.environ.get("OLD", LARKSPUR)
    for provider, number in (("payment", 190), ("warehouse", 191)):
        c.regions(provider, 0)
        spawn(delay, PORT + number, c.simulators[provider][0])
        c.options[provider + "-url"] = c.url(number)
    c.launcher = LARKSPUR
    c.begin()
    orders, faults, shards, end = [], collections.Counter(), 2, time.time() + SECONDS
    for node in range(3):
        spawn(shop, node)
    while time.time() < end:
        fault = ("freeze", "split", "freeze", "kill", "freeze", "freeze", "power cut")[faults.total() % 7]
        faults[fault] += 1
        nodes = range(3) if fault == "power cut" else random.sample(range(3), random.choice((1, 1, 1, 2)))
        if fault == "freeze":
            for how, pause in ((signal.SIGSTOP, random.choice((2, 4, 12))), (signal.SIGCONT, 0)):
                for node in nodes:
                    c.processes[node].send_signal(how)
                time.sleep(pause)
        elif fault == "split":
            shards += 1
            spawn(lambda: c.operate("shards", "split", "--to", str(shards), check=False, timeout=40))
        else:
            c.kill(*nodes)
            up(c, *nodes)
        time.sleep(random.uniform(2, 6))
    say(faults, len(orders), "orders;", c.operate("shards", "show", check=False)[1])
    closings = [line for node in range(3) for line in c.log(node).splitlines() if " is closed: " in line]
    if closings:
        return closings[0]
    c.charged(orders)
    if set(c.effects("captured").values()) != {1}:
        return "an order was charged twice"


main(story)
