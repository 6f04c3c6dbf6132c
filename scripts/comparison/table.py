"""Turns the figures of all runs into a Markdown table, and into a summary of a few lines."""

import statistics
from collections.abc import Iterator
from dataclasses import replace

from .goals import BREAKDOWNS, LINES, MEMORY, MORE, Goal, Line
from .machine import Json
from .plan import Row

# In the summary, a system is its first letter, or else this.
LETTERS = {"ceph-quick": "q", "first": "i", "limit": "L"}
PHASES = ["before", "after", "copying"]


def number(value: float) -> str:
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def brief(value: float) -> str:
    if abs(value) >= 999_500:
        return f"{value / 1e6:.3g}M"
    if abs(value) >= 10_000:
        return f"{value / 1000:.3g}k"
    return f"{value:.0f}" if abs(value) >= 100 else f"{value:.3g}" if abs(value) >= 1 else f"{value:.2g}"


def breakdown(shares: dict[str, float]) -> str:
    return ", ".join(f"{name} {percent:.0f}" for name, percent in shares.items())


def by_name(figures: Json) -> str:
    """Tersely, with those that differ only in their phase together."""
    phases: dict[str, dict[str, str]] = {}
    for figure, value in figures.items():
        if isinstance(value, dict) and figure != "by_minute":
            text = ",".join(f"{name}:{percent}" for name, percent in value.items())
        elif isinstance(value, int | float):
            text = brief(value)
        else:
            continue
        name, _, phase = figure.rpartition("_")
        name, phase = (name, phase) if phase in PHASES else (figure, PHASES[0])
        phases.setdefault(name, {})[phase] = text
    joined = {name: "/".join(texts.get(phase, "") for phase in PHASES).rstrip("/") for name, texts in phases.items()}
    return " ".join(f"{name}={text}" for name, text in joined.items())


