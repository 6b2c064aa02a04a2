//! Building the web console, which the server then embeds, and testing it in a browser.

use std::path::Path;
use std::process::Command;
use std::time::SystemTime;

use anyhow::{Context, Result};

use crate::shell::{command, read, root, run};

/// What Vite needs.
const NODE_MIN: [u32; 2] = [20, 19];
const SOURCES: [&str; 4] = ["src", "index.html", "vite.config.ts", "package-lock.json"];
/// The names under which `console/tests/stage.js` also looks for a browser.
const BROWSERS: [&str; 3] = ["chromium", "chromium-browser", "google-chrome"];

/// Builds it, unless it is up to date: a new copy would have cargo link `crank` again.
pub fn build() -> Result<()> {
    let edited = SOURCES.map(last_change).into_iter().max().flatten();
    if last_change("dist/index.html") < edited {
        install()?;
        run(&mut npm(&["run", "--silent", "build"]))?;
    }
    Ok(())
}

/// All but the console works without Node.js, so the lack of that, or of a registry, stops no build.
pub fn build_if_possible() -> Result<()> {
    let version = read(&mut command("node", &["--version"])).unwrap_or_default();
    let numbers = version.trim_start_matches('v').split('.').map_while(|it| it.parse::<u32>().ok());
    if numbers.lt(NODE_MIN) {
        eprintln!("==> no web console: it needs Node.js 20.19 or later, and npm");
        return Ok(());
    }
    if let Err(error) = install() {
        eprintln!("==> no web console: its packages could not be fetched ({error:#})");
        return Ok(());
    }
    build()
}

pub fn lint() -> Result<()> {
    install()?;
    run(&mut npm(&["run", "--silent", "lint"]))
}

/// Runs its tests, on the programs in `target/debug`.
pub fn test() -> Result<()> {
    let runs = |browser: &&str| read(&mut command(browser, &["--version"])).is_ok();
    if std::env::var_os("CHROMIUM").is_none() && !BROWSERS.iter().any(runs) {
        let packages =
            ["install", "--yes", "--no-install-recommends", "chromium", "fonts-dejavu-core"];
        run(&mut command("apt-get", &["update"]))
            .and_then(|()| {
                run(command("apt-get", &packages).env("DEBIAN_FRONTEND", "noninteractive"))
            })
            .context(
                "the console's tests need Chromium: install it, or give its path in CHROMIUM",
            )?;
    }
    run(&mut npm(&["test", "--silent"]))
}

fn install() -> Result<()> {
    // npm writes this file last.
    if last_change("node_modules/.package-lock.json") < last_change("package-lock.json") {
        run(&mut npm(&["ci", "--ignore-scripts", "--no-audit", "--no-fund"]))?;
    }
    Ok(())
}

fn npm(arguments: &[&str]) -> Command {
    let mut npm = command("npm", arguments);
    npm.current_dir(root().join("console"));
    npm
}

/// Of a file in `console`, or of anything inside a folder there. None if it is absent.
fn last_change(path: impl AsRef<Path>) -> Option<SystemTime> {
    let path = root().join("console").join(path);
    let inside = path.read_dir().into_iter().flatten().flatten().map(|it| last_change(it.path()));
    inside.chain([path.metadata().and_then(|it| it.modified()).ok()]).max().flatten()
}
