"""Moves the journal's bug stories into a folder, and writes an index of the other entries."""

import os
import re

from . import references, tree
from .plan import TOPICS
from .tree import Refusal

INDEX = os.path.join("journal", "README.md")
INTRODUCTION = """# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. An entry tells of its own day, so a
class may have [another name](../experiments/layout/README.md) now. [The manual](../docs/architecture.md) describes today's product.
Each bug that was fixed has its story in [bugs](bugs/).
"""


def sort() -> None:
    if os.path.exists(INDEX):
        raise Refusal(f"{INDEX} exists")
    stories = [name for name in os.listdir("journal") if name.startswith("bug-")]
    references.move({f"journal/{name}": f"journal/bugs/{name}" for name in stories})

    left = sorted(name.removesuffix(".md") for name in os.listdir("journal") if name.endswith(".md"))
    topics = {topic: [name for name in names.split() if name in left] for topic, names in TOPICS.items()}
    if others := [name for name in left if not any(name in names for names in topics.values())]:
        print(f"   The plan has no topic for {', '.join(others)}")
        topics["Other decisions"] = others
    sections = (f"\n## {topic}\n\n" + "".join(map(_line, names)) for topic, names in topics.items() if names)
    tree.write(INDEX, INTRODUCTION + "".join(sections))


def _line(name: str) -> str:
    title = re.match(r"# (.+)", tree.read(f"journal/{name}.md"))
    if not title:
        raise Refusal(f"journal/{name}.md begins with no title")
    return f"- [{title[1]}]({name}.md)\n"
