"""The pipeline's own part of settling, for a sample of orders, by what the providers were doing when each was accepted."""
import bisect
import collections
import http.client
import json
import urllib.parse
import urllib.request
from datetime import datetime

SAMPLE = 30_000
FORWARD = ("authorize", "reserve", "book")


def reader(url, key=""):
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc)

    def read(path):
        connection.request("GET", path, headers={"Authorization": "Bearer " + key})
        return [json.loads(line) for line in connection.getresponse().read().splitlines()]

    return read


def seconds(text):
    return datetime.fromisoformat(text).timestamp()


def circumstances(samples, accepted):
    """None for an order accepted so near a change of faults that it may have met either."""
    now = bisect.bisect(samples, accepted, key=lambda sample: sample["at"])
    ahead = {sample["faults"] for sample in samples[max(now - 1, 0):now + 4]}
    if now == 0 or len(ahead) > 1:
        return None
    lately = [sample["faults"] for sample in samples[max(now - 10, 0):now] if sample["faults"]]
    return ahead.pop() or ("within 10 s after " + lately[-1] if lately else "healthy")


def overhead_ms(order, calls):
    final = max(seconds(entry["at"]) for entry in order["history"] if entry["outcome"] not in ("captured", "hold_released"))
    held = sum(seconds(call["answered_at"]) - seconds(call["received_at"])
               for call in calls if call["operation"] in FORWARD and call["answered_at"])
    return 1000 * (final - seconds(order["accepted_at"]) - held)


def report(cluster, samples):
    node = reader(cluster["nodes"][0]["url"], cluster["operator_key"])
    ledgers = [reader(cluster[name]) for name in ("payment_url", "warehouse_url")]
    step = max(1, samples[-1]["backlog"]["accepted"] // SAMPLE)
    with urllib.request.urlopen(cluster["payment_url"] + "/sim/ledger") as ledger:
        verdicts = (line for line in ledger if b'"result":"authorized"' in line or b'"result":"declined"' in line)
        chosen = [json.loads(line) for number, line in enumerate(verdicts) if number % step == 0]

    groups = collections.defaultdict(list)
    for verdict in chosen:
        [order] = node(f"/v1/customers/{verdict['contents']['customer']}/orders/{verdict['order']}")
        when = circumstances(samples, seconds(order["accepted_at"]))
        if when:
            kind = "flaky" if verdict["contents"]["payment_token"].startswith("tok_flaky") else verdict["result"]
            calls = [call for ledger in ledgers for call in ledger("/sim/ledger?order=" + order["id"])]
            groups[when, kind].append(overhead_ms(order, calls))

    print(" orders  settling overhead ms (p50, p99)")
    for (when, kind), overheads in sorted(groups.items()):
        overheads.sort()
        print(f"{len(overheads):7} {overheads[len(overheads) // 2]:8.0f} {overheads[len(overheads) * 99 // 100]:8.0f}  {when}, {kind}")
