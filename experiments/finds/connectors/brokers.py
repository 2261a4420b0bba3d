"""A Kafka cluster on loopback: one controller, and brokers named kafka-1, kafka-2 and so on. It needs KAFKA_LIB (see kafka.py)."""
import os
from kafka import Kafka
from rig import PORT, listening, until


class Brokers(Kafka):
    def __init__(self, rig, count=3, more=lambda n: {}):
        self.rig = rig
        self.java = "java", "-Xmx400m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", os.environ["KAFKA_LIB"] + "/*"
        self.addresses = [f"127.0.0.1:{PORT + 30 + n}" for n in range(count + 1)]
        self.address = ",".join(self.addresses[1:])
        for n, address in enumerate(self.addresses):
            settings = {"process.roles": "broker" if n else "controller", "node.id": n, "controller.quorum.voters": "0@" + self.addresses[0],
                        "controller.listener.names": "CONTROLLER", "log.dirs": rig.dir / f"kafka-{n}", "offsets.topic.num.partitions": 1,
                        "listeners": ("PLAINTEXT://" if n else "CONTROLLER://") + address, "group.initial.rebalance.delay.ms": 0,
                        "auto.create.topics.enable": "false", "leader.imbalance.check.interval.seconds": 10,
                        "log.cleaner.dedupe.buffer.size": 4 << 20} | more(n)
            file = rig.dir / f"kafka-{n}.properties"
            file.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
            rig.run(*self.java, "kafka.tools.StorageTool", "format", "-t", "AbCdEfGhIjKlMnOpQrStUw", "-c", file)
            rig.start(f"kafka-{n}", *self.java, "kafka.Kafka", file)
        for n in range(count + 1):
            until(lambda: listening(PORT + 30 + n), "a broker")
