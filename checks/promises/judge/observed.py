"""Rules whose evidence is an expected value, taken from the documents, beside an observed one."""

import itertools
import json


def matches(expected, seen):
    """An expected object names only the members that matter."""
    if isinstance(expected, dict):
        if "one of" in expected:
            return seen in expected["one of"]
        return isinstance(seen, dict) and all(name in seen and matches(value, seen[name]) for name, value in expected.items())
    if isinstance(expected, list):
        return isinstance(seen, list) and len(seen) == len(expected) and all(map(matches, expected, seen))
    return expected == seen


def observed(promise):
    def rule(history):
        for each in history.of["observation"]:
            if each["promise"] == promise:
                yield None if matches(each["expected"], each["observed"]) else (
                    f"[{history.scene(each['at'])}] {each['what']}: expected {json.dumps(each['expected'])}, saw {json.dumps(each['observed'])}"
                )

    return rule


def together(*rules):
    return lambda history: itertools.chain.from_iterable(rule(history) for rule in rules)
