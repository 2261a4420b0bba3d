#!/usr/bin/env python3
"""The closing check: five clusters under load and faults, their records judged, and errors planted in one.

Usage: LARKSPUR=... FIRST_PORT=... run.py [SEED] [--control] [--keep]
It ends within 10 minutes, and needs 300 ports, four cores and 7 GB of memory. --control leaves the faults out.
It exits 1 if a promise is broken, and 2 if the check itself failed. The records are then kept, as with --keep.
"""
import os, shutil, signal, subprocess, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor

HERE, BEGAN, OUT = os.path.dirname(os.path.abspath(__file__)), time.monotonic(), tempfile.mkdtemp(prefix="closing-check-")
SEED, PORT = next((word for word in sys.argv[1:] if word.isdigit()), "1"), int(os.environ.get("FIRST_PORT", 12000))
LANES = [[("wait", 140), ("services", 140)], [("limit", 60), ("lossy", 240)], [("faults", 320)]]
children, stopped = [], []


def run(script, *words, by, port=0, **more):
    if stopped:
        return 2, "stopped"
    children.append(child := subprocess.Popen([sys.executable, "-B", f"{HERE}/{script}", *words], env=os.environ | {"FIRST_PORT": str(port), "TMPDIR": OUT},
                                              start_new_session=True, text=True, stderr=subprocess.STDOUT, **{"stdout": subprocess.PIPE} | more))
    try:
        said = child.communicate(timeout=BEGAN + by - time.monotonic())[0] or ""
        return child.returncode if child.returncode in (0, 1) and "Traceback" not in said else 2, said
    except subprocess.TimeoutExpired:
        os.killpg(child.pid, signal.SIGKILL)
        return 2, f"{script} ran out of time\n"


def lane(number):
    time.sleep(5 * number)
    for name, seconds in LANES[number]:
        seconds = max(30, min(seconds, int(BEGAN + 370 - time.monotonic())))
        with open(f"{OUT}/{name}.txt", "w") as log:
            failed, said = run("record.py", name, SEED, str(seconds), f"{OUT}/{name}", *{"--control"} & {*sys.argv}, by=565, port=PORT + 100 * number, stdout=log)
        code, said = (2, f"no record, see {log.name}. {said}\n") if failed else run("check.py", f"{OUT}/{name}", by=595)
        print(f"{name}: {said}", end="", flush=True)
        yield code
        if name == "faults" and not failed:
            code, said = run("plant.py", f"{OUT}/{name}", by=595)
            print(said, end="", flush=True)
            yield code and 2


def stop(*_):
    stopped.append(True)
    for child in children:
        if child.poll() is None:
            os.killpg(child.pid, signal.SIGKILL)


signal.signal(signal.SIGINT, stop), signal.signal(signal.SIGTERM, stop)
print(f"Seed {SEED}, records in {OUT}", flush=True)
codes = sum(ThreadPoolExecutor(len(LANES)).map(lambda number: list(lane(number)), range(len(LANES))), [])
code = 1 if 1 in codes else max(codes)
if not code and "--keep" not in sys.argv:
    shutil.rmtree(OUT)
print(["EVERY RULE HELD", "A RULE IS BROKEN", "THE CHECK FAILED"][code], f"after {time.monotonic() - BEGAN:.0f} s")
sys.exit(code)
