"""What each design gained in a run with `mix`: python3 bench/switches.py load-NAME-*.json"""

import json
import math
import sys
from collections import Counter, defaultdict

NAMES = ["beat2", "nospare", "nostandby", "inline", "awake", "prio", "slice", "nozeros"]
SHARES = [0.5, 0.9, 0.97, 0.99]


def draw(slot):
    mask = 2**64 - 1
    bits = slot * 0x9E3779B97F4A7C15 & mask
    bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9 & mask
    bits = ((bits ^ bits >> 27) * 0x94D049BB133111EB & mask) >> 32
    return bits & 0xF9 | [0, 2, 4][(bits >> 8) % 3]


def quantile(counts, share):
    left = share * sum(counts.values())
    for micros in sorted(counts):
        left -= counts[micros]
        if left <= 0:
            return micros / 1000


def fit(rows, values):
    size = len(rows[0])
    table = [
        [sum(r[i] * r[j] for r in rows) for j in range(size)]
        + [float(i == j) for j in range(size)]
        + [sum(r[i] * v for r, v in zip(rows, values))]
        for i in range(size)
    ]
    for i in range(size):
        table[i] = [it / table[i][i] for it in table[i]]
        for j in set(range(size)) - {i}:
            table[j] = [a - table[j][i] * b for a, b in zip(table[j], table[i])]
    gains = [row[-1] for row in table]
    misses = [v - sum(g * x for g, x in zip(gains, r)) for r, v in zip(rows, values)]
    variance = sum(it**2 for it in misses) / (len(rows) - size)
    return [(gains[i], math.sqrt(variance * table[i][size + i])) for i in range(size)]


reports = [json.load(open(name)) for name in sys.argv[1:]]
seconds = defaultdict(Counter)
for report in reports:
    for number, second in enumerate(report["seconds"]):
        seconds[number].update(dict(map(tuple, second["histogram"])))
numbers = sorted(seconds)[3:]
rows = []
for number in numbers:
    began = reports[0]["started_at_ms"] / 1000 + number
    drawn = [draw(int(began + part / 20 + 0.03) // 2) for part in range(20)]
    rows.append([1] + [sum(it >> bit & 1 for it in drawn) / 20 for bit in range(8)])
for share in SHARES:
    logs = [math.log(quantile(seconds[number], share)) for number in numbers]
    # The hosts' own drift is taken out by one further term for each 30 seconds.
    spells = range(1, len(rows) // 30)
    drift = [[(n // 30 == it) - 30 / len(rows) for it in spells] for n in range(len(rows))]
    (base, _), *gains = fit([a + b for a, b in zip(rows, drift)], logs)
    words = (f"{n} {100 * math.expm1(g):+.0f}±{100 * e:.0f}%" for n, (g, e) in zip(NAMES, gains))
    print(f"p{share * 100:.0f}: {math.exp(base):.1f} ms with none;", ", ".join(words))
