#!/usr/bin/env python3
"""Stripe serves reads and answers captures with 503 for up to seven minutes, and is then well again. 100 s later every confirmed order
must be charged, or Prometheus with deploy/alerts.yml must page. With --control reads fail too, as in a whole outage."""
from common import *


def story(rig):
    stripe = with_stripe(rig)
    (rig.dir / "prometheus.yml").write_text(json.dumps({
        "global": {"scrape_interval": "5s", "evaluation_interval": "5s"}, "rule_files": [str(Path(LARKSPUR).resolve().parent / "deploy/alerts.yml")],
        "scrape_configs": [{"job_name": "larkspur", "static_configs": [{"targets": [f"127.0.0.1:{PORT}"]}]}]}))
    rig.start("prometheus", "prometheus", f"--config.file={rig.dir}/prometheus.yml", f"--storage.tsdb.path={rig.dir}/tsdb",
              f"--web.listen-address=127.0.0.1:{PORT + 21}")

    def firing():
        alerts = call("GET", f"http://127.0.0.1:{PORT + 21}/api/v1/alerts")[1]["data"]["alerts"]
        return {each["labels"]["alertname"]: each["labels"]["severity"] for each in alerts if each["state"] == "firing"}

    stripe.fault = lambda step, _: error(503, "api_error") if step == "capture" or (CONTROL and step in ("read", "list") and began) else None
    began = 0
    orders = [rig.place(f"c{n}", basket("cus_a/pm_a")) for n in range(10)]
    until(lambda: all(rig.read(order)["status"] == "confirmed" for order in orders), "the confirmations")
    began = time.monotonic()
    within(420, lambda: len(letters(rig)) == len(orders), 2)
    print(f"Stripe is well after {time.monotonic() - began:.0f} s. Firing until then:", firing())
    stripe.fault = lambda *_: None
    for n in range(100):
        rig.place(f"later{n}", basket("cus_a/pm_a"))
        time.sleep(1)
    unpaid = [order for order in map(rig.read, orders) if order["charge"] != "charged"]
    print(operate(rig, "status")[1], [brief(order) for order in unpaid[:1]], {(each["reason"], each["error"]) for each in letters(rig)}, sep="\n")
    return unpaid and "page" not in firing().values(), f"{len(unpaid)} of 10 booked orders are unpaid, and these alerts fire: {firing()}"


main(story)
