"""Holds records against the promises. It starts nothing, and shares no code with what made them.

A rule is a function of one cluster's `History`. It yields once for each piece of evidence: `None`
where the promise held, and a description where it did not.
"""

from . import answers, availability, messages, order, outside, reads, requests
from .history import History
from .observed import observed, together

RULES = {
    "saved": ("1: a saved request is never lost", requests.saved),
    "all-or-nothing": ("1: the closing books are exactly the settled trades", requests.all_or_nothing),
    "refused": ("1: a refused or failed request has no effect", requests.refused_is_absent),
    "one-answer": ("1: a key has one answer", requests.one_answer),
    "right-answer": ("1: each call's answer is the right one", requests.right_answer),
    "numbers": ("1: a counter skips and repeats nothing", outside.numbers),
    "one-hash": ("2: a batch has one hash everywhere", order.one_hash),
    "real-time": ("2: batches follow real time", order.real_time),
    "replay": ("2: a replay gives the same hashes", together(order.replay, observed("replay"))),
    "signed": ("2: keys and receipts bear out the history, and false ones do not", observed("signed")),
    "store": ("2: the shared store alone bears out every receipt", observed("store")),
    "own-hashes": ("2: every replica knows its past hashes", observed("own-hashes")),
    "notices": ("3: messages arrive once, in order", together(messages.once_in_order, observed("notices"))),
    "delayed": ("3, 5: messages to an unreachable kernel arrive later", messages.delayed),
    "incidents": ("1, 3: dead letters stay listed, and faults add none and stall nothing", observed("incidents")),
    "events": ("3, 4: events come once, in order, from any node", together(outside.events, observed("events"))),
    "calls-out": ("1, 4: a call to the outside has one key and one answer", outside.calls),
    "committed-reads": ("4: a read shows only whole, committed trades", reads.committed),
    "fresh-reads": ("4: a plain read is linearizable", reads.fresh),
    "named-batch": ("4: a read reflects the batch that it names", reads.named_batch),
    "no-majority": ("5: without a majority, input is refused", availability.shut("no-majority")),
    "no-agreement": ("5: without an agreed hash, nothing leaves", availability.shut("no-agreement")),
    "halts": ("5: a diverged replica halts and is reported", observed("halts")),
    "only-diverged": ("5: no sound replica is called diverged", availability.only_diverged),
    "repair": ("a halted replica can be repaired", observed("repair")),
    "bad-disks": ("an empty or old disk does not vote, and catches up", availability.shut("bad-disks")),
    "damage": ("a damaged disk is repaired from peers", observed("damage")),
    "lost-disks": ("with most disks lost, a kernel is shut until vouched for", availability.shut("lost-disks")),
    "failed-sync": ("a failed sync stops the node", observed("failed-sync")),
    "moves": ("replicas move, and nodes join and leave, through crashes", observed("moves")),
    "heals": ("a dead node is healed around", observed("heals")),
    "upgrades": ("an upgrade or rollback that is confirmed holds everywhere", observed("upgrades")),
    "tokens": ("a revoked or false token has no effect, also after a crash", observed("tokens")),
    "pauses": ("a paused vat stays so through a crash", observed("pauses")),
    "clocks": ("one wrong clock changes nothing", together(answers.times, observed("clocks"))),
    "goes-on": ("a majority goes on alone", observed("goes-on")),
    "recovers": ("all recovers once faults end", together(availability.story_ends, observed("recovers"))),
    "stays-up": ("no node stops by itself", observed("stays-up")),
    "at-rest": ("an idle kernel writes nothing", observed("at-rest")),
    "no-silence": ("no request waits for ever", answers.no_silence),
    "shape": ("answers and errors have the documented form", answers.shape),
    "load": ("tidewater load finds nothing wrong", observed("load")),
    "key-rules": ("keys conflict, expire and are scoped as documented", observed("key-rules")),
    "tidewater": ("Tidewater's edge cases", observed("tidewater")),
    "http": ("odd and wrong requests", observed("http")),
    "commands": ("commands and their exit statuses", observed("commands")),
}


def weigh(name, histories):
    """A rule's count of evidence, and its complaints. To have had no evidence is a complaint."""
    evidence, complaints = 0, []
    for history in histories:
        try:
            for complaint in RULES[name][1](history):
                evidence += 1
                if complaint:
                    complaints.append(f"{history.name}: {complaint}")
        except (KeyError, TypeError) as error:
            complaints.append(f"{history.name}: an answer lacks what this rule needs: {error!r}")
    return evidence, complaints if evidence or complaints else ["never exercised"]


__all__ = ["RULES", "History", "weigh"]
