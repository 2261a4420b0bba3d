#!/usr/bin/env python3
"""The feed logs in to three brokers with SASL, as a user with only Write, and must log in again every 5 s. One broker freezes for good.
The feed must go on within 65 s, also after the node restarts, and `settings` must still take a change. --control freezes none."""
from brokers import Brokers
from parts import operate
from rig import *

LOGIN = "org.apache.kafka.common.security.plain.PlainLoginModule required"


def story(rig):
    kafka = Brokers(rig, more=lambda n: {"authorizer.class.name": "org.apache.kafka.metadata.authorizer.StandardAuthorizer", "super.users": "User:ANONYMOUS",
        "listener.security.protocol.map": "CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT"} | ({
        "listeners": f"PLAINTEXT://127.0.0.1:{PORT + 30 + n},SASL_PLAINTEXT://127.0.0.1:{PORT + 40 + n}", "sasl.enabled.mechanisms": "PLAIN",
        "connections.max.reauth.ms": 5000, "listener.name.sasl_plaintext.plain.sasl.jaas.config": LOGIN + ' user_feed="made-up";'} if n else {}))
    kafka.topic("--create", "--partitions=6", "--replication-factor=3", "--config", "min.insync.replicas=2")
    kafka.tool("AclCommand", "--add", "--allow-principal", "User:feed", "--operation", "Write")
    rig.simulator("payment")
    rig.simulator("warehouse")
    rig.cluster(1, shards=24)

    def change(linger):
        (rig.dir / "producer").write_text(f'security.protocol=SASL_PLAINTEXT\nsasl.mechanism=PLAIN\nlinger.ms={linger}\n'
                                          f'sasl.jaas.config={LOGIN} username="feed" password="made-up";\n')
        return operate(rig, "settings", "feed=" + ",".join(f"127.0.0.1:{PORT + 40 + n}" for n in (1, 2, 3)), f"feed-properties={rig.dir}/producer")

    def delay():
        start = time.time()
        for n in range(60):
            rig.place(f"c{start}-{n}")
        within(100, lambda: " 0 events to send" in operate(rig, "status")[1], 2)
        return round(time.time() - start)
    until(lambda: change(10)[0] == 0, "the feed")
    delays = [delay()]
    if not CONTROL:
        rig.processes["kafka-1"].send_signal(signal.SIGSTOP)
        kafka.address = kafka.addresses[2]
    delays.append(delay())
    for _ in range(4):
        rig.kill("node-0")
        rig.start_again("node-0")
        rig.ready()
        delays.append(delay())
    refused = [text for code, text in map(change, range(11, 26)) if code]
    events = len({event["id"] for event in kafka.events()})
    return max(delays) > 65 or refused or events != 1800, f"delays {delays} s; {events} of 1800 events; {len(refused)} of 15 changes refused {refused[:1]}"


main(story)
