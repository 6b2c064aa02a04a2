//! A real Postgres, with a password and a certificate.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::ops::Range;
use std::os::unix::fs::chown;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use crank_forge::run;
use crank_harness::Cluster;
use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;

pub const PASSWORD: &str = "hunter2";
/// Postgres refuses to run as root.
const NOBODY: u32 = 65534;
/// Neither `crank dev` nor the system gives these out, so none is taken while its server is down.
const PORTS: Range<u16> = 30_000..32_768;

/// It ends when this is dropped.
pub struct Database {
    folder: TempDir,
    pub port: u16,
    server: Option<Child>,
}

impl Database {
    pub fn start() -> Self {
        let mut database = Self { folder: tempfile::tempdir().unwrap(), port: 0, server: None };
        chown(&database.folder, geteuid().is_root().then_some(NOBODY), None).unwrap();
        fs::write(database.folder.path().join("password"), PASSWORD).unwrap();
        let init =
            "-D data -U crank --pwfile password -A scram-sha-256 -E UTF8 --no-sync --no-locale";
        run(database.command(&program("initdb")).args(init.split(' '))).unwrap();
        let certify = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test \
            -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE \
            -keyout data/server.key -out data/server.crt";
        run(database.command("openssl".as_ref()).args(certify.split(' '))).unwrap();
        let mut ports = std::iter::repeat_with(|| fastrand::u16(PORTS));
        database.port = ports.find(|port| TcpListener::bind(("127.0.0.1", *port)).is_ok()).unwrap();
        database.restart();
        database.ask_in("postgres", "create database books").unwrap();
        database
    }

    /// Commits are confirmed before they are written, so a crash takes some back, as a failover to a replica may.
    pub fn restart(&mut self) {
        let settings = "-D data -k . -l -c synchronous_commit=off -c wal_writer_delay=2s -p";
        let mut server = self.command(&program("postgres"));
        server
            .args(settings.split(' '))
            .arg(self.port.to_string())
            .stderr(fs::File::create(self.folder.path().join("log")).unwrap());
        let mut server = server.spawn().unwrap();
        while self.ask_in("postgres", "select").is_err() {
            assert_eq!(server.try_wait().unwrap(), None, "{}", self.log());
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
        self.server = Some(server);
    }

    pub fn crash(&mut self) {
        if let Some(mut server) = self.server.take() {
            kill_process(Pid::from_child(&server), Signal::QUIT).unwrap();
            server.wait().unwrap();
        }
    }

    pub fn certificate(&self) -> String {
        self.folder.path().join("data/server.crt").display().to_string()
    }

    /// The rows, with `|` between columns.
    pub fn ask(&self, query: &str) -> String {
        self.ask_in("books", query).unwrap()
    }

    pub fn try_to_ask(&self, query: &str) -> Option<String> {
        self.ask_in("books", query).ok()
    }

    /// It has no password.
    pub fn url(&self) -> String {
        format!("postgres://crank@127.0.0.1:{}/books", self.port)
    }

    /// Another URL for one connection, which loses all that its client sends from these bytes on.
    pub fn relay_until(&self, last: &'static [u8]) -> String {
        let (listener, port) = (TcpListener::bind("127.0.0.1:0").unwrap(), self.port);
        let url = format!("postgres://crank@{}/books", listener.local_addr().unwrap());
        std::thread::spawn(move || -> io::Result<u64> {
            let (mut near, mut far) =
                (listener.accept()?.0, TcpStream::connect(("127.0.0.1", port))?);
            let mut back = (far.try_clone()?, near.try_clone()?);
            std::thread::spawn(move || io::copy(&mut back.0, &mut back.1));
            let mut buffer = [0; 8192];
            loop {
                let count = near.read(&mut buffer)?;
                if count == 0 || buffer[..count].windows(last.len()).any(|it| it == last) {
                    return io::copy(&mut near, &mut io::sink());
                }
                far.write_all(&buffer[..count])?;
            }
        });
        url
    }

    /// Runs one of Postgres's programs on the database.
    pub fn run(&self, name: &str, arguments: &[&str]) -> String {
        let mut tool = Command::new(program(name));
        run(tool.args(["-d", &self.url()]).args(arguments).env("PGPASSWORD", PASSWORD)).unwrap()
    }

    /// What the server has said since its last start.
    pub fn log(&self) -> String {
        fs::read_to_string(self.folder.path().join("log")).unwrap()
    }

    /// Waits until the sink has written more.
    pub fn grows(&self, cluster: &mut Cluster) {
        let count =
            || self.ask_in("books", "select count(*) from trades").ok()?.parse::<u64>().ok();
        let before = count().unwrap_or(0);
        cluster.wait_for("more rows", |_| count().filter(|&now| now > before)).unwrap();
    }

    pub fn ask_in(&self, database: &str, query: &str) -> Result<String, crank_forge::Error> {
        let url = format!("postgres://crank:{PASSWORD}@127.0.0.1:{}/{database}", self.port);
        run(Command::new(program("psql")).args(["-XAt", &url, "-c", query]))
    }

    fn command(&self, program: &Path) -> Command {
        let mut command = Command::new(program);
        if geteuid().is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        command.current_dir(&self.folder);
        command
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        self.crash();
    }
}

fn program(name: &str) -> PathBuf {
    crank_forge::postgres_programs().expect("install Debian's postgresql").join(name)
}
