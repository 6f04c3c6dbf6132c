"""What happens when. Every machine follows it by its own clock, so none needs to hear from another."""

from dataclasses import dataclass

# Every act lasts a multiple of this, and figures are kept for each such stretch.
INTERVAL = 10
# For the frozen host and the rack.
ABSENT_SECONDS = 30
FAULTS = ("freeze", "destroy", "rack", "power")
# Their victims never return.
FOR_GOOD = ("destroy", "power")
# All guests starting in one second would be a fault of its own.
WHOLE_DAY = (
    "rise:10:0.25,rise:10:0.5,rise:10:0.75,steady:300,freeze:70,destroy:80,rack:70,power:120,overload:30:1.5,calm:10"
)


@dataclass(frozen=True)
class Act:
    """One that is named after a fault begins with it."""

    name: str
    # In seconds from the start.
    begin: int
    end: int
    # Of the rate.
    multiple: float


def parse_acts(text: str) -> list[Act]:
    acts: list[Act] = []
    for words in text.split(","):
        name, seconds, *multiple = words.split(":")
        if int(seconds) <= 0 or int(seconds) % INTERVAL or len(multiple) > 1:
            raise ValueError(words)
        begin = acts[-1].end if acts else 0
        acts.append(Act(name, begin, begin + int(seconds), float(*multiple or ["1"])))
    return acts


def time_of(acts: list[Act], name: str | None) -> int | None:
    return next((act.begin for act in acts if act.name == name), None)