class Results:
    def __init__(self, systems: list[str], rows: list[Row]) -> None:
        self.systems, self.rows = systems, rows
        # Each has a system, a row, a run, and either its figures or why it is void.
        self.runs: list[Json] = []

    def add(self, system: str, row: Row, run: int, **outcome: object) -> None:
        self.runs.append({"system": system, "row": str(row), "run": run, **outcome})

    def runs_of(self, system: str, row: Row) -> list[Json]:
        return [run for run in self.runs if (run["system"], run["row"]) == (system, str(row.on(system)))]

    def is_void(self, system: str, row: Row) -> bool:
        return any("void" in run for run in self.runs_of(system, row))

    def values(self, system: str, row: Row, figure: str) -> list[float]:
        # Leaving out a run that failed would flatter the rest.
        runs = [] if self.is_void(system, row) else self.runs_of(system, row)
        return [run["figures"][figure] for run in runs if run["figures"].get(figure) is not None]

    def median(self, system: str, row: Row, line: Line) -> float | None:
        values = self.values(system, row, line.figure)
        if not values:
            return None
        # A bound must hold in every run.
        return max(values) if line is MEMORY else statistics.median(values)

    def verdicts(self, row: Row, line: Line) -> Iterator[tuple[Goal, float, bool]]:
        """For each goal that can be judged: the goal, Kelpie's figure or ratio, and whether it is met."""
        ours = self.median("kelpie", row, line)
        for goal in line.goals:
            theirs = self.median(goal.other, replace(row, name=goal.row or row.name), line) if goal.other else 1
            applies = goal.tmpfs in (None, row.setup.tmpfs) and goal.gbit in (None, row.setup.gbit)
            applies &= goal.quartered in (None, row.setup.quartered) and goal.capped in (None, row.setup.capped)
            if ours is not None and theirs and applies:
                ratio = ours / theirs
                yield goal, ratio, ratio >= goal.limit if line.better == MORE else ratio <= goal.limit

    def nearness(self, row: Row, line: Line) -> str:
        """How many times better than Kelpie's figure the limit is."""
        ours, limit = (self.median(system, row, line) for system in ("kelpie", "limit"))
        if not ours or not limit:
            return ""
        return f"{number(limit / ours if line.better == MORE else ours / limit)}×"

    def cell(self, system: str, row: Row, line: Line) -> str:
        values = self.values(system, row, line.figure)
        if not values:
            return "**void**" if self.is_void(system, row) else ""
        worst = f" ({number(min(values) if line.better == MORE else max(values))})" if len(values) > 1 else ""
        return number(statistics.median(values)) + worst

    def markdown(self) -> str:
        def judgement(line: Line, goal: Goal, ratio: float, is_met: bool) -> str:
            limit = f"{'≥' if line.better == MORE else '≤'} {number(goal.limit)}"
            against = f"{number(ratio)}× {goal.row or goal.other}, for {limit}" if goal.other else limit
            return f"{against}: {'met' if is_met else '**missed**'}"

        systems = [system for system in self.systems if any(run["system"] == system for run in self.runs)]
        table = [
            ["Row", "Measure", *map(str.title, systems), "From the limit", "Goals"],
            ["---", "---", *["--:"] * (len(systems) + 1), "---"],
        ]
        for row in self.rows:
            name = f"`{row}`"
            for line in [*LINES[row.name], MEMORY]:
                if any(cells := [self.cell(system, row, line) for system in systems]):
                    goals = "; ".join(judgement(line, *verdict) for verdict in self.verdicts(row, line))
                    table.append([name, line.title, *cells, self.nearness(row, line), goals])
                    name = ""
        voids = [
            f"**Void:** {run['system']}, run {run['run']}, {run['row']}: {run['void']}"
            for run in self.runs
            if "void" in run
        ]
        return "\n\n".join([as_markdown(table), *self.breakdown_tables(), *self.minute_tables(), *voids])

    def breakdown_tables(self) -> Iterator[str]:
        """Shares have no median that adds up, so each run has its own."""
        for run in self.runs:
            figures = run.get("figures", {})
            lines = [
                [title, *(breakdown(figures.get(f"{name}_{phase}", {})) for phase in PHASES)]
                for name, title in BREAKDOWNS.items()
                if any(f"{name}_{phase}" in figures for phase in PHASES)
            ]
            if lines:
                head = [f"Run {run['run']} of {run['system']}'s `{run['row']}`, %", *map(str.title, PHASES)]
                yield as_markdown([head, ["---"] * len(head), *lines])

    def by_name(self) -> str:
        """Every figure of every run, for where only the end of the output is kept."""
        lines = [
            f"{run['system']} {run['row']}, seed {run['run']}: "
            + (f"VOID: {run['void']}" if "void" in run else by_name(run["figures"]))
            for run in self.runs
        ]
        return "\n".join([f"Phases are {'/'.join(PHASES)}.", *lines, self.last_line()])

    def minute_tables(self) -> Iterator[str]:
        for run in self.runs:
            if series := run.get("figures", {}).get("by_minute"):
                lines = [
                    [str(minute), *map(number, values)]
                    for minute, values in enumerate(zip(*series.values(), strict=True), 1)
                ]
                head = [f"Minute of {run['system']}'s `{run['row']}`", *series]
                yield as_markdown([head, ["--:"] * len(head), *lines])

    def summary(self) -> str:
        """For where only the end of the output is kept."""
        letters = {system: LETTERS.get(system, system[0]) for system in self.systems}

        def entry(row: Row, line: Line) -> str:
            medians = {system: self.median(system, row, line) for system in self.systems}
            figures = [letters[system] + brief(value) for system, value in medians.items() if value is not None]
            marks = [
                f"{brief(ratio) + 'x' + letters[goal.other] if goal.other else ''}"
                f"{line.better[0]}{brief(goal.limit)}{'+' if is_met else '!'}"
                for goal, ratio, is_met in self.verdicts(row, line)
            ]
            return " ".join([str(line.short), *figures, *marks]) if figures else ""

        legend = ", ".join(f"{letter} {system}" for system, letter in letters.items())
        lines = [f"Medians of {legend}. Goals: + met, ! missed."]
        for row in self.rows:
            entries = [entry(row, line) for line in LINES[row.name] if line.short]
            if any(entries):
                lines.append(f"{row} ({len(self.runs_of(self.systems[0], row))}): " + "; ".join(filter(None, entries)))
        if sized := [row for row in self.rows if self.median("kelpie", row, MEMORY) is not None]:
            largest = max(sized, key=lambda row: self.median("kelpie", row, MEMORY) or 0)
            lines.append(f"most memory, in {largest}: {entry(largest, MEMORY)}")
        voids = {(run["system"], run["row"]): run["void"] for run in self.runs if "void" in run}
        lines += [f"VOID {system} {row}: {' '.join(why.split())[:120]}" for (system, row), why in voids.items()]
        return "\n".join([*lines, self.last_line()])

    def last_line(self) -> str:
        """The first figure of each row, for the first system."""

        def first_figure(row: Row) -> str:
            value = self.median(self.systems[0], row, [*LINES[row.name], MEMORY][0])
            return "none" if value is None else number(value).replace(",", "")

        return " ".join([f"{self.systems[0]}:", *(f"{row}={first_figure(row)}" for row in self.rows)])


def as_markdown(table: list[list[str]]) -> str:
    return "\n".join(f"| {' | '.join(cells)} |" for cells in table)
