"""One real Kafka broker for the feed, and Kafka's own console consumer to read it."""

import asyncio
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

from .record import Event

HERE = Path(__file__).resolve().parents[1]
JARS = HERE / "target" / "kafka"
TOPIC = "larkspur.orders"


def fetch_jars() -> None:
    goal = ["dependency:copy-dependencies", f"-DoutputDirectory={JARS}"]
    subprocess.run(["mvn", "-B", "-q", "-f", HERE / "kafka" / "pom.xml", *goal], check=True, stdout=subprocess.DEVNULL)


class Broker:
    """It takes its port and the next. SIGKILL loses nothing that it has acknowledged, so one replica is enough."""

    def __init__(self, folder: Path, port: int) -> None:
        self.address = f"127.0.0.1:{port}"
        self._folder = folder
        self._controller = f"127.0.0.1:{port + 1}"
        self._settings = folder / "server.properties"
        self._process: subprocess.Popen[bytes] | None = None

    async def create(self) -> None:
        settings = {
            "process.roles": "broker,controller",
            "node.id": 1,
            "controller.quorum.voters": f"1@{self._controller}",
            "controller.listener.names": "CONTROLLER",
            "listeners": f"PLAINTEXT://{self.address},CONTROLLER://{self._controller}",
            "log.dirs": self._folder / "data",
            "offsets.topic.replication.factor": 1,
            "offsets.topic.num.partitions": 1,
        }
        self._folder.mkdir()
        self._settings.write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
        await self._run("kafka.tools.StorageTool", "format", "-t", "A" * 21 + "g", "-c", self._settings)
        self.start()
        await self._tool("TopicCommand", "--create", "--partitions=12", "--config=message.timestamp.type=LogAppendTime")

    def start(self) -> None:
        with (self._folder / "broker.log").open("ab") as log:
            command = _java("kafka.Kafka", self._settings)
            self._process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def send_signal(self, number: int) -> None:
        if self._process:
            self._process.send_signal(number)

    async def kill(self) -> None:
        self.send_signal(signal.SIGKILL)
        if self._process:
            await asyncio.to_thread(self._process.wait)

    async def read_topic(self) -> Iterator[Event]:
        shown = [f"--formatter-property=print.{name}=true" for name in ("timestamp", "partition", "key")]
        text = await self._tool("consumer.ConsoleConsumer", "--from-beginning", "--timeout-ms=8000", *shown)
        rows = (line.split("\t", 3) for line in text.splitlines() if line.startswith("LogAppendTime:"))
        return (Event(_number(partition), key, value, _number(at) / 1000) for at, partition, key, value in rows)

    async def _tool(self, name: str, *options: str) -> str:
        where = f"--bootstrap-server={self.address}", f"--topic={TOPIC}"
        return await self._run(f"org.apache.kafka.tools.{name}", *where, *options)

    async def _run(self, *arguments: str | Path) -> str:
        done = await asyncio.to_thread(subprocess.run, _java(*arguments), capture_output=True, encoding="utf-8")
        if done.returncode:
            raise RuntimeError(f"{arguments[0]} failed: {done.stdout}{done.stderr}")
        return done.stdout


def _number(labelled: str) -> int:
    return int(labelled.partition(":")[2])


def _java(*arguments: str | Path) -> list[str | Path]:
    java = Path(os.environ["JAVA_HOME"]) / "bin" / "java" if os.environ.get("JAVA_HOME") else "java"
    return [java, "-Xmx1g", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", f"{JARS}/*", *arguments]
