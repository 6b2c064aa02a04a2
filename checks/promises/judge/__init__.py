"""Holds records against the promises. It starts nothing, and shares no code with what made them.

A rule is a function of one cluster's `History`. It yields once for each piece of evidence: `None`
where the promise held, and a description where it did not.
"""

from functools import partial

from . import answers, availability, clearing, hard, lockers, messages, order, outside, purses, reads, requests, scopes, serial, survival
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
    "lost-disks": ("with most disks lost, a kernel is shut until it is recovered", availability.shut("lost-disks")),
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
# The hard cases are part of the full run only.
HARD_RULES = {
    "sagas": ("1: a saga is whole if it succeeds, and undone if it fails", hard.sagas("teller")),
    "typescript": ("1: so is one in TypeScript", hard.sagas("clerk")),
    "short-keys": ("1: a key has one answer to the end of its window", hard.short_keys),
    "late-copies": ("1: a copy that waits beyond the key window has no effect", together(hard.late_copies, observed("late-copies"))),
    "split-books": ("1: a trade between split firms is whole or absent", hard.split_books),
    "split-reads": ("4: reads of a firm that splits by itself are linearizable", hard.split_reads),
    "frozen-firms": ("a pause stops a split firm's branches too", together(hard.frozen_firms, observed("frozen-firms"))),
    "commands-once": ("an operator's command takes effect once, and never late", together(hard.commands_once, observed("commands-once"))),
    "rollbacks": ("a rollback misreads no message in flight", together(hard.rollbacks, observed("rollbacks"))),
    "replaced": ("a machine that was replaced never serves again", observed("replaced")),
    "full-disks": ("full disks refuse input, and spoil no log", availability.shut("full-disks")),
    "costly-floods": ("3: a costly flood arrives in order, and neighbours have turns", observed("costly-floods")),
    "recoveries": ("after a recovery across a gap, new requests are right", together(hard.after_a_recovery, observed("recoveries"))),
    "losses": ("a recovery repeats no step, and cuts no saga in two", together(hard.under_way, observed("losses"))),
    "large-floods": ("3: large one-way messages arrive once and in order, whoever is killed", observed("large-floods")),
    "dead-machines": ("beside a dead machine others restart, and an old disk still cannot vote", availability.shut("dead-machines")),
    "detours": ("calls and messages go round links that stay cut", observed("detours")),
    "outages": ("a dead kernel holds up a bounded number of trades, and no others", observed("outages")),
    "true-status": ("a follower that is cut off says so", observed("true-status")),
    "cancels": ("each answer to a cancel is true, and a refused one cancels nothing", together(clearing.cancels, observed("cancels"))),
    "still-running": ("1: a request that still runs gets 202, and ends with one answer", together(clearing.followed_to_the_end, observed("still-running"))),
    "purse-books": ("1: purses own just what the answers add up to, with no hold", purses.books),
    "plans": ("1: a plan never stalls, and fails only if it says so or is cancelled", purses.outcomes),
    "transfers": ("a transfer is refused only if it is short, and not before its deadline", together(purses.refusals, observed("transfers"))),
    "lines": ("changes that wait for funds get them in order, and hold nothing", observed("lines")),
    "conditions": ("a wait ends once its condition holds, or else at its timeout", together(purses.conditions, observed("conditions"))),
    "look-ups": ("a key finds its call's answer, also after its window", clearing.look_ups),
    "feeds": ("a firm's feed has each settlement once, from any node", together(clearing.feeds, observed("feeds"))),
    "closes": ("at a close every asset adds up", together(clearing.closes, observed("closes"))),
}
# These judge the lockers' clusters, where nobody trades.
LOCKER_RULES = {
    "destroys": ("nothing that a destroyed actor leaves reaches its successor", together(lockers.destroys, observed("destroys"))),
    "remedies": ("each remedy for an incident does what it says, once", together(lockers.remedies, observed("remedies"))),
    "versions": ("the right version runs, and old code loses nothing of the new", together(lockers.versions, observed("versions"))),
    "restores": ("a restore has all from before its export, and runs the rest once", together(partial(lockers.errands, promise="restores"), partial(lockers.payments, promise="restores"), observed("restores"))),
    "builds": ("an upgrade of the format loses, repeats and alters nothing", together(partial(lockers.errands, promise="builds"), observed("builds"))),
    "repairs": ("the repair of lost batches needs consent, and repeats nothing", together(partial(lockers.payments, promise="repairs"), observed("repairs"))),
    "scopes": ("a client reaches just what its scopes name, and only its own requests", together(scopes.scopes, observed("scopes"))),
    "roles": ("every route refuses the roles that may not use it", scopes.roles),
}
# These judge the scribes' clusters.
SCRIBE_RULES = {
    "transactions": ("1, 3: a transaction of any shape is whole, in program order, with one answer", together(serial.whole, survival.kept_answers, observed("transactions"))),
    "serial-order": ("1, 4: transactions and reads have one order, which agrees with real time", serial.serial_order),
    "one-time": ("a transaction reads one time, which never goes back, and no timer is early", serial.one_time),
    "redo": ("after a recovery each request keeps its answer, is lost, or is listed", together(survival.redo, observed("redo"))),
    "sites": ("the loss of a site loses nothing, and no site confirms by itself", together(survival.sites, observed("sites"))),
    "sinks": ("a sink's table has each event that stands, once and in order", together(survival.sinks, observed("sinks"))),
}
FOR_EVERY_CLUSTER = {"recovers", "stays-up", "commands"}
# These take it that no key expires and no firm splits. Every other rule judges the hard cases too.
ORDINARY_ONLY = {"saved", "all-or-nothing", "one-answer", "right-answer", "named-batch", "notices", "delayed", "shape", "events", "numbers", "calls-out"}
ALL_RULES = RULES | HARD_RULES | LOCKER_RULES | SCRIBE_RULES


def _judges(name, history):
    if history.has_lockers or history.has_scribes:
        return name in (LOCKER_RULES if history.has_lockers else SCRIBE_RULES) or name in FOR_EVERY_CLUSTER
    return name not in SCRIBE_RULES and name not in (ORDINARY_ONLY if history.is_hard else HARD_RULES)


def weigh(name, histories):
    """A rule's count of evidence, and its complaints. To have had no evidence is a complaint."""
    evidence, complaints = 0, []
    for history in histories:
        if not _judges(name, history):
            continue
        try:
            for complaint in ALL_RULES[name][1](history):
                evidence += 1
                if complaint:
                    complaints.append(f"{history.name}: {complaint}")
        except (KeyError, TypeError) as error:
            complaints.append(f"{history.name}: an answer lacks what this rule needs: {error!r}")
    return evidence, complaints if evidence or complaints else ["never exercised"]


__all__ = ["ALL_RULES", "HARD_RULES", "LOCKER_RULES", "RULES", "SCRIBE_RULES", "History", "weigh"]
