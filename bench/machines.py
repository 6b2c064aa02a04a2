"""What each machine of a fleet spends its time on: readings on the machine, and the figures that a report makes of them."""

import contextlib
import fcntl
import json
import os
import re
import socket
from collections import Counter
from pathlib import Path
from typing import Any

SIOCGIFADDR = 0x8915
TICKS_PER_S = 100
STAGES = ("door", "gathering", "saving", "running", "gate")

Figures = dict[str, Any]


def device_of(address: str) -> str:
    """The network interface that has an address."""
    wanted, asker = socket.inet_aton(socket.gethostbyname(address)), socket.socket()
    for _, name in socket.if_nameindex():
        with contextlib.suppress(OSError):
            if fcntl.ioctl(asker, SIOCGIFADDR, name.encode().ljust(40, b"\0"))[20:24] == wanted:
                return name
    return "lo"


def totals(pid: int, device: str) -> Figures:
    """The running totals of a machine, and of one process on it. Times are in ticks."""
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    lines = map(str.split, Path("/proc/net/dev").read_text().splitlines())
    counts = next(words for words in lines if words[0] == f"{device}:")
    threads: Counter[str] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        name, fields = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
        threads[name.rstrip("-0123456789")] += sum(map(int, fields.split()[11:13]))
    user, system = map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13])
    return {
        "all": sum(ticks),
        "busy": sum(ticks) - ticks[3] - ticks[4],
        "disk": ticks[4],
        "stolen": ticks[7],
        "user": user,
        "system": system,
        "threads": threads,
        "in": int(counts[2]),
        "out": int(counts[10]),
        "bytes_out": int(counts[9]),
        "mib": int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
        >> 20,
    }


def counters(metrics: str) -> dict[str, float]:
    """A node's counters, by their names and labels without `crank_`."""
    found = re.findall(r"^crank_(\w+_(?:total|sum|count)(?:\{.*\})?) (\S+)$", metrics, re.M)
    return {name: float(value) for name, value in found if float(value)}


class Span:
    """The readings of one machine between two moments."""

    def __init__(self, file: Path, start: float, end: float) -> None:
        lines = (json.loads(line) for line in file.read_text().splitlines() if line.endswith("}"))
        self._machine = file.stem.split("-", 2)[2]
        self._lines: list[Figures] = [line for line in lines if start <= line["at"] <= end]

    def is_measured(self) -> bool:
        return len(self._lines) > 1

    def figures(self) -> Figures:
        cores = {
            name: self._rate(name) / TICKS_PER_S
            for name in ("all", "busy", "disk", "stolen", "user", "system")
        }
        threads = {
            name: self._rate(name, "threads") / TICKS_PER_S for name in self._lines[-1]["threads"]
        }
        uses = {
            "computing": cores["user"],
            "system_calls": cores["system"],
            # Interrupts, and other processes. On a virtual network, that is mostly its tunnel.
            "others": cores["busy"] - cores["stolen"] - cores["user"] - cores["system"],
            "stolen": cores["stolen"],
            "disk": cores["disk"],
            "idle": cores["all"] - cores["busy"] - cores["disk"],
        }
        stages = {
            stage: self._mean_ms("stage_duration_seconds", f'{{stage="{stage}"}}')
            for stage in STAGES
        }
        return {
            "machine": self._machine,
            "cores": round(cores["busy"], 3),
            "cores_by_use": {use: round(part, 2) for use, part in uses.items()},
            "threads": {name: round(part, 2) for name, part in threads.items() if part >= 0.01},
            "packets_in": round(self._rate("in")),
            "packets_out": round(self._rate("out")),
            "kib_out": round(self._rate("bytes_out") / 1024),
            "batches": round(self._rate("batches_total", "counters")),
            "deliveries": round(self._rate("deliveries_total", "counters")),
            "stage_ms": {stage: mean for stage, mean in stages.items() if mean is not None},
            "sync_ms": self._mean_ms("log_sync_seconds"),
            "mib": max(line["mib"] for line in self._lines),
        }

    def _rate(self, figure: str, group: str | None = None) -> float:
        readings = [
            (line["at"], line[group] if group else line)
            for line in self._lines
            if not group or group in line
        ]
        if len(readings) < 2:
            return 0
        (start, first), (end, last) = readings[0], readings[-1]
        return float((last.get(figure, 0) - first.get(figure, 0)) / (end - start))

    def _mean_ms(self, histogram: str, labels: str = "") -> float | None:
        seconds, count = (
            self._rate(f"{histogram}_{part}{labels}", "counters") for part in ("sum", "count")
        )
        return round(1000 * seconds / count, 2) if count > 0 else None


def spread(machines: list[Figures]) -> Figures:
    """The median, the 90th percentile and the highest of each figure, each taken by itself."""
    found: Figures = {}
    for name in dict.fromkeys(name for machine in machines for name in machine):
        values = [machine[name] for machine in machines if machine.get(name) is not None]
        if values and isinstance(values[0], dict):
            found[name] = spread(values)
        elif values and not isinstance(values[0], str):
            values.sort()
            found[name] = [values[len(values) // 2], values[len(values) * 9 // 10], values[-1]]
    return found
