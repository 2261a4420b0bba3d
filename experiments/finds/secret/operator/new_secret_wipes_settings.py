#!/usr/bin/env python3
"""A new `cluster-secret` silently empties `feed-properties`, if that was given with `larkspur settings` as docs/feed.md says.

With --control the nodes restart with the same secret. It fetches Kafka with Maven, by the checkout's tests/outside/kafka/pom.xml.
"""
from rig import *

BROKER, CONTROLLER, INSIDE = ("127.0.0.1:%d" % (PORT + number) for number in (190, 191, 192))
LOGIN = "org.apache.kafka.common.security.plain.PlainLoginModule required"


def start_kafka(c):
    home = c.folder("kafka")
    shutil.copy(os.environ["LARKSPUR_SOURCE"] + "/tests/outside/kafka/pom.xml", home)
    subprocess.run(["mvn", "-B", "-q", "dependency:copy-dependencies", "-DoutputDirectory=jars"], cwd=home, check=True, capture_output=True)
    with open(home + "/server.properties", "w") as file:
        file.write("\n".join([
            "process.roles=broker,controller", "node.id=1", "controller.quorum.voters=1@" + CONTROLLER, "controller.listener.names=CONTROLLER",
            "listeners=SASL_PLAINTEXT://%s,CONTROLLER://%s,PLAINTEXT://%s" % (BROKER, CONTROLLER, INSIDE), "log.dirs=data",
            "listener.security.protocol.map=SASL_PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT", "sasl.enabled.mechanisms=PLAIN",
            'listener.name.sasl_plaintext.plain.sasl.jaas.config=%s user_shop="word";' % LOGIN]))
    java = ["java", "-Xmx400m", "-XX:TieredStopAtLevel=1", "-cp", home + "/jars/*"]
    subprocess.run(java + ["kafka.tools.StorageTool", "format", "-t", "A" * 21 + "g", "-c", "server.properties"], cwd=home, check=True, capture_output=True)
    c.processes["kafka"] = subprocess.Popen(java + ["kafka.Kafka", "server.properties"], cwd=home, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    subprocess.run(java + ["org.apache.kafka.tools.TopicCommand", "--bootstrap-server=" + INSIDE, "--create", "--topic=larkspur.orders"], check=True, capture_output=True)


def feed(c):
    return [line for line in c.operate("status", check=False)[1].splitlines() if "events" in line or "feed" in line.lower()]


def story(c):
    start_kafka(c)
    c.begin()
    with open(c.dir + "/feed.properties", "w") as file:
        file.write('security.protocol=SASL_PLAINTEXT\nsasl.mechanism=PLAIN\nsasl.jaas.config=%s username="shop" password="word";\n' % LOGIN)
    until(lambda: not c.operate("settings", "feed=" + BROKER, "feed-properties=" + file.name, check=False)[0], 40, "the feed to be set")
    c.charged([c.accepted("ada", "basket-1")])
    until(lambda: " 0 events to send" in feed(c)[0], 40, "the feed to work")

    c.stop()
    if not CONTROL:
        c.options["old-cluster-secret"] = c.options["cluster-secret"]
        c.options["cluster-secret"] = secrets.token_hex(24)
    c.start(0, 1, 2)
    c.ready(0, 1, 2)
    c.charged([c.accepted("ada", "basket-2")])
    sent = until(lambda: " 0 events to send" in feed(c)[0], 40)
    say("status:", *feed(c))
    if not sent:
        return "after the change of secret the feed has lost its login, and sends nothing"


main(story)
