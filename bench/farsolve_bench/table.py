"""Results as Markdown, for the terminal and for docs/."""

import sys
from dataclasses import dataclass, field


@dataclass
class Table:
    title: str
    rows: list[dict[str, str]] = field(default_factory=list)
    passed: bool = True  # for the benchmarks that also judge

    def add(self, row: dict[str, str]) -> None:
        """Shows the row at once too: a long benchmark that fails late should not lose its early runs."""
        print("; ".join(f"{name}: {value}" for name, value in row.items()), file=sys.stderr, flush=True)
        self.rows.append(row)

    def __str__(self) -> str:
        names = list(dict.fromkeys(name for row in self.rows for name in row))
        cells = [names, *([row.get(name, "") for name in names] for row in self.rows)]
        widths = [max(map(len, column)) for column in zip(*cells)]
        cells.insert(1, ["-" * width for width in widths])
        lines = ["| " + " | ".join(map(str.ljust, row, widths)) + " |" for row in cells]
        return "\n".join([self.title, "", *lines, ""])
