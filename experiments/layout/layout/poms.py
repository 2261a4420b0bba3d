"""Reads, joins and writes the modules' poms."""

import xml.etree.ElementTree as xml
from posixpath import relpath

from . import tree
from .tree import Refusal

NAMESPACE = ' xmlns="http://maven.apache.org/POM/4.0.0"'
SCOPES = ("compile", "runtime", "test")
JOINED = {"modelVersion", "parent", "artifactId", "description", "properties", "dependencies", xml.Comment}


def parse(text: str) -> xml.Element:
    return xml.fromstring(text.replace(NAMESPACE, ""), xml.XMLParser(target=xml.TreeBuilder(insert_comments=True)))


def load(folder: str) -> xml.Element:
    return parse(tree.read(f"{folder}/pom.xml"))


def save(folder: str, pom: xml.Element) -> None:
    parent = pom.find("parent")
    for old in parent.findall("relativePath"):
        parent.remove(old)
    if "/" in folder:
        xml.SubElement(parent, "relativePath").text = relpath("pom.xml", folder)
    xml.indent(pom)
    text = xml.tostring(pom, "unicode").replace("<project>", f"<project{NAMESPACE}>")
    tree.write(f"{folder}/pom.xml", f'<?xml version="1.0" encoding="UTF-8"?>\n{text}\n')


def join(poms: list[xml.Element], artifact: str, description: str | None, artifacts: dict[str, str]) -> xml.Element:
    """`artifacts` has the new artifact of each old one."""
    joined = xml.Element("project")
    joined.extend([poms[0].find("modelVersion"), poms[0].find("parent")])
    xml.SubElement(joined, "artifactId").text = artifact
    xml.SubElement(joined, "description").text = description or poms[0].findtext("description")
    if len(properties := _properties(poms, artifact)):
        joined.append(properties)
    joined.append(_dependencies(poms, artifact, artifacts))
    for section in (section for pom in poms for section in pom if section.tag not in JOINED):
        if joined.find(section.tag) is not None:
            raise Refusal(f"two poms that become {artifact} have a <{section.tag}>")
        joined.append(section)
    return joined


def _properties(poms: list[xml.Element], artifact: str) -> xml.Element:
    joined = xml.Element("properties")
    for entry in (entry for pom in poms for entry in pom.findall("properties/*")):
        same = None if entry.tag is xml.Comment else joined.find(entry.tag)
        if same is None:
            joined.append(entry)
        elif same.text != entry.text:
            raise Refusal(f"the poms that become {artifact} differ in {entry.tag}")
    return joined


def _dependencies(poms: list[xml.Element], artifact: str, artifacts: dict[str, str]) -> xml.Element:
    """Each dependency once, in its widest scope, with the comments that stood before it."""
    chosen, comments = {}, []
    for entry in (entry for pom in poms for entry in pom.findall("dependencies/*")):
        if entry.tag is xml.Comment:
            comments.append(entry)
            continue
        ours = entry.findtext("groupId") == "larkspur"
        if ours:
            entry.find("artifactId").text = artifacts[entry.findtext("artifactId")]
        key = tuple(entry.findtext(tag) for tag in ("groupId", "artifactId", "type", "classifier"))
        if key in chosen and _terms(chosen[key][-1]) != _terms(entry):
            raise Refusal(f"the poms that become {artifact} differ in the version or exclusions of {key[1]}")
        if not (ours and key[1] == artifact) and (key not in chosen or _scope(entry) < _scope(chosen[key][-1])):
            chosen[key] = [*comments, entry]
        comments = []
    joined = xml.Element("dependencies")
    for entries in sorted(
        chosen.values(), key=lambda each: (_scope(each[-1]), each[-1].findtext("groupId") != "larkspur")
    ):
        joined.extend(entries)
    return joined


def _scope(dependency: xml.Element) -> int:
    return SCOPES.index(dependency.findtext("scope", "compile"))


def _terms(dependency: xml.Element) -> tuple:
    return dependency.findtext("version"), [each.text for each in dependency.findall("exclusions/exclusion/artifactId")]
