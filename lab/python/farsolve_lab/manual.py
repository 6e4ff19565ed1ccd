"""What a program's --help says of it, be it written with CLI11 or with argparse."""

import functools
import re
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass


@dataclass(frozen=True)
class Manual:
    command: tuple[str, ...]
    text: str

    @property
    def options(self) -> set[str]:
        """Those that are defined, and not those that a description mentions."""
        definitions = re.findall(r"^  (-\S.*?)(?:  |$)", self.text, re.MULTILINE)
        return {option for definition in definitions
                for option in re.findall(r"(?:^|, ?)(--?[\w-]+)", definition)}

    @property
    def subcommands(self) -> list[str]:
        if choices := re.search(r"\s\{([\w,-]+)\}\s+\.\.\.", self.text.partition("\n\n")[0]):
            return choices[1].split(",")
        lists = re.findall(r"^(?:Subcommands|Commands for \w+):\n((?:  .*\n)+)", self.text, re.MULTILINE)
        return re.findall(r"^  ([\w-]+)", "".join(lists), re.MULTILINE)

    def of(self, subcommand: str) -> "Manual":
        return manual_of(*self.command, subcommand)

    def walk(self) -> Iterator["Manual"]:
        yield self
        for subcommand in self.subcommands:
            yield from self.of(subcommand).walk()


@functools.cache
def manual_of(*command: str) -> Manual:
    return Manual(command, subprocess.check_output([*command, "--help"], text=True))
