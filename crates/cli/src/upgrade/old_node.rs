//! One node of the old program, on a folder and on ports that nobody else uses.

use std::fs::{self, File};
use std::io;
use std::net::{TcpListener, UdpSocket};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Mutex;

use anyhow::{Context, Result, bail};
use crank_kernel::Settings;

use super::exchange::Listeners;
use crate::dev::log_tail;
use crate::node::STOP_WITH_PARENT;
use crate::old_program::OldProgram;

/// Above those of `crank dev`, and below those that Linux gives to outgoing connections.
const FREE_PORTS: Range<u16> = 30_200..32_766;

/// Two ports in a row that were free, for HTTP and for peers.
pub struct Ports {
    /// By which others reach this machine.
    host: String,
    /// On which it listens.
    interface: String,
    first: u16,
    /// Keeps other upgrades from picking the same ports before the node listens on them.
    _reservation: UdpSocket,
}

/// A running node. Dropping it kills the process.
pub struct OldNode {
    child: Mutex<Child>,
    log: PathBuf,
}

impl Ports {
    pub fn reserve(host: &str, interface: Option<&str>, given: Option<u16>) -> Result<Self> {
        let interface = interface.unwrap_or(host);
        let try_from = |first: u16| {
            let _reservation = UdpSocket::bind(format!("{interface}:{first}"))?;
            for port in [first, first + 1] {
                TcpListener::bind(format!("{interface}:{port}"))?;
            }
            let (host, interface) = (host.to_owned(), interface.to_owned());
            io::Result::Ok(Self { host, interface, first, _reservation })
        };
        let pick = || try_from(rand::random_range(FREE_PORTS) & !1);
        let picked = || (0..100).find_map(|_| pick().ok()).map_or_else(pick, Ok);
        given.map_or_else(picked, try_from).with_context(|| {
            format!("cannot listen on {interface}; see --host, --listen and --port")
        })
    }

    pub fn listeners(&self, is_secure: bool) -> Listeners {
        let (scheme, host) = (if is_secure { "https" } else { "http" }, &self.host);
        let url = format!("{scheme}://{host}:{}", self.first);
        Listeners { url, peer: format!("{host}:{}", self.first + 1) }
    }
}

impl OldNode {
    /// The flags that every such node has. It is given no shared store, and may call nobody outside.
    pub fn command(old: &OldProgram, settings: &Settings, ports: &Ports, data: &Path) -> Command {
        let mut command = old.command();
        command.arg("node").arg("--data-dir").arg(data);
        for (flag, value) in [
            ("--kernels", settings.kernels.to_string()),
            ("--key-window-ms", settings.key_window_ms.to_string()),
            ("--http", format!("{}:{}", ports.interface, ports.first)),
            ("--peer-listen", format!("{}:{}", ports.interface, ports.first + 1)),
            ("--hosts", ports.host.trim_matches(['[', ']']).to_owned()),
            // It takes no checkpoint when it stops. With this, every other batch ends in one.
            ("--checkpoint-bytes", "1".to_owned()),
        ] {
            command.args([flag, &value]);
        }
        command
    }

    /// Starts it. It also stops when the calling thread ends, however that happens.
    pub fn start(command: &mut Command, log: PathBuf) -> Result<Self> {
        let file = File::create(&log).with_context(|| format!("cannot write {}", log.display()))?;
        command.env(STOP_WITH_PARENT, "1").stdout(file.try_clone()?).stderr(file);
        let child = command.spawn().context("cannot start the old program")?;
        Ok(Self { child: Mutex::new(child), log })
    }

    /// Fails if it has ended.
    pub fn check(&self) -> Result<()> {
        match self.child.lock().expect("nothing panics under this lock").try_wait()? {
            Some(status) => bail!("the old program has ended ({status}):{}", log_tail(&self.log)),
            None => Ok(()),
        }
    }
}

impl Drop for OldNode {
    fn drop(&mut self) {
        let child = self.child.get_mut().expect("nothing panics under this lock");
        let _ = child.kill().and_then(|()| child.wait());
    }
}

/// Copies a data folder. A node never writes into the files of its archives, so those are linked where that works.
pub fn copy_data_folder(from: &Path, to: &Path) -> Result<()> {
    let is_needed = |entry: &walkdir::DirEntry| {
        let unused = ["lost+found", "reserve", "log.damaged", "before"];
        entry.depth() == 0 || !unused.iter().any(|name| entry.file_name() == *name)
    };
    for entry in walkdir::WalkDir::new(from).follow_links(true).into_iter().filter_entry(is_needed)
    {
        let entry = entry?;
        let name = entry.path().strip_prefix(from)?;
        let (original, copy) = (entry.path(), to.join(name));
        let may_link = name.starts_with("kernels") && !entry.path_is_symlink();
        let copied = if entry.file_type().is_dir() {
            fs::create_dir(&copy)
        } else if may_link && fs::hard_link(original, &copy).is_ok() {
            Ok(())
        } else {
            // Not `fs::copy`, which would keep a source that was made read-only so.
            let copy = || io::copy(&mut File::open(original)?, &mut File::create(&copy)?);
            copy().map(drop)
        };
        copied
            .with_context(|| format!("cannot copy {} to {}", original.display(), to.display()))?;
    }
    Ok(())
}

/// Copies the index of a running node into a folder, and returns its place. That is as the index would be after a crash, or unreadable.
pub fn copy_live_index(data: &Path, to: &Path) -> io::Result<PathBuf> {
    let index = data.join("index");
    // Journals come before the tables into which they are flushed, so that the copy has no hole.
    let files_first =
        |entry: &walkdir::DirEntry| (entry.file_type().is_dir(), entry.path().to_owned());
    for entry in walkdir::WalkDir::new(&index).sort_by_key(files_first) {
        let entry = entry?;
        let (original, copy) =
            (entry.path(), to.join(entry.path().strip_prefix(data).map_err(io::Error::other)?));
        let is_immutable =
            original.parent().is_some_and(|it| it.ends_with("tables") || it.ends_with("blobs"));
        if entry.file_type().is_dir() {
            fs::create_dir(&copy)?;
        } else if !is_immutable || fs::hard_link(original, &copy).is_err() {
            fs::copy(original, &copy)?;
        }
    }
    Ok(to.join("index"))
}
