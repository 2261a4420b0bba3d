"""The rig of changes-and-keys, and a storefront that sends no Fencing-Token until it is told to."""
import pathlib, sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "changes-and-keys"))
from rig import *

BASKET = {"lines": [{"sku": "TEAPOT-1", "quantity": 2, "unit_price": 1999}], "currency": "USD", "payment_token": "tok_123", "ship_to": ADDRESS}


def outcome(answer):
    return "%d %s" % (answer[0], answer[1].get("code", ""))


def try_once(c, customers, nodes=3):
    """Returns each customer's outcome. A try that a proxy has held up is these very bytes."""
    return dict(zip(customers, parallel(lambda each: outcome(c.place(each[1], "k", node=each[0] % nodes, seconds=0)), enumerate(customers))))


def tally(outcomes):
    return dict(collections.Counter(outcomes.values()))


def names(prefix, count):
    return ["%s-%d" % (prefix, number) for number in range(count)]


def refuse_many(c, prefix, count):
    """Overfills the backlog, lets it drain, and returns the customers who were refused."""
    c.faults("payment", {"fault": "refuse"})
    refused = [customer for customer, got in try_once(c, names(prefix, count)).items() if got == "503 backlog_full"]
    c.faults("payment")
    until(lambda: c.ask("GET", "/v1/cluster")[1]["backlog"]["moving"] == 0, 120, "the backlog to drain")
    time.sleep(3)
    if not refused:
        raise SetupFailed("no order was refused")
    say(len(refused), "orders were refused")
    return refused


def come_back(c, customer):
    link = http.client.HTTPConnection("127.0.0.1", PORT, timeout=8)
    headers = {"Authorization": "Bearer " + c.storefront, "Idempotency-Key": "k"}
    for _ in range(2):
        link.request("POST", c.path(customer), json.dumps(BASKET), headers)
        answer = link.getresponse()
        body = json.load(answer)
        headers["Fencing-Token"] = answer.headers.get("Fencing-Token", "0")
    link.close()
    return outcome((answer.status, body))
