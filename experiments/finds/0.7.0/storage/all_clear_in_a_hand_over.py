"""The backup is turned on, and its bucket takes 7 s for each part of a base, so nothing can be restored for minutes. The shard's leader is restarted
a few times. When the lead returns to it, the health report loses `backup_lacks_base` for a moment. With --control there is one node, so the lead never moves.
It needs MinIO in $MINIO.
"""
import socket
from rig import *


def slow_proxy(port, target):
    def pipe(source, sink, slow):
        try:
            while data := source.recv(1 << 20):
                if slow and re.match(rb"PUT \S*/bases/", data):
                    time.sleep(7)
                sink.sendall(data)
        except OSError:
            pass
        source.close(), sink.close()

    def serve(server):
        while True:
            caller, store = server.accept()[0], socket.create_connection(("127.0.0.1", target))
            for ends in ((caller, store, True), (store, caller, False)):
                threading.Thread(target=pipe, args=ends, daemon=True).start()
    threading.Thread(target=serve, args=(socket.create_server(("127.0.0.1", port)),), daemon=True).start()


def story(c):
    s3, gaps, looks = Minio(c), [], 0
    slow_proxy(PORT + 191, s3.port)
    c.begin()
    parallel(lambda n: c.accepted("c%d" % n, lines=large_lines(420)), range(150), 3)
    place = dict(s3.options("backup"), **{"backup-endpoint": c.url(191)})
    until(lambda: c.operate("settings", *("%s=%s" % each for each in place.items()), check=False)[0] == 0, 60, "the backup to be turned on")
    time.sleep(5)
    for _ in range(1 if CONTROL else int(os.environ.get("ROUNDS", "6"))):
        leader = max(range(c.founders), key=lambda node: re.findall(r"(\S+) INFO  Replica: Leading orders-0", c.log(node))[-1:])
        if not CONTROL:
            c.kill(leader), time.sleep(3), c.start(leader), c.ready()
        end, last = time.time() + (100 if CONTROL else 20), None
        while time.time() < end:
            status, report = c.ask("GET", "/v1/health", node=(leader + 1) % c.founders)
            looks += 1
            seen = status == 200 and (report["status"], sorted({each["kind"] for each in report["findings"]}))
            if seen != last:
                say(now(), seen)
                if seen and set(seen[1]) <= {"node_stalls", "slow_accepts"}:
                    gaps.append(seen)
            last = seen
            time.sleep(0.1)
    c.kill()
    code, text = c.restore(*("--%s=%s" % each for each in s3.options("backup").items() if each[0] != "backup"), source=place["backup"], check=False)
    say(looks, "looks. A restore exits with %d:" % code, text[:200])
    return code and gaps and "the backup never had a base, yet %d times the report had no word of that: %s" % (len(gaps), gaps)


main(story, shards=1, backup=None, founders=1 if CONTROL else 3)
