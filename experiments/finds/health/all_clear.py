#!/usr/bin/env python3
"""Looks for a false all-clear on three real nodes. Usage: all_clear.py LARKSPUR NEW_FOLDER. It prints the findings of each step."""
import json
import os
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
import uuid
from pathlib import Path
from typing import Any

LARKSPUR, FOLDER = sys.argv[1], Path(sys.argv[2])
PORT = 21000


def run(*words: str) -> str:
    return subprocess.run([LARKSPUR, *words, "--dir", str(FOLDER)], capture_output=True, text=True, check=False).stdout


def call(url: str, key: str = "", body: Any = None, method: str = "GET") -> Any:
    headers = {"Authorization": "Bearer " + key, "Content-Type": "application/json", "Idempotency-Key": str(uuid.uuid4())}
    request = urllib.request.Request(url, None if body is None else json.dumps(body).encode(), headers, method=method)
    try:
        with urllib.request.urlopen(request, timeout=8) as answer:
            text = answer.read().decode()
    except urllib.error.HTTPError as error:
        text = error.read().decode()
    except OSError as error:
        return {"status": repr(error)}
    return json.loads(text) if text.startswith(("{", "[")) else text


def place(token: str = "tok_1", sku: str = "MUG") -> Any:
    address = {"name": "A", "line1": "1 High Street", "city": "Springfield", "postal_code": "12345", "country": "US"}
    body = {"lines": [{"sku": sku, "quantity": 1, "unit_price": 900}], "currency": "USD", "payment_token": token, "ship_to": address}
    return call(f"http://127.0.0.1:{PORT}/v1/customers/c{uuid.uuid4().hex[:6]}/orders", STATE["storefront_key"], body, "POST")


def fault(provider: str, *rules: dict[str, Any]) -> None:
    call(URLS[provider] + "/sim/faults", "", list(rules), "PUT")


def watch(title: str, seconds: int) -> None:
    """Prints one letter a second, `.` for an all-clear, beside five healthy orders a second."""
    letters, first, began = "", {}, time.time()
    while time.time() - began < seconds:
        tick = time.time()
        for _ in range(5):
            place()
        report = call(f"http://127.0.0.1:{PORT}/v1/health", STATE["operator_key"])
        letters += "." if report["status"] == "ok" else str(report["status"])[0]
        for finding in report.get("findings", []):
            first.setdefault(finding["kind"], round(time.time() - began))
        time.sleep(max(0, 1 - (time.time() - tick)))
    print(f"{title}: {letters} {first}", flush=True)


def pid_of(word: str) -> int:
    return int(next(row for row in STARTED.splitlines() if row.startswith(word)).split()[2])


STARTED = run("up", "--port", str(PORT), "--shards", "3", "--backup", f"{FOLDER}-backup", "--warm-up", "0s")
STATE = json.loads((FOLDER / "cluster.json").read_text())
URLS = {name: call(f"http://127.0.0.1:{PORT}/v1/settings", STATE["operator_key"])[name + "_url"] for name in ("payment", "warehouse")}
try:
    watch("healthy", 25)
    for provider, kind, operation in (("payment", "hang", "capture"), ("warehouse", "garbage", "dispatch"), ("warehouse", "refuse", "book")):
        fault(provider, {"fault": kind, "operation": operation, "match": "tok_odd" if provider == "payment" else "ODD"})
        place("tok_odd", "ODD")
        watch(f"one order: {kind} {operation}", 32)
        fault(provider)
        watch("healed", 22)
    fault("payment", {"fault": "refuse", "operation": "void", "match": "tok_odd"})
    call(URLS["warehouse"] + "/sim/stock/LAST", "", {"units": 0}, "PUT")
    fault("warehouse", {"fault": "refuse", "operation": "check"})
    for _ in range(6):
        place("tok_odd", "LAST")
    watch("refused voids of sold-out orders", 22)
    os.kill(pid_of("node-1"), signal.SIGKILL)
    run("up", "--warm-up", "0s")
    watch("the same after a node's restart", 30)
    fault("payment")
    fault("warehouse")
    watch("healed", 30)
    splitting = subprocess.Popen([LARKSPUR, "shards", "split", "--to", "6", "--dir", str(FOLDER)], stdout=subprocess.DEVNULL)
    watch("a split", 25)
    splitting.wait()
    os.kill(pid_of("warehouse"), signal.SIGSTOP)
    watch("the warehouse is frozen", 15)
    kinds = {line.split('kind="')[1].split('"')[0] for node in range(3) for line in call(f"http://127.0.0.1:{PORT + node}/metrics").splitlines() if line.startswith("larkspur_health_finding{")}
    print("metrics have", sorted(kinds))
    os.kill(pid_of("warehouse"), signal.SIGCONT)
finally:
    run("down")
