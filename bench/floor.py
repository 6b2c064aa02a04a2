"""The least that a wait can be on this machine and disk.

A durable hop is one batch that a request must wait for. Its input reaches the leader (half a round
trip), and goes to a follower that syncs it and says so (a sync and a round trip). The floor is that
for each hop in a row, with no work done, on the fastest kind of sync: a file that is overwritten.
"""

import os
import socket
import statistics
import tempfile
import time

# Contract, firms, contract, firms, contract. The two firms work side by side.
# With five deliveries and plain ids it is contract, first firm, second firm, first firm, contract.
# A contract beside its first firm saves two of those hops.
SINGLE_HOPS = {"floor_ms": 5, "beside_floor_ms": 3}
# Eleven calls and eleven replies after the first drill's batch. Forwarded, the answer takes one hop
# back to the kernel that keeps the request's key.
RELAY_HOPS = {"plain_floor_ms": 1 + 11 + 11, "forwarded_floor_ms": 1 + 11 + 1}

SYNCS, BLOCK_BYTES = 1_000, 4_096
ROUND_TRIPS, PACKET_BYTES = 3_000, 200


def with_floor(run, hops):
    """Adds a floor to a workload's figures for each of `hops`, measured just before and after it."""

    def run_with_floor(rig, settings):
        syncs, round_trips = time_syncs(rig.folder), time_round_trips()
        figures = run(rig, settings)
        sync_s = statistics.median(syncs + time_syncs(rig.folder))
        round_trip_s = statistics.median(round_trips + time_round_trips())
        hop_ms = 1e3 * (sync_s + 1.5 * round_trip_s)
        floors = {name: round(count * hop_ms, 2) for name, count in hops.items()}
        return figures | floors | {"sync_us": round(1e6 * sync_s), "round_trip_us": round(1e6 * round_trip_s)}

    return run_with_floor


def time_syncs(folder):
    folder.mkdir(parents=True, exist_ok=True)
    block = os.urandom(BLOCK_BYTES)
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        # Block by block: one large write makes large cache pages, and a sync writes a page whole.
        for _ in range(SYNCS):
            file.write(block)
        os.fsync(file.fileno())

        def overwrite(number):
            os.pwrite(file.fileno(), block, number * BLOCK_BYTES)
            os.fdatasync(file.fileno())

        return time_each(overwrite, SYNCS)


def time_round_trips():
    """Over TCP, to a process on another core that sleeps between packets, as a node does."""
    cores = sorted(os.sched_getaffinity(0))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        near, (far, _) = socket.create_connection(listener.getsockname()), listener.accept()
    for end in (near, far):
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if (echo := os.fork()) == 0:
        try:
            near.close()
            os.sched_setaffinity(0, cores[-1:])
            while packet := far.recv(PACKET_BYTES):
                far.send(packet)
        finally:
            os._exit(0)

    def exchange(_):
        near.send(bytes(PACKET_BYTES))
        near.recv(PACKET_BYTES, socket.MSG_WAITALL)

    far.close()
    os.sched_setaffinity(0, cores[:1])
    with near:
        times = time_each(exchange, ROUND_TRIPS)
    os.sched_setaffinity(0, cores)
    os.waitpid(echo, 0)
    return times


def time_each(action, count):
    times = []
    for number in range(count):
        start = time.perf_counter()
        action(number)
        times.append(time.perf_counter() - start)
    return times
