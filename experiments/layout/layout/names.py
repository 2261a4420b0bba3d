"""Renames classes, messages and packages. Fields, numbers and string literals keep their names, since they may be stored."""

import re
from dataclasses import dataclass

from . import java, tree
from .plan import CLASSES, PACKAGES
from .tree import Refusal

HISTORY = ("journal/", "experiments/", "CHANGELOG.md")


@dataclass(frozen=True)
class Source:
    package: str
    imports: list[str]
    types: set[str]

    def sees(self, package: str, name: str) -> bool:
        """Whether the simple name means the type of that package here."""
        imported = [each for each in self.imports if each.endswith(f".{name}")]
        return f"{package}.{name}" in imported if imported else self.package == package


def rename_classes() -> None:
    texts = {path: text for path, text in tree.texts().items() if path.endswith((".java", ".proto"))}
    sources = {
        path: Source(java.package_of(text), java.imports_of(text), java.types_of(text)) for path, text in texts.items()
    }
    product = {path: source for path, source in sources.items() if not path.startswith("experiments/")}
    moves, in_prose = {}, {}
    for home, old, new in _renames(product):
        package = sources[home].package
        namesakes = [path for path, source in product.items() if old in source.types and path != home]
        if taken := [path for path, source in product.items() if new in source.types]:
            raise Refusal(f"{old} can't become {new}, which {taken[0]} declares")
        for path, text in texts.items():
            if old in text:
                shadowed = old in sources[path].types and path != home
                sees = not shadowed and sources[path].sees(package, old)
                if sees and new in java.words_of(text):
                    raise Refusal(f"{old} can't become {new}, which {path} uses for something else")
                texts[path] = _renamed(text, package, old, new, sees, is_unique=not namesakes)
        if home.endswith(".java"):
            moves[home] = home.replace(f"/{old}.java", f"/{new}.java")
        if not namesakes:
            in_prose[old] = new
    for path, text in texts.items():
        tree.write(path, text)
    tree.move(moves)
    tree.rewrite(lambda path, text: _in_code_spans(text, in_prose) if _is_manual(path) else text)


def _renames(sources: dict[str, Source]):
    """Each type to rename that still exists, and its test: the file that declares it, and both names."""
    for area, names in CLASSES.items():
        of_area = {path: each for path, each in sources.items() if f"{each.package}.".startswith(f"larkspur.{area}.")}
        for old, new in names.items():
            for suffix in ("", "Test"):
                homes = [
                    path
                    for path, source in of_area.items()
                    if path.endswith(f"/{old}{suffix}.java")
                    or (path.endswith(".proto") and old + suffix in source.types)
                ]
                if len(homes) > 1:
                    raise Refusal(f"larkspur.{area} has several types called {old}{suffix}: {', '.join(homes)}")
                if homes:
                    yield homes[0], old + suffix, new + suffix
                elif not suffix:
                    print(f"   larkspur.{area} no longer has {old}")


def _renamed(text: str, package: str, old: str, new: str, sees: bool, is_unique: bool) -> str:
    before = [rf"(?<={re.escape(package)}\.)"]
    if sees:
        before.append(r"(?<![.\w])")
    if is_unique:
        before += [r"(?<=\{@code )", r"(?<=\{@link )"]
    name = re.compile(rf"(?:{'|'.join(before)}){old}(?=(?:OrBuilder)?\b)")
    return java.outside_literals(text, lambda part: name.sub(new, part))


def _is_manual(path: str) -> bool:
    return path.endswith(".md") and not path.startswith(HISTORY)


def _in_code_spans(text: str, names: dict[str, str]) -> str:
    def rename(span: re.Match) -> str:
        return re.sub(r"\w+", lambda word: names.get(word[0], word[0]), span[0])

    return re.sub(r"```.*?```|`[^`\n]*`", rename, text, flags=re.S)


def rename_packages() -> None:
    for old, new in PACKAGES.items():
        paths = [path for path in tree.files() if not path.startswith("experiments/")]
        if taken := [path for path in paths if f"/larkspur/{new}/" in path]:
            raise Refusal(f"the package larkspur.{new} exists: {taken[0]}")
        tree.rewrite(lambda path, text, old=old, new=new: _with_package(path, text, old, new))
        tree.move({path: path.replace(f"/larkspur/{old}/", f"/larkspur/{new}/") for path in paths})


def _with_package(path: str, text: str, old: str, new: str) -> str:
    if path == "CHANGELOG.md":
        return text
    text = re.sub(rf"\b(larkspur[./]){old}\b", rf"\g<1>{new}", text)
    if path.endswith("/ArchitectureTest.java"):
        return text.replace(f'"{old}"', f'"{new}"')
    if path == "docs/architecture.md":
        return re.sub(rf"`{old}(?=`|/(?!src/))", f"`{new}", text)
    return text
