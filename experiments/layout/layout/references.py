"""Moves files, and mends every link and path that led to them or from them."""

import fnmatch
import os
import re
from posixpath import dirname, join, normpath, relpath

from . import tree

LINK = re.compile(r"(?<=\]\()(?!\w+:)[^)\s#]+")
# A path that begins with ./ or ../, or with a word: by itself or after a variable that holds the folder that it starts from.
PATH = re.compile(r"(?:(?<![\w./@-])|(?<=\$PWD/)|(?<=\}/)(?=\.\./))(?:\.\.?/)*\w[\w.-]*/[\w./*-]*")
UNTRACKED = re.compile(r"/(target|node_modules)(/.*)?$")


def move(places: dict[str, str]) -> None:
    """The keys are files or folders, and the values their new paths."""
    paths = tree.files()
    mover = _Mover(places, paths)
    tree.rewrite(mover.mended)
    for path in filter(os.path.islink, paths):
        target = mover.relative(os.readlink(path), dirname(path), dirname(mover.moved(path)))
        os.unlink(path)
        os.symlink(target, path)
    tree.move({path: mover.moved(path) for path in paths})


class _Mover:
    def __init__(self, places: dict[str, str], paths: list[str]) -> None:
        self._places = places
        self._known = {path[: end.start()] for path in paths for end in re.finditer("/|$", path)}

    def moved(self, path: str) -> str:
        for end in reversed([end.start() for end in re.finditer("/|$", path)]):
            if path[:end] in self._places:
                return self._places[path[:end]] + path[end:]
        return path

    def relative(self, reference: str, base: str, new_base: str) -> str:
        target = normpath(join(base, reference))
        if not self._exists(target) or normpath(join(new_base, reference)) == self.moved(target):
            return reference
        return relpath(self.moved(target), new_base or ".") + "/" * reference.endswith("/")

    def mended(self, path: str, text: str) -> str:
        # Tests run in their module's folder.
        base = path.partition("/src/")[0] if path.endswith(".java") and "/src/" in path else dirname(path)
        new_base = self.moved(base) if base != dirname(path) else dirname(self.moved(path))

        def mend(found: re.Match) -> str:
            if found["link"]:
                return self.relative(found[0], base, new_base)
            reference = found[0].rstrip(".")
            if reference.startswith("../"):
                return self.relative(reference, base, new_base) + found[0][len(reference) :]
            return self._from_top(reference) + found[0][len(reference) :]

        link = LINK.pattern if path.endswith(".md") else "(?!)"
        return re.sub(f"(?P<link>{link})|{PATH.pattern}", mend, text)

    def _from_top(self, reference: str) -> str:
        """A module's bare name, as in `api/` or `certs/`, is more often a URL or a user's folder than a path here."""
        path = reference.removeprefix("./")
        folder = path.rstrip("/")
        if "/" not in folder and f"{folder}/pom.xml" in self._known:
            return reference
        return reference[: -len(path)] + self.moved(path) if self._exists(folder) else reference

    def _exists(self, path: str) -> bool:
        tracked = UNTRACKED.sub("", path)
        return bool(fnmatch.filter(self._known, tracked)) if "*" in tracked else tracked in self._known
