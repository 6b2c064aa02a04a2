"""The clients. Each node has its own, so one that is paused or cut off is still being asked."""

import collections
import json
import random
import subprocess
import threading

from .client import FINAL, call, poll, read, will_pass
from .market import Market, fresh_key, id_of
from .record import PATIENCE_S, Stuck
from .world import World

LONG_NAP_MS = 3 * 3600 * 1000


class Traffic:
    def __init__(self, client):
        self.client, self.cluster, self.record = client, client.cluster, client.record
        self.market = Market(client)
        self.doubtful, self.saved, self.answered = [], [], []
        self.busy_actors = collections.deque(maxlen=24)
        self.batch_seen = collections.Counter()
        self._stopping, self._threads, self._load = threading.Event(), [], None

    def open(self):
        self.market.extend()
        self.drills = [self.market.name_on("drill", kernel) for kernel in self.cluster.kernels]
        self.sinks = [self.market.name_on("firm", kernel) for kernel in self.cluster.kernels]
        for sink in self.sinks:
            self.market.open(sink, {"cash": 0, "holdings": {}})
        self.busy_actors.extend(self.sinks)
        self.world = World(self)
        naps = [call(drill, "nap", {"ms": LONG_NAP_MS}, fresh_key()) | {"async": True} for drill in self.drills]
        self.long_naps = [self.client.finish(nap) for nap in naps]

    def start(self):
        nodes = len(self.cluster.ids)
        for node in self.cluster.ids:
            for _ in range(3):
                self._repeat(0.09 * nodes, self.trade, node)
            self._repeat(0.02 * nodes, self.look, node)
            self._repeat(0.3 * nodes, self.flood, node)
            self._repeat(0.3 * nodes, self.drill, node)
            self._repeat(0.2 * nodes, self.ask_again, node)
            self._repeat(0.1 * nodes, self.world.cry, node)
            self._repeat(1, self.watch, node)
        for kernel in self.cluster.kernels:
            self._repeat(0.2, self.world.listen, kernel)
        self._repeat(0.5, lambda: len(self.market.trades) > 400 or self.market.extend())

    def stop(self):
        self._stopping.set()
        for thread in self._threads:
            thread.join()
        self.collect_load()

    def abandon(self):
        self._stopping.set()
        if self._load:
            self._load.kill()

    def spawn(self, work):
        def guarded():
            try:
                work()
            except Exception as error:
                self.record.add("trouble", what=repr(error))

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        self._threads.append(thread)
        return thread

    def _repeat(self, mean_gap_s, step, *arguments):
        def loop():
            while not self._stopping.wait(random.uniform(0, 2 * mean_gap_s)):
                step(*arguments)

        self.spawn(loop)

    def submit(self, node, operation):
        return self._note(operation, self.client.send(node, operation))

    def _note(self, operation, seen):
        if "batch" in seen["body"]:
            kernel = seen["body"]["kernel"]
            self.batch_seen[kernel] = max(self.batch_seen[kernel], seen["body"]["batch"])
        if operation["op"] == "call":
            plain = operation | {"async": False}
            if seen["status"] in FINAL:
                self.answered.append(plain)
            elif seen["status"] == 202:
                self.saved.append(seen)
                if seen["wants_result"]:
                    self.doubtful.append(plain)
            elif seen["status"] == 504 or seen["broken"] in ("lost", "silent"):
                self.doubtful.append(plain)
        return seen

    def next_trade(self):
        try:
            contract, args, firms = self.market.trades.popleft()
        except IndexError:
            return None
        self.busy_actors.extend([contract, *firms])
        return call(contract, "settle", args, fresh_key())

    def trade(self, node):
        """A refused trade is mostly never sent again, so that a late effect would stand out."""
        if node not in self.cluster.processes or not (trade := self.next_trade()):
            return
        style = random.choice(["once", "once", "retry", "twice at once", "async", "together"])
        if style == "together":
            operations = [trade, read(trade["actor"]), trade, *filter(None, [self.next_trade()])]
            for operation, seen in zip(operations, self.client.send_together(node, operations)):
                self._note(operation, seen)
            return
        if style == "twice at once":
            self.spawn(lambda: self.submit(random.choice(self.cluster.ids), trade))
        seen = self.submit(node, trade | {"async": style == "async"})
        if style == "retry" and will_pass(seen):
            self.submit(random.choice(self.cluster.ids), trade)
        if seen["status"] == 202:
            self.client.send(node, poll(seen))

    def look(self, node):
        actor = random.choice(list(self.busy_actors) if random.random() < 0.8 else self.sinks)
        floor = random.choice([None, None, None, 1, self.batch_seen[self.market.kernel_of[actor]]])
        self.submit(node, read(actor) | ({"min_batch": floor} if floor else {}))

    def flood(self, node, drill=None, sink=None):
        args = {"firm": id_of(sink or random.choice(self.sinks)), "count": random.randint(1, 600), "spin": 0}
        return self.submit(node, call(drill or random.choice(self.drills), "flood", args, fresh_key()))

    def drill(self, node):
        relay = {"path": [id_of(each) for each in random.sample(self.drills, 3)], "forward": random.random() < 0.5}
        actor, name, args = random.choice([
            (random.choice(self.drills), "relay", relay),
            (random.choice(self.drills), "nap", {"ms": random.randint(1, 400)}),
            (random.choice(self.sinks), "open", {"cash": 7, "holdings": {"NEVER": 7}}),
        ])
        self.submit(node, call(actor, name, args, fresh_key()))

    def ask_again(self, node):
        if earlier := random.choice([self.answered, self.answered[-20:], self.doubtful[-20:]]):
            self.submit(node, random.choice(earlier))

    def watch(self, node):
        for kernel in self.client.replicas(node):
            self.ask_hash(node, kernel, max(1, self.batch_seen[kernel] - random.choice([0, 0, 5, 500])))

    def ask_hash(self, node, kernel, batch):
        seen = self.client.exchange(node, "GET", f"/v1/node/kernels/{kernel}/batches/{batch}")
        if seen["status"] == 200:
            self.record.add("hash", node=node, kernel=kernel, batch=batch, start=seen["start"], hash=seen["body"]["hash"])
        return seen["status"] == 200

    def touch(self, node, kernel):
        """A call with a new key that writes on that kernel and needs no other."""
        args = {"firm": id_of(self.sinks[kernel]), "count": 1, "spin": 0}
        return self.submit(node, call(self.drills[kernel], "flood", args, fresh_key()))

    def keep_load_running(self):
        """Starts `tidewater load` unless the last one is still at work."""
        if self._load and self._load.poll() is None:
            return
        self.collect_load()
        flags = dict(url=self.cluster.urls(), firms=60, contracts=300, rate=100, seconds=12, skew="clearing", threads=1)
        flags["timeout-ms"] = 3 * PATIENCE_S * 1000
        command = [self.cluster.programs.tidewater, "load", "--json", "--quiet", *(f"--{name}={value}" for name, value in flags.items())]
        self._load = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=self.cluster.environment | self.cluster.credentials)

    def collect_load(self):
        if not self._load:
            return
        try:
            output = self._load.communicate(timeout=3 * PATIENCE_S)[0]
        except subprocess.TimeoutExpired:
            raise Stuck("tidewater load does not end") from None
        try:
            report = json.loads(output.splitlines()[-1]) | {"seconds": None}
        except (ValueError, IndexError):
            report = {"output": output[-500:]}
        self.record.observe("load", "tidewater load finds nothing wrong", {"exit": 0, "ok": True}, report | {"exit": self._load.returncode})
        self._load = None
