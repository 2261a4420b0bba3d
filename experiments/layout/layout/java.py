"""As much of the syntax of Java and Protocol Buffers as renaming needs."""

import re
from collections.abc import Callable

COMMENT = r"//[^\n]*|/\*.*?\*/"
LITERAL = r'"""(?:\\.|[^\\])*?"""|"(?:\\.|[^"\\\n])*"|' + r"'(?:\\.|[^'\\\n])+'"
NOT_CODE = re.compile(f"(?P<comment>{COMMENT})|{LITERAL}", re.S)
TYPE = re.compile(r"\b(?:class|interface|record|enum|message) (\w+)")


def code_of(text: str) -> str:
    """The text with blanks in place of its comments and literals, so that positions stay the same."""
    return NOT_CODE.sub(lambda found: " " * len(found[0]), text)


def outside_literals(text: str, change: Callable[[str], str]) -> str:
    parts, start = [], 0
    for found in NOT_CODE.finditer(text):
        if not found["comment"]:
            parts += [change(text[start : found.start()]), found[0]]
            start = found.end()
    return "".join(parts) + change(text[start:])


def package_of(text: str) -> str:
    found = re.search(r"^package ([\w.]+);", text, re.M)
    return found[1] if found else ""


def imports_of(text: str) -> list[str]:
    return re.findall(r"^import (?:static )?([\w.]+);", text, re.M)


def types_of(text: str) -> set[str]:
    return set(TYPE.findall(code_of(text)))


def words_of(text: str) -> set[str]:
    """The names that the code uses without a qualifier."""
    return set(re.findall(r"(?<![.\w])[A-Z]\w*", code_of(text)))


def add_import(text: str, name: str) -> str:
    """The formatter sorts it into its place."""
    return re.sub(r"^(?=import )", f"import {name};\n", text, count=1, flags=re.M)


def make_public(text: str) -> str:
    """Makes each type and member public that has no modifier of access."""
    code = code_of(text)
    header = max(found.end() for found in re.finditer(r"^(package|import) .*;", code, re.M))
    for position in sorted(_package_private(code, header, len(code)), reverse=True):
        text = text[:position] + "public " + text[position:]
    return text


def _package_private(code: str, start: int, end: int):
    annotations = re.compile(r"\s*(?:@(?!Nullable)[\w.]+(?:\([^)]*\))?\s+)*")
    while (start := annotations.match(code, start).end()) < end:
        body, stop = _extent(code, start)
        head = code[start : body or stop]
        if not re.match(r"(public|protected|private)\b|(static\s*)?$", head):
            yield start
        if body and re.search(r"\b(class|record) ", head) and not head.startswith("private"):
            yield from _package_private(code, body + 1, stop - 1)
        start = stop


def _extent(code: str, start: int) -> tuple[int | None, int]:
    """Where the body of the declaration opens, if it has one, and where the declaration ends."""
    depth, body, assigned = 0, None, False
    for position in range(start, len(code)):
        char = code[position]
        assigned |= char == "=" and depth == 0
        if char == "{" and depth == 0 and not assigned:
            body = position
        depth += (char in "({") - (char in ")}")
        if depth == 0 and (char == ";" or (char == "}" and body)):
            return body, position + 1
    raise ValueError("a declaration has no end")
