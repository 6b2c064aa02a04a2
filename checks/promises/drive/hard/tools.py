"""What the hard cases need beyond the ordinary programs: two versions of the clerk, and a full disk."""

import shutil
import subprocess
from pathlib import Path
from types import SimpleNamespace

HERE = Path(__file__).resolve().parent
# The next clerk sends its tags in a new field. The first one, given such a message, would count the wrong tag.
NEXT_CLERK = (
    ("  fails: boolean;", "  fails: boolean;\n  label?: string;"),
    ("Plan => plan;", 'Plan => ({ ...plan, tag: "misread", label: plan.label ?? plan.tag });'),
    ("string => plan.tag;", "string => plan.label ?? plan.tag;"),
)


def build_typescript(crank, app, folder, changes=()):
    shutil.copytree(HERE.parents[1] / app, folder, ignore=shutil.ignore_patterns("target", ".crankworks"))
    source = folder / f"src/{app}.ts"
    for old, new in changes:
        assert old in source.read_text(), old
        source.write_text(source.read_text().replace(old, new))
    subprocess.run([crank, "build"], cwd=folder, check=True, stdout=subprocess.DEVNULL)
    return folder / f"target/apps/{app}.wasm"


def build(programs, folder):
    """The programs of a hard case. Its Tidewater splits a firm above 16 changes a second, which a small machine reaches."""
    full_disk = folder / "full_disk.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-O", "-o", full_disk, HERE / "full_disk.c"], check=True)
    clerks = {name: build_typescript(programs.crank, "clerk", folder / name, changes) for name, changes in [("clerk", ()), ("next_clerk", NEXT_CLERK)]}
    return SimpleNamespace(**vars(programs) | clerks | {"app": programs.eager_app, "machine": f"{programs.machine}:{full_disk}"})
