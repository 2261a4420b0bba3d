"""Plays each step on the checkout of the working directory, formats the code, and commits."""

import os
import subprocess

from . import journal, modules, names, service_tests
from .tree import Refusal, git, run

STEPS = (
    (
        names.rename_classes,
        "Name classes in the field's own words",
        "A reader should guess a class's job from its name.",
    ),
    (
        names.rename_packages,
        "Call the runtime's packages engine and spi",
        "One held no saga, and the other no rules. Stored and sent bytes hold no package's name.",
    ),
    (
        modules.merge,
        "Merge the modules, and put the tests' tools apart",
        "Over thirty folders side by side hid what belongs together. ArchitectureTest guards the lines between packages.",
    ),
    (
        service_tests.move,
        "Move the services' tests beside the services",
        "They need nothing of a node, and nobody looked for them there.",
    ),
    (
        journal.sort,
        "Put the journal's bug stories in a folder, and index its decisions",
        "The decisions were lost among three times as many bug stories.",
    ),
)


def broken_links() -> list[str]:
    return subprocess.run([".ci/check-links"], capture_output=True, text=True, check=False).stderr.splitlines()


def main() -> None:
    os.chdir(git("rev-parse", "--show-toplevel").strip())
    if git("status", "--porcelain"):
        raise Refusal("the checkout has uncommitted changes")
    start = git("rev-parse", "--short", "HEAD").strip()
    if broken := broken_links():
        print("Before any change:", *broken, sep="\n")
    try:
        for step, subject, body in STEPS:
            print(f"== {subject}", flush=True)
            step()
            run("mvn", "-B", "-q", "--threads=1C", "spotless:apply")
            git("add", "--all")
            if len(now := broken_links()) > len(broken):
                raise Refusal("\n".join(now))
            git("commit", "--quiet", "-m", subject, "-m", body)
    except Refusal as refusal:
        raise Refusal(f"{refusal}\nTo start again: git reset --hard {start} && git clean -fd") from None


try:
    main()
except Refusal as refusal:
    raise SystemExit(f"layout: {refusal}") from None
