"""The checkout's files, by their paths from its top."""

import os
import subprocess
from collections import Counter
from collections.abc import Callable
from pathlib import Path


class Refusal(Exception):
    """The tree is not as the plan expects, so that a person must decide."""


def run(*command: str) -> None:
    if subprocess.run(command, stdin=subprocess.DEVNULL, check=False).returncode:
        raise Refusal(f"`{' '.join(command)}` failed")


def git(*arguments: str) -> str:
    return subprocess.check_output(["git", *arguments], text=True)


def files() -> list[str]:
    listed = git("ls-files", "-z", "--cached", "--others", "--exclude-standard").split("\0")
    return sorted({path for path in listed if os.path.lexists(path)})


def read(path: str) -> str:
    return Path(path).read_bytes().decode()


def write(path: str, text: str) -> None:
    Path(path).write_bytes(text.encode())


def texts() -> dict[str, str]:
    """The files whose text may be changed. A patch must still apply to its old commit, and the plan needs the old names."""
    found = {}
    for path in files():
        if not (os.path.islink(path) or path.endswith(".patch") or path.startswith("experiments/layout/")):
            try:
                found[path] = read(path)
            except UnicodeDecodeError:
                continue
    return found


def rewrite(change: Callable[[str, str], str]) -> None:
    """Hands each file's path and text to `change`, and stores the text that it returns."""
    for path, text in texts().items():
        if (changed := change(path, text)) != text:
            write(path, changed)


def replace(path: str, old: str, new: str) -> None:
    if old not in read(path):
        raise Refusal(f"{path} no longer holds {old!r}")
    write(path, read(path).replace(old, new))


def move(moves: dict[str, str]) -> None:
    moves = {old: new for old, new in moves.items() if old != new}
    if clashes := [new for new, count in Counter(moves.values()).items() if count > 1 or os.path.lexists(new)]:
        raise Refusal(f"two files would have one path: {', '.join(clashes)}")
    for old, new in moves.items():
        os.renames(old, new)
