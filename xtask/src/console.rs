//! Building the web console, which the server then embeds, and testing it in a browser.

use std::path::Path;

use anyhow::{Context, Result};

use crate::npm::{install, npm};
use crate::shell::{command, install_from_debian, last_change, read, run};

pub const FOLDER: &str = "console";

/// What Vite needs.
const NODE_MIN: [u32; 2] = [20, 19];
const SOURCES: [&str; 4] = ["src", "index.html", "vite.config.ts", "package-lock.json"];
/// The names under which `console/tests/stage.js` also looks for a browser.
const BROWSERS: [&str; 3] = ["chromium", "chromium-browser", "google-chrome"];

/// Builds it, unless it is up to date: a new copy would have cargo link `crank` again.
pub fn build() -> Result<()> {
    let changed = |path| last_change(&Path::new(FOLDER).join(path));
    let edited = SOURCES.map(changed).into_iter().max().flatten();
    if changed("dist/index.html") < edited {
        install(FOLDER)?;
        run(&mut npm(FOLDER, &["run", "--silent", "build"]))?;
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
    if let Err(error) = install(FOLDER) {
        eprintln!("==> no web console: its packages could not be fetched ({error:#})");
        return Ok(());
    }
    build()
}

pub fn lint() -> Result<()> {
    install(FOLDER)?;
    run(&mut npm(FOLDER, &["run", "--silent", "lint"]))
}

/// Installs a browser for its tests, unless there is one.
pub fn install_browser() -> Result<()> {
    let runs = |browser: &&str| read(&mut command(browser, &["--version"])).is_ok();
    if std::env::var_os("CHROMIUM").is_none() && !BROWSERS.iter().any(runs) {
        install_from_debian(&["chromium", "fonts-dejavu-core"]).context(
            "the console's tests need Chromium: install it, or give its path in CHROMIUM",
        )?;
    }
    Ok(())
}

/// Runs its tests, on the programs in `target/debug`.
pub fn test() -> Result<()> {
    let moto = crank_forge::pypi_programs(crank_forge::MOTO)?.join("moto_server");
    run(npm(FOLDER, &["test", "--silent"]).env("MOTO_SERVER", moto))
}
