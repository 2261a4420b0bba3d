"""With `backup-wait`, all nodes are killed and started under load, and lose their disks a little later. Usage: restores_with_backup_wait.py SEED ROUNDS

`recover` must not ask for --accept-loss, and every order that got 202 must be back with its basket.
"""
import random
from rig import *

dice = random.Random(int(sys.argv[1]))


def story(c):
    c.options.update({"backup": c.folder("backup"), "backup-wait": "true"})
    c.begin()
    nodes, accepted, wrong, going = range(c.size), [], [], threading.Event()
    basket = {"lines": [{"sku": "MUG", "quantity": 1, "unit_price": 1000}], "currency": "USD", "payment_token": "tok_1", "ship_to": ADDRESS}

    def shop():
        while going.wait():
            status, order = c.ask("POST", "/v1/customers/c%d/orders" % random.randrange(9999), basket, uuid7(), node=random.choice(nodes), timeout=3)
            if status == 202:
                accepted.append(order)
            time.sleep(.3)

    for _ in range(8):
        threading.Thread(target=shop, daemon=True).start()
    for number in range(int(sys.argv[2])):
        going.set()
        time.sleep(4)
        down = dice.choice([None, "payment", "warehouse"])
        if down:
            c.faults(down, {"fault": "refuse"})
        c.kill(*nodes)
        time.sleep(8)
        c.start(*nodes)
        before = len(accepted)
        until(lambda: len(accepted) > before, 25)
        time.sleep(dice.choice([0, 1, 4, 12]))
        c.kill(*nodes)
        going.clear()
        if down:
            c.faults(down)
        for node in nodes:
            shutil.rmtree(c.data(node))
        for job in [background(c.run, "restore", "--from", c.options["backup"], "--config", c.config(node), "--data-dir", c.data(node)) for node in nodes]:
            job()
        c.start(*nodes)
        c.ready(*nodes, limit=120)
        code, text = c.operate("recover", "--replay", check=False)
        say("round", number, "down:", down, "accepted:", before, len(accepted), "exit:", code, text[-500:])
        if "accept-loss" in text:
            wrong.append("round %d asked for --accept-loss" % number)
        if code:
            c.operate("recover", "--replay", "--accept-loss")
        lost = [order for order in accepted if not c.insist("GET", c.path(order), limit=5)[1].get("lines")]
        if lost:
            wrong.append("round %d lost %d orders that had got 202" % (number, len(lost)))
        say("checked", len(accepted), wrong)
        accepted.clear()
    return "; ".join(wrong)


main(story, begin=False, nodes=3, shards=3)
