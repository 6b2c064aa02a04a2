//! A module is compiled once in a child process, under limits, before it enters any log.
//!
//! Every replica compiles what is logged, so a module that exhausted the compiler would stop them all,
//! and again at each restart. No count foresees every such module. A limit on time or memory is not the
//! same on every machine, so it cannot be a kernel's rule; but here at the door it need not be.

use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use crank_code_cache::Delegate;
use crank_kernel::{Code, Optimize, Problem, Sandbox};
use rustix::process::Resource;
use tokio::io::AsyncWriteExt;

/// A child that gets less than this share of a core is starved, and says nothing about its module.
const WALL_TIME_PER_CPU_TIME: u32 = 20;

/// What compiling one module may cost.
#[derive(Debug, Clone, Copy)]
pub struct Trial {
    /// Of heap and stacks.
    pub memory_bytes: u64,
    /// Over all threads.
    pub cpu_seconds: u64,
}

impl Default for Trial {
    fn default() -> Self {
        Self { memory_bytes: 1 << 30, cpu_seconds: 30 }
    }
}

impl Trial {
    /// The server starts its own program as `PROGRAM trial-compile MEMORY_BYTES CPU_SECONDS [--emit]`, which must
    /// then call [`compile`](Self::compile).
    pub const SUBCOMMAND: &str = "trial-compile";

    /// The child's side. Compiles its standard input, and prints why that is refused, if it is. With
    /// `emit`, it prints its build and the machine code instead.
    pub fn compile(self, emit: bool) -> io::Result<()> {
        let limits = [
            (Resource::Data, self.memory_bytes),
            (Resource::Cpu, self.cpu_seconds),
            (Resource::Core, 0),
        ];
        for (resource, limit) in limits {
            crate::lower_limit(resource, limit)?;
        }
        let mut module = Vec::new();
        io::stdin().read_to_end(&mut module)?;
        // A trial has no cache, since its point is what compiling costs.
        let sandbox = Sandbox::new(Optimize::Speed).map_err(io::Error::other)?;
        if emit {
            let code = sandbox.machine_code(&module).map_err(io::Error::other)?;
            let mut out = io::stdout().lock();
            out.write_all(&crank_code_cache::program_hash()?.to_le_bytes())?;
            return out.write_all(&code).and_then(|()| out.flush());
        }
        if let Err(error) = sandbox.load(&module) {
            print!("{error}");
        }
        Ok(())
    }

    /// The server's side.
    pub(crate) async fn judge(self, module: &[u8]) -> Result<(), Problem> {
        refuse_faulty_engine(module)?;
        let untried = |why: &dyn std::fmt::Display| {
            Problem::new(
                Code::Unavailable,
                format!("cannot try the module here ({why}); try another node"),
            )
        };
        let ended = self.run(module).await.map_err(|error| untried(&error))?;
        let detail = match ended.status.code() {
            Some(0) if ended.stdout.is_empty() => return Ok(()),
            Some(0) => String::from_utf8_lossy(&ended.stdout).into_owned(),
            Some(1 | 2) => return Err(untried(&String::from_utf8_lossy(&ended.stderr).trim())),
            // A signal, or the panic of a thread that could get no memory.
            _ => format!(
                "the module did not compile within {} MiB and {} s of CPU time; split its largest \
                 functions, or raise --compile-bytes or --compile-seconds",
                self.memory_bytes >> 20,
                self.cpu_seconds
            ),
        };
        Err(Problem::new(Code::BadModule, detail))
    }

    fn command(self) -> io::Result<Command> {
        let mut command = Command::new(own_program()?);
        command
            .arg(Self::SUBCOMMAND)
            .args([self.memory_bytes, self.cpu_seconds].map(|n| n.to_string()));
        // So that the allocator takes no more than it uses.
        command.env("MIMALLOC_ARENA_RESERVE", "32MiB");
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        Ok(command)
    }

    async fn run(self, module: &[u8]) -> io::Result<std::process::Output> {
        let mut child =
            tokio::process::Command::from(self.command()?).kill_on_drop(true).spawn()?;
        let patience = Duration::from_secs(self.cpu_seconds).saturating_mul(WALL_TIME_PER_CPU_TIME);
        let ended = async {
            // If it has died already, its status says more than the broken pipe.
            let _ = child.stdin.take().expect("it was piped").write_all(module).await;
            child.wait_with_output().await
        };
        tokio::time::timeout(patience, ended).await?
    }
}

/// A node compiles every module in a child. The compiler takes a hundred MiB in small blocks, and the node's own heap would never
/// give all of that back.
#[allow(unsafe_code, reason = "the sandbox runs what this returns")]
// SAFETY: the child names this very build, has a node's settings, and exits with 0 only once it has written all of the code.
unsafe impl Delegate for Trial {
    fn machine_code(&self, module: &[u8]) -> Option<Vec<u8>> {
        let mut child = self.command().ok()?.arg("--emit").spawn().ok()?;
        // It writes nothing before it has read all. If it has died, its status says so.
        let _ = child.stdin.take().expect("it was piped").write_all(module);
        let ended = child.wait_with_output().ok().filter(|it| it.status.success())?;
        let build = crank_code_cache::program_hash().ok()?.to_le_bytes();
        ended.stdout.strip_prefix(&build).map(<[u8]>::to_vec)
    }
}

/// On Linux, this very program even if an upgrade has replaced its file.
pub(crate) fn own_program() -> io::Result<PathBuf> {
    if cfg!(target_os = "linux") { Ok("/proc/self/exe".into()) } else { std::env::current_exe() }
}

/// A TypeScript module holds its JavaScript engine, and with it that engine's messages and the number of its release.
fn refuse_faulty_engine(module: &[u8]) -> Result<(), Problem> {
    let has = |text: &str| memchr::memmem::find(module, text.as_bytes()).is_some();
    if has("for await is only valid") && has("\x000.18.0\0") && !has("\x000.19.0\0") {
        let detail = "this module's JavaScript engine computes wrong results; build the app again with this version of `crank`";
        return Err(Problem::new(Code::BadModule, detail));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_module_with_the_faulty_javascript_engine_is_refused() {
        let module = |releases| format!("for await is only valid\0{releases}\0").into_bytes();
        let refusal = Trial::default().judge(&module("0.18.0")).await.unwrap_err();
        assert!(refusal.detail.contains("build the app again"), "{refusal:?}");
        assert!(refuse_faulty_engine(&module("0.19.0\x000.18.0")).is_ok());
        assert!(refuse_faulty_engine(b"\x000.18.0\0").is_ok());
    }
}
