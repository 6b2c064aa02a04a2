"""What a process uses, read from /proc."""

import bisect
import collections
import contextlib
import os
import threading
import time
from pathlib import Path

SAMPLE_PERIOD_S = 0.1


class RigError(Exception):
    """There are no figures, and this is why."""


class Meter:
    """One process's CPU time and memory, sampled while it lives so that any span can be looked up afterwards."""

    def __init__(self, pid):
        self.proc = Path(f"/proc/{pid}")
        self.times, self.cpu_s, self.resident_mib = [], [], []
        threading.Thread(target=self._sample, daemon=True).start()

    def _sample(self):
        with contextlib.suppress(OSError):
            while (fields := (self.proc / "stat").read_text().rpartition(")")[2].split())[0] != "Z":
                self.cpu_s.append((int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"))
                self.resident_mib.append(int(fields[21]) * os.sysconf("SC_PAGE_SIZE") >> 20)
                self.times.append(time.time())
                time.sleep(SAMPLE_PERIOD_S)

    def cpu_s_between(self, start: float, end: float) -> float:
        return self._cpu_s_at(end) - self._cpu_s_at(start)

    def _cpu_s_at(self, moment):
        after = bisect.bisect(self.times, moment)
        if after in (0, len(self.times)):
            return self.cpu_s[-1 if after else 0]
        (t0, t1), (c0, c1) = self.times[after - 1 : after + 1], self.cpu_s[after - 1 : after + 1]
        return c0 + (c1 - c0) * (moment - t0) / (t1 - t0)

    def cpu_ns_by_thread(self) -> collections.Counter[str]:
        """What its living threads have used so far. Those of a pool are added up."""
        used: collections.Counter[str] = collections.Counter()
        for thread in self.proc.glob("task/*"):
            with contextlib.suppress(OSError):
                name = (thread / "comm").read_text().rstrip("\n-0123456789")
                used[name] += int((thread / "schedstat").read_text().split()[0])
        return used

    def memory_mib_between(self, start, end):
        """The most that was resident."""
        span = self.resident_mib[bisect.bisect(self.times, start) : bisect.bisect(self.times, end)]
        return max(span, default=0)

    def peak_memory_mib(self):
        return self._figure("status", "VmHWM:") // 1024

    def bytes_written_to_disk(self):
        return self._figure("io", "\nwrite_bytes:")

    def _figure(self, file, label):
        try:
            return int((self.proc / file).read_text().split(label)[1].split()[0])
        except (OSError, IndexError):
            raise RigError("a node ended during the run") from None
