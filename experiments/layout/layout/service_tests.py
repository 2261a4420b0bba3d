"""Moves the tests that need nothing of a node from its package to the module `orders`."""

import os
import re

from . import java, poms, tree
from .tree import Refusal

OLD = "server/src/test/java/larkspur/node"
NEW = "orders/src/test/java/larkspur/orders"

TEST_JAR = """<build><plugins>
<!-- The node's tests use the same fixtures. -->
<plugin><artifactId>maven-jar-plugin</artifactId>
<executions><execution><goals><goal>test-jar</goal></goals></execution></executions></plugin>
</plugins></build>"""
USE_OF_TEST_JAR = """<dependency><groupId>larkspur</groupId><artifactId>orders</artifactId>
<version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>"""


def move() -> None:
    texts = {
        name.removesuffix(".java"): tree.read(f"{OLD}/{name}") for name in os.listdir(OLD) if name.endswith(".java")
    }
    uses = {name: _neighbours(text) & texts.keys() - {name} for name, text in texts.items()}
    free = {name for name, text in texts.items() if _needs_only_orders(text, texts.keys())}
    while tied := {name for name in free if not uses[name] <= free}:
        free -= tied
    moving = {name for name in free if name.endswith("Test")}
    while fixtures := {used for name in moving for used in uses[name]} - moving:
        moving |= fixtures
    if not moving:
        raise Refusal(f"no test in {OLD} is free of the node")
    shared = {used for name in texts.keys() - moving for used in uses[name] & moving}
    while fixtures := {used for name in shared for used in uses[name]} - shared:
        shared |= fixtures

    for name, text in texts.items():
        text = re.sub(rf"\blarkspur\.node\.({'|'.join(moving)})\b", r"larkspur.orders.\1", text)
        if name in moving:
            text = text.replace("package larkspur.node;", "package larkspur.orders;")
        else:
            for used in uses[name] & moving:
                text = java.add_import(text, f"larkspur.orders.{used}")
        tree.write(f"{OLD}/{name}.java", java.make_public(text) if name in shared else text)
    tree.move({f"{OLD}/{name}.java": f"{NEW}/{name}.java" for name in moving})
    print("  ", ", ".join(sorted(moving)))
    if shared:
        _share_fixtures()


def _neighbours(text: str) -> set[str]:
    """The names that may be classes of the file's own package."""
    imported = {name.rpartition(".")[2] for name in java.imports_of(text)}
    return java.words_of(text) - imported - java.types_of(text) | set(re.findall(r"\blarkspur\.node\.([A-Z]\w*)", text))


def _needs_only_orders(text: str, tests) -> bool:
    node = {name.removesuffix(".java") for name in os.listdir("server/src/main/java/larkspur/node")}
    packages = [
        package for module in ("orders", "runtime/core") for package in os.listdir(f"{module}/src/main/java/larkspur")
    ]
    allowed = ("java.", "org.junit", "org.assertj.", "org.jspecify.", "com.google.protobuf.")
    allowed += (*(f"larkspur.{package}." for package in packages), *(f"larkspur.node.{test}." for test in tests))
    reads_resource = "getResource" in text
    return not (_neighbours(text) & node or reads_resource) and all(
        name.startswith(allowed) for name in java.imports_of(text)
    )


def _share_fixtures() -> None:
    orders, server = poms.load("orders"), poms.load("server")
    if orders.find("build") is not None:
        raise Refusal("orders/pom.xml already has a <build>")
    orders.append(poms.parse(TEST_JAR))
    server.find("dependencies").append(poms.parse(USE_OF_TEST_JAR))
    poms.save("orders", orders)
    poms.save("server", server)
