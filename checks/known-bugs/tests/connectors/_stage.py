"""What these scripts share: a cluster with Tidewater, a program that uses the Rust client, and the verdict."""

import json, os, shutil, subprocess, sys, traceback
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NoReturn

from lib import BIN, Cluster

MANIFEST = """[package]
name="rc"
version="0.1.0"
edition="2024"
[workspace]
[dependencies]
crank-client={path="../../crates/client"}
tokio={version="1",features=["rt-multi-thread","macros","time"]}
serde_json="1"
[profile.dev]
debug=false
"""


def cluster(
    nodes: int = 3, kernels: int = 1, base: int = 8900, extra: Sequence[str] = ()
) -> Cluster:
    made = Cluster(
        f"target/bugs/c{base}",
        nodes,
        kernels,
        base,
        extra,
        env={**os.environ, "CRANK_AUTO_INIT": "true"},
    )
    made.start()
    assert made.ready(), Path(made.dir, "n1.log").read_text()[-1000:]
    made.deploy()
    return made


def driver() -> str:
    folder, source = Path("target/rc"), Path(__file__).with_name("_driver.rs").read_text()
    main, program = folder / "src/main.rs", folder / "target/debug/rc"
    if not (program.exists() and main.read_text() == source):
        main.parent.mkdir(parents=True, exist_ok=True)
        main.write_text(source)
        (folder / "Cargo.toml").write_text(MANIFEST)
        shutil.copy("Cargo.lock", folder)
        subprocess.run(
            ["cargo", "build", "-q", "-j", "4", "--target-dir", "target"], cwd=folder, check=True
        )
    return str(program)


def rust(*words: object) -> dict[str, Any]:
    return json.loads(
        subprocess.run(
            [driver(), *map(str, words)], stdout=subprocess.PIPE, check=True, timeout=90
        ).stdout
    )


def judge(story: Callable[[], str | None]) -> NoReturn:
    try:
        bug = story()
    except (Exception, SystemExit):
        traceback.print_exc()
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)


def typescript_app(name: str, source: str) -> str:
    crank, folder = os.path.abspath(BIN), Path("target/bugs", name)
    subprocess.run(
        [crank, "new", name, "--lang", "typescript"],
        cwd=folder.parent,
        check=True,
        stdout=subprocess.DEVNULL,
    )
    shutil.rmtree(folder / "tests")
    (folder / "src/counter.ts").write_text(source)
    subprocess.run([crank, "build"], cwd=folder, check=True)
    return str(next(folder.rglob(f"{name}.wasm")))
