"""Writes docs/reference from the program's --help, the Python package and docs/openapi.yaml."""

import dataclasses
import inspect
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import yaml  # type: ignore[import]

import farsolve

from .command import Json, program
from .manual import manual_of

DOCS = Path(__file__).parents[3] / "docs"


def _commands() -> Iterator[str]:
    yield "# The command line"
    yield ("The options of `farsolve` itself go with every command. [The guide](../submitting.md) has the "
           "exit codes, and says what an id means.")
    for manual in manual_of(str(program())).walk():
        name = " ".join(["farsolve", *manual.command[1:]])
        text = re.sub(r"^  -h,--help .*\n", "", manual.text, flags=re.MULTILINE)
        text = re.sub(r"\nOptions:\n(?=\n|$)| +$", "", text, flags=re.MULTILINE)
        # The program lists these in the order of their addresses in memory.
        text = re.sub(r"(?<=Excludes: )-\S+( -\S+)*", lambda names: " ".join(sorted(names[0].split())), text)
        yield f"## {name}\n\n```text\n{text.strip()}\n```"


def _call(name: str, function: Callable[..., Any]) -> Iterator[str]:
    """Without the types, whose aliases Python would spell out."""
    parameters = [each.replace(annotation=each.empty)
                  for each in inspect.signature(function).parameters.values() if each.name != "self"]
    yield f"```text\n{name}{inspect.Signature(parameters)}\n```"
    summary, _, details = (inspect.getdoc(function) or "").partition("\n\n")
    yield summary
    if details:
        yield f"```text\n{details}\n```"


def _class(kind: type) -> Iterator[str]:
    if dataclasses.is_dataclass(kind):
        yield inspect.getdoc(kind) or ""
        names = [field.name for field in dataclasses.fields(kind) if not field.name.startswith("_")]
        yield "Its fields are " + ", ".join(f"`{name}`" for name in names) + "."
    else:
        yield from _call(kind.__name__, kind) if kind is farsolve.Client else [inspect.getdoc(kind) or ""]
    for name, member in vars(kind).items():
        if not name.startswith("_") and member.__doc__ and inspect.isfunction(member):
            yield from _call(f"{kind.__name__.lower()}.{name}", member)


def _python() -> Iterator[str]:
    yield "# The Python package"
    yield "[The guide](../libraries.md) shows it in use. The package is typed, so your editor knows the rest."
    errors = ["| error | is also | |", "|---|---|---|"]
    for name in farsolve.__all__:
        thing = getattr(farsolve, name)
        if inspect.isfunction(thing):
            yield from [f"## {name}", *_call(f"farsolve.{name}", thing)]
        elif not issubclass(thing, Exception):
            yield from [f"## {name}", *_class(thing)]
        elif issubclass(thing, farsolve.Error):
            bases = ", ".join(f"`{base.__name__}`" for base in thing.__bases__)
            errors.append(f"| `{name}` | {bases} | {thing.__doc__} |")
    yield from ["## Errors", "\n".join(errors)]


def _http() -> Iterator[str]:
    specification = yaml.safe_load((DOCS / "openapi.yaml").read_text())

    def followed(node: Json) -> Json:
        kind, _, name = node.get("$ref", "").removeprefix("#/components/").partition("/")
        return specification["components"][kind][name] if name else node

    yield "# The HTTP API"
    yield "[The guide](../http.md) solves a system with it. [openapi.yaml](../openapi.yaml) has every field."
    yield specification["info"]["description"].strip()
    rows = ["| request | query | |", "|---|---|---|"]
    for path, operations in specification["paths"].items():
        for method, operation in operations.items():
            if method != "parameters":
                names = [followed(parameter)["name"] for parameter in operation.get("parameters", [])]
                query = ", ".join(f"`{name}`" for name in names)
                rows.append(f"| `{method.upper()} {path}` | {query} | {operation['summary'].strip()} |")
    yield from ["## Requests", "\n".join(rows), "## Errors"]
    yield "An error's body is a JSON object with a `code`, and a `message` that says what to do."
    yield specification["components"]["responses"]["Error"]["description"].strip()


def pages() -> dict[Path, str]:
    notice = "<!-- Written by scripts/reference. Change the source, and run that. -->"
    paragraphs = {"commands.md": _commands(), "python.md": _python(), "http.md": _http()}
    return {DOCS / "reference" / name: "\n\n".join([notice, *page]) + "\n"
            for name, page in paragraphs.items()}


if __name__ == "__main__":
    for file, text in pages().items():
        file.write_text(text)
