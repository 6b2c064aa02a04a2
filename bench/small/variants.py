"""Tidewater with one change, built from the source and with the SDK of the checkout that is measured."""

import json
import subprocess
from pathlib import Path

from meter import RigError
from rig import ROOT, Build

MANIFEST = """\
[package]
name = "tidewater-actors"
edition = "2024"

[dependencies]
crankworks = { path = ".crankworks/rust/crates/sdk" }

[workspace]
exclude = [".crankworks"]
"""


def unsplit(build: Build) -> Path:
    """No firm splits by itself."""
    return _build(build, "unsplit", "::actor(split", "::actor(split_above = 1000000000")


def costly(build: Build, turns: int) -> Path:
    """The largest firm goes round a loop before each change of its escrow."""
    place = "fn require_open(ctx: Context<Self>) -> Result<(), String> {"
    spin = f'if ctx.id().ends_with("-f0") {{ for turn in 0..{turns}u64 {{ std::hint::black_box(turn); }} }}'
    return _build(build, "costly", place, place + spin)


def _build(build: Build, name: str, old: str, new: str) -> Path:
    project = ROOT / "target/variants"
    (project / "src").mkdir(parents=True, exist_ok=True)
    (project / "Cargo.toml").write_text(MANIFEST)
    (project / "Cargo.lock").write_text((build.checkout / "Cargo.lock").read_text())
    sources = {
        file.name: file.read_text()
        for file in (build.checkout / "apps/tidewater/actors/src").glob("*.rs")
    }
    if old not in sources.get("firm.rs", ""):
        raise RigError(f"Tidewater's firm.rs in {build.checkout} has no `{old}`: mend {__file__}")
    sources["firm.rs"] = sources["firm.rs"].replace(old, new)
    for file, source in sources.items():
        (project / "src" / file).write_text(source)
    built = subprocess.run(
        [build.crank, "build", project, "--json"], capture_output=True, text=True, check=False
    )
    if built.returncode:
        raise RigError(f"the {name} Tidewater does not build: {built.stdout}{built.stderr}")
    module = project / f"{name}.wasm"
    module.write_bytes(Path(json.loads(built.stdout)["file"]).read_bytes())
    return module
