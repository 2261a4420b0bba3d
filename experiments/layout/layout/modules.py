"""Moves and merges the Maven modules, and the other folders of tests."""

import os
import re
import shutil
from fnmatch import fnmatch
from glob import glob
from graphlib import CycleError, TopologicalSorter
from posixpath import basename

from . import poms, references, tree
from .plan import FOLDERS, MODULES
from .tree import Refusal


def merge() -> None:
    listed = re.findall(r"<module>(.*)</module>", tree.read("pom.xml"))
    homes = {old: _home_of(old) for old in listed}
    old_poms = {old: poms.load(old) for old in listed}
    artifacts = {pom.findtext("artifactId"): basename(homes[old]) for old, pom in old_poms.items()}
    joined = {
        new: poms.join([old_poms[old] for old in listed if homes[old] == new], basename(new), description, artifacts)
        for new, (_, description) in MODULES.items()
    }
    _refuse_cycles(joined)

    # What was built would keep the old folders alive, and its stale classes would be run as tests.
    for old in [*listed, *FOLDERS]:
        for built in ("target", "*/target", "*/*/target", "*/node_modules"):
            for folder in glob(f"{old}/{built}"):
                shutil.rmtree(folder)
    _mend_scripts(homes)
    tree.rewrite(lambda _, text: _with_modules(text, homes))
    places = homes | FOLDERS
    # Several poms lead to one path, so each moves under a name of its own, and then gives way to the joined one.
    places |= {f"{old}/pom.xml": f"{new}/{basename(old)}.pom" for old, new in homes.items()}
    references.move(places)
    for new, pom in joined.items():
        for name in os.listdir(new):
            if name.endswith(".pom"):
                os.remove(f"{new}/{name}")
        poms.save(new, pom)
    tree.rewrite(lambda _, text: re.sub(rf"\b({'|'.join(MODULES)})/\w+\.pom\b", r"\1/pom.xml", text))
    _mend_root(homes)
    _describe(joined)
    tree.replace("biome.json", "{pages,shop}/src", f"{{{homes['pages']},{homes['shop']}}}/src")


def _home_of(module: str) -> str:
    for new, (patterns, _) in MODULES.items():
        if any(fnmatch(module, pattern) for pattern in patterns):
            return new
    raise Refusal(f"the plan has no place for the module {module}")


def _refuse_cycles(joined: dict) -> None:
    needs = {
        basename(new): [
            each.findtext("artifactId") for each in pom.findall("dependencies/dependency[groupId='larkspur']")
        ]
        for new, pom in joined.items()
    }
    try:
        TopologicalSorter(needs).prepare()
    except CycleError as cycle:
        raise Refusal(f"the merged modules would depend on each other: {' -> '.join(cycle.args[1])}") from None


def _mend_scripts(homes: dict[str, str]) -> None:
    """A script that finds the checkout's top from its own place must climb further from a deeper folder."""
    for old, new in (homes | FOLDERS).items():
        further = "/.." * (new.count("/") - old.count("/"))
        for path, text in tree.texts().items() if further else ():
            if path.startswith(f"{old}/") and "/src/" not in path:
                if "__file__" in text:
                    raise Refusal(f"{path} finds files from its own place, which changes")
                tree.write(path, text.replace('$(dirname "$0")/..', f'$(dirname "$0")/..{further}'))


def _with_modules(text: str, homes: dict[str, str]) -> str:
    """Mends Maven's option -pl where it names a folder."""
    return re.sub(r"(?<=-pl )[\w/]+", lambda module: homes.get(module[0], module[0]), text)


def _mend_root(homes: dict[str, str]) -> None:
    text = tree.read("pom.xml")
    text = re.sub(r"( *<module>.*\n)+", "".join(f"    <module>{new}</module>\n" for new in MODULES), text)

    def import_paths(lines: re.Match) -> str:
        moved = re.sub(r"(?<=}/)[\w/]+(?=/src/)", lambda module: homes[module[0]], lines[0])
        return "".join(dict.fromkeys(moved.splitlines(keepends=True)))

    tree.write("pom.xml", re.sub(r"( *<importPath>.*\n)+", import_paths, text))


def _describe(joined: dict) -> None:
    """Puts a table of the modules before the manual's table of what are now packages."""
    rows = []
    for new, pom in joined.items():
        packages = ", ".join(f"`{name}`" for name in sorted(os.listdir(f"{new}/src/main/java/larkspur")))
        rows.append(f"| `{new}/` | {pom.findtext('description')} | {packages} |\n")
    table = "| Module | Holds | Packages |\n|---|---|---|\n" + "".join(rows)
    tree.replace(
        "docs/architecture.md", "| Module | Holds | Must not use |", f"{table}\n| Package | Holds | Must not use |"
    )
    tree.replace("docs/architecture.md", "| `services/*` |", "| `intake`, `payment`, `stock`, `shipping`, `step` |")
