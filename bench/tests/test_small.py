"""The arithmetic of the small machines. Run from bench/ with `python3 -B -m unittest discover tests`."""

import unittest
from pathlib import Path

from meter import RigError
from small import figures, lines
from small.cgroups import own_folder
from small.figures import Attempt, Record
from small.machines import Layout, without_thread_flags


def report(*p99s_ms: float, refused: int = 0, unknown: int = 0) -> Record:
    seconds = [{"p99_ms": p99_ms, "settled": 1} for p99_ms in p99s_ms]
    return {"ok": True, "findings": [], "refused": refused, "unknown": unknown, "seconds": seconds}


class Lines(unittest.TestCase):
    def test_a_line_keeps_which_seconds_were_slow_and_rounds_to_the_worse(self) -> None:
        shared = {"workload": "small-any", "rate": 20, "usual_ms": 10}
        run = shared | figures.against_usual(report(9, 20, 20.1, 300), 10) | {"after_s": None}
        line = lines.write(run, ["ok", "after_s", "absent"])
        self.assertEqual(line, "small-any ok=true after_s=null 49ap 1111")
        back = lines.read(line, shared)
        self.assertEqual(back["p99_ms_by_second"], [10, 20, 23.8, 320])
        for name in ("ok", "after_s", "slow_seconds", "settled_by_second"):
            self.assertEqual(back[name], run[name])


class Figures(unittest.TestCase):
    def test_one_bad_second_does_not_move_the_usual_p99(self) -> None:
        self.assertEqual(figures.usual_p99_ms(report(10, 900, 12)), 12)

    def test_a_second_is_slow_only_over_twice_the_usual_p99(self) -> None:
        found = figures.against_usual(report(10, 20, 21, 85, refused=2, unknown=3), 10)
        self.assertEqual(
            [found[it] for it in ("slow_seconds", "worst_over_usual", "given_up")], [2, 8.5, 5]
        )

    def test_recovery_counts_to_the_last_slow_second(self) -> None:
        for p99s_ms, expected in (
            ([10, 20], 0),
            ([99, 10], 1),
            ([99, 10, 99, 10], 3),
            ([10, 99], None),
        ):
            self.assertEqual(figures.usual_after_s(p99s_ms, 10), expected)

    def test_a_figure_of_never_meets_no_target(self) -> None:
        self.assertEqual(
            [figures.within(it, 2) for it in (0, 2, 3, None)], [True, True, False, False]
        )

    def test_only_the_first_second_of_a_turn_is_excused(self) -> None:
        self.assertEqual(figures.without_first_of_each(3, range(7)), [1, 2, 4, 5])

    def test_errors_silence_and_late_answers_are_not_refusals(self) -> None:
        attempts = [(200, 300), (429, 5), (429, 250), (503, 5), (0, 9), (200, 1001)]
        found = figures.refusals([Attempt(*it) for it in attempts], 1000)
        self.assertEqual(found, {"refusal_p99_ms": 250, "unanswered_share": 0.5})
        self.assertIsNone(figures.refusals([Attempt(200, 1)], 1000)["refusal_p99_ms"])

    def test_a_lead_that_comes_back_is_counted(self) -> None:
        samples = list(enumerate([True, True, False, True, True, False]))
        self.assertEqual(figures.lead_lost(samples), {"lead_lost_s": 2, "lead_regained": 1})
        self.assertEqual(figures.lead_lost(samples[:2]), {"lead_lost_s": None, "lead_regained": 0})

    def test_each_figure_comes_from_the_run_in_which_it_was_worst(self) -> None:
        calm, slow = (figures.against_usual(report(10, it), 10) for it in (10, 50))
        calm |= {
            "met": False,
            "share_of_best": 0.4,
            "ready_s": 9,
            "usual_after_s": None,
            "findings": ["wrong"],
        }
        slow |= {"met": True, "share_of_best": 0.9, "ready_s": 2, "usual_after_s": 1}
        expected = calm | {"slow_seconds": 1, "worst_over_usual": 5, "p99_ms_by_second": [10, 50]}
        self.assertEqual(figures.worst([calm, slow]), expected)
        self.assertEqual(figures.worst([slow, calm]), expected)


class Machines(unittest.TestCase):
    def test_nodes_share_no_core_with_the_generator_and_overbook_none(self) -> None:
        layout = Layout([4, 5, 6, 7], 300)
        self.assertEqual((sorted(layout.places), layout.spare), ([4, 4, 4, 5, 5, 5, 6, 6, 6], [7]))
        self.assertEqual(layout.shape(None, 3), {"kernels": 3, "nodes": 9})
        with self.assertRaisesRegex(RigError, "need 12 nodes, and these cores hold 9"):
            layout.shape(4, 3)

    def test_nodes_choose_their_own_threads(self) -> None:
        command = ["crank", "--io-threads", "2", "--kernels", "2", "--run-threads", "4"]
        self.assertEqual(without_thread_flags(command), ["crank", "--kernels", "2"])

    def test_our_cgroup_is_found_in_either_version(self) -> None:
        mounts = (
            "1 0 0:1 /pod /cg/cpu rw shared:1 - cgroup cgroup rw,cpu,cpuacct\n"
            "2 0 0:2 / /cg/blkio rw - cgroup cgroup rw,blkio\n"
            "3 0 0:3 / /cg/unified rw - cgroup2 cgroup2 rw"
        )
        groups = "2:cpu,cpuacct:/pod/a\n1:blkio:/\n0::/user/b"
        found = [own_folder(it, groups, mounts) for it in ("cpu", "io", "memory")]
        self.assertEqual(found, [Path("/cg/cpu/a"), Path("/cg/blkio"), Path("/cg/unified/user/b")])
        with self.assertRaisesRegex(RigError, "no cgroup for that is mounted"):
            own_folder("cpu", groups, "")
