"""Times what the load does not: health checks, metrics and refusals. It also notes when a node has accepted an order."""
import http.client
import itertools
import re
import threading
import time
from collections import defaultdict

ACCEPTED = re.compile(r'^larkspur_http_requests_seconds_count\{method="POST",route="[^"]*/orders",status="202"\} (\S+)', re.MULTILINE)


class Probes:
    def __init__(self, cluster, began):
        self.cluster, self.began = cluster, began
        self.answers, self.accepting = [], []
        for node in range(3):
            threading.Thread(target=self.probe, args=(node,), daemon=True).start()

    def connect(self, node):
        return http.client.HTTPConnection(self.cluster.url(node).removeprefix("http://"), timeout=5)

    def ask(self, connection, method, path, headers=None):
        """The answer's text, which is empty if there was none. A port that is closed is not timed."""
        sent = time.time()
        try:
            connection.request(method, path, headers=headers or {})
            text = connection.getresponse().read().decode()
        except TimeoutError:
            text = ""
            connection.close()
        except (OSError, http.client.HTTPException):
            connection.close()
            return ""
        if method == "GET" or '"overloaded"' in text:
            self.answers.append((sent - self.began, path if method == "GET" else "overloaded", time.time() - sent))
        return text

    def probe(self, node):
        storefront, accepted = self.connect(node), 0
        for turn in itertools.count():
            # Without a key or a basket it makes no order, and is refused only if a real one would be.
            self.ask(storefront, "POST", f"/v1/customers/probe-{turn}/orders", {"Authorization": "Bearer " + self.cluster.storefront_key})
            self.ask(self.connect(node), "GET", "/healthz")
            if turn % 10 == 0 and (metrics := self.ask(self.connect(node), "GET", "/metrics")):
                before, accepted = accepted, sum(map(float, ACCEPTED.findall(metrics)))
                if accepted not in (0, before):
                    self.accepting.append(time.time() - self.began)
            time.sleep(0.05)

    def describe(self, start, end):
        times = defaultdict(list)
        for second, kind, took in self.answers:
            if start <= second < end:
                times[kind].append(took)
        first = min((second - start for second in self.accepting if second > start + 1), default=0)
        return f"first accept seen after {first:.1f} s; median and p99 of " + ", ".join(
            f"{kind} {1000 * sorted(took)[len(took) // 2]:.0f} and {1000 * sorted(took)[len(took) * 99 // 100]:.0f} ms"
            for kind, took in sorted(times.items()))
