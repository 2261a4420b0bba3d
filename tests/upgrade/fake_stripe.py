"""A stand-in for Stripe on loopback: PaymentIntents with manual capture, refunds, idempotency keys and locks.

`fault(step, intent)` may return an answer to give in the step's place, "drop" to hang up before the step, or "lose" to
hang up after it.
"""

import copy
import json
import threading
import time
from collections import defaultdict
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qsl, urlsplit

from shop import Json


def error(status: int, kind: str = "invalid_request_error", **fields: str) -> tuple[int, Json]:
    return status, {"error": {"type": kind, "message": "Refused by the stand-in."} | fields}


def page(oldest_first: list[Json], given: dict[str, str]) -> tuple[int, Json]:
    items = [item for item in reversed(oldest_first) if item["created"] >= int(given.get("created[gte]", 0))]
    start = next((at + 1 for at, item in enumerate(items) if item["id"] == given.get("starting_after")), 0)
    end = start + int(given.get("limit", 10))
    return 200, {"object": "list", "data": items[start:end], "has_more": end < len(items)}


class FakeStripe:
    def __init__(self, port: int) -> None:
        self.url = f"http://127.0.0.1:{port}"
        self.intents, self.refunds, self.saved, self.holds = {}, [], {}, []
        self.mutex, self.locks = threading.RLock(), defaultdict(threading.Lock)
        self.fault = lambda step, intent: None
        stripe = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, wbufsize, timeout = "HTTP/1.1", -1, 60

            def log_message(self, *_: object) -> None:
                pass

            def do_GET(self) -> None:
                length = int(self.headers.get("Content-Length", 0))
                body = self.rfile.read(length)
                answer = len(body) == length and stripe.serve(self.command, self.path, self.headers, body.decode())
                if not answer:
                    self.close_connection = True
                    return
                text = json.dumps(answer[1]).encode()
                self.send_response(answer[0])
                self.send_header("Content-Type", "application/json")
                self.send_header("Content-Length", str(len(text)))
                self.end_headers()
                self.wfile.write(text)

            do_POST = do_GET

        class Server(ThreadingHTTPServer):
            request_queue_size = 1024

            def handle_error(self, *_: object) -> None:  # The caller has hung up -> None.
                pass

        threading.Thread(target=Server(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()

    def serve(self, method: str, target: str, headers: Any, body: Any) -> tuple[int, Json] | None:
        url = urlsplit(target)
        given, path = dict(parse_qsl(url.query + "&" + body)), url.path.split("/")[2:]
        if path[0] == "events":
            events = [
                {
                    "object": "event",
                    "id": "evt_" + refund["id"],
                    "type": "refund.failed",
                    "created": int(time.time()),
                    "data": {"object": refund},
                }
                for refund in self.refunds
                if refund["status"] == "failed"
            ]
            return page(events, given)
        if path[0] == "payment_methods":
            return 200, {"object": "payment_method", "id": path[1], "type": "card"}
        if path[0] == "refunds":
            step = "refund" if method == "POST" else "refunds"
        else:
            step = path[2] if len(path) == 3 else "read" if len(path) == 2 else "create" if method == "POST" else "list"
        intent = self.intents.get(given.get("payment_intent") or (path + [""])[1])
        fault = self.fault(step, intent or given)
        answer = (
            None if fault == "drop" else fault if isinstance(fault, tuple) else self.once(headers, step, intent, given)
        )
        return None if fault == "lose" else answer

    def once(self, headers: Any, step: str, intent: Any, given: dict[str, str]) -> tuple[int, Json]:
        key = headers.get("Idempotency-Key")
        with self.mutex:
            if key in self.saved:
                return self.saved[key] or error(409, "idempotency_error", code="idempotency_key_in_use")
            if key:
                self.saved[key] = None
            lock = self.locks[intent["id"]] if intent and step not in ("read", "refunds") else threading.Lock()
        if not lock.acquire(timeout=3):
            self.saved.pop(key, None)
            return error(429, code="lock_timeout")
        try:
            with self.mutex:
                status, thing = copy.deepcopy(self.execute(step, intent, given))
                if thing.get("latest_charge") and "latest_charge" not in given.values():
                    thing["latest_charge"] = thing["latest_charge"]["id"]
                if key:
                    self.saved[key] = status, thing
                return status, thing
        finally:
            lock.release()

    def execute(self, step: str, intent: Any, given: dict[str, str]) -> tuple[int, Json]:
        metadata = {name[9:-1]: value for name, value in given.items() if name.startswith("metadata[")}
        if step == "list":
            own = [
                each | {"latest_charge": None}
                for each in self.intents.values()
                if each["customer"] == given.get("customer", each["customer"])
            ]
            return page(own, given)
        if step == "create":
            intent = {
                "object": "payment_intent",
                "id": f"pi_{len(self.intents) + 1}",
                "status": "requires_confirmation",
                "amount": int(given["amount"]),
                "amount_received": 0,
                "created": int(time.time()),
                "currency": given["currency"],
                "payment_method": given["payment_method"],
                "customer": given["customer"],
                "metadata": metadata,
            }
            self.intents[intent["id"]] = intent
            return 200, intent
        if not intent:
            return error(404, code="resource_missing")
        needs = {
            "confirm": "requires_confirmation",
            "capture": "requires_capture",
            "cancel": "requires_",
            "refund": "succeeded",
        }
        if not intent["status"].startswith(needs.get(step, "")):
            return error(400, code="payment_intent_unexpected_state")
        own = [refund for refund in self.refunds if refund["payment_intent"] == intent["id"]]
        if step == "confirm" and intent["payment_method"] == "pm_empty":
            answer = error(402, "card_error", code="card_declined", decline_code="insufficient_funds")
            intent.update(status="requires_payment_method", payment_method=None, last_payment_error=answer[1]["error"])
            return answer
        if step == "confirm":
            card = {"capture_before": int(time.time()) + 7 * 86400}
            intent.update(
                status="requires_capture",
                amount_capturable=intent["amount"],
                latest_charge={
                    "object": "charge",
                    "id": "ch_" + intent["id"],
                    "payment_method_details": {"type": "card", "card": card},
                },
            )
            self.holds.append(intent)
        elif step == "capture":
            intent.update(
                status="succeeded",
                amount_capturable=0,
                amount_received=int(given.get("amount_to_capture", intent["amount"])),
            )
        elif step == "cancel":
            intent.update(status="canceled", amount_capturable=0)
        elif step == "refunds":
            return page(own, given)
        elif step == "refund":
            if (
                int(given["amount"]) + sum(r["amount"] for r in own if r["status"] != "failed")
                > intent["amount_received"]
            ):
                return error(400, param="amount")
            self.refunds.append(
                {
                    "object": "refund",
                    "id": f"re_{len(self.refunds) + 1}",
                    "payment_intent": intent["id"],
                    "amount": int(given["amount"]),
                    "status": "succeeded",
                    "created": int(time.time()),
                    "metadata": metadata,
                }
            )
            return 200, self.refunds[-1]
        return 200, intent

    def holds_of(self, order: Json) -> list[Json]:
        """Every hold that was ever put on the card for this order."""
        return [intent for intent in self.holds if intent["metadata"].get("larkspur_order") == order["id"]]
