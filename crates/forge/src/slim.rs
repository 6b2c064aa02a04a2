//! Takes out of a module the code that only describes it.
//!
//! Most of a module's code derives and checks its schemas. That runs once, and always gives the same manifest, yet every
//! node would compile it at every start. So it is run here, in an interpreter, and the app is linked again with a function
//! that gives that manifest in its place. The linker then drops whatever nothing else needs.

use std::fs;
use std::path::Path;
use std::process::Command;

use wasmi::{Caller, Config, Engine, Extern, Linker, Module, Store};

use crate::error::{At, Error};
use crate::process::run;
use crate::{TARGET, Toolchain, lay};

/// What `app!` exports besides `crank_run`. Its last ask returns the manifest.
const DESCRIBE: &str = "crank_describe";

/// Far more than a kernel would allow, but an end to a loop.
const DESCRIBE_FUEL: u64 = 4_000_000_000;

/// Takes the place of [`DESCRIBE`].
const REPLACEMENT: &str = r#"
#![no_std]

#[link(wasm_import_module = "crank")]
unsafe extern "C" {
    fn ask(question: *const u8, length: usize) -> usize;
}

#[unsafe(no_mangle)]
extern "C" fn __wrap_crank_describe() {
    let question = include_bytes!("description");
    unsafe { ask(question.as_ptr(), question.len()) };
}

#[panic_handler]
fn panic(_: &core::panic::PanicInfo<'_>) -> ! {
    core::arch::wasm32::unreachable()
}
"#;

/// The module without that code. `archive` has the same app before it was linked, and `flags` are how that was done.
///
/// A module that cannot describe itself is given back as it is, so that whoever deploys or tests it hears why.
pub(crate) fn slim(
    module: Vec<u8>,
    archive: &Path,
    toolchain: &Toolchain,
    flags: &[&str],
) -> Result<Vec<u8>, Error> {
    let Ok(description) = describe(&module) else { return Ok(module) };
    let folder = &archive.with_extension("slim");
    lay::file(&folder.join("description"), &description)?;
    lay::file(&folder.join("described.rs"), REPLACEMENT.as_bytes())?;

    let mut rustc = Command::new(toolchain.rustc());
    rustc.args(["described.rs", "--edition=2024", "--crate-type=cdylib", "--target", TARGET]);
    rustc.args(["-Copt-level=2", "-Cstrip=symbols", "-Clink-arg=--export=crank_run"]).args(flags);
    rustc.arg(format!("-Clink-arg=--wrap={DESCRIBE}"));
    run(rustc.arg(format!("-Clink-arg={}", archive.display())).current_dir(folder))?;
    let slim = folder.join("described.wasm");
    fs::read(&slim).at(&slim)
}

/// The last ask that a module makes as it describes itself.
fn describe(module: &[u8]) -> Result<Vec<u8>, wasmi::Error> {
    let engine = Engine::new(Config::default().consume_fuel(true));
    let (module, mut linker) = (Module::new(&engine, module)?, Linker::new(&engine));
    for import in module.imports().filter(|import| import.name() != "ask") {
        let kind = import.ty().func().ok_or_else(|| wasmi::Error::new("it is no function"))?;
        let refuse = |_: Caller<'_, _>, _: &[_], _: &mut [_]| Err(wasmi::Error::new("no answer"));
        linker.func_new(import.module(), import.name(), kind.clone(), refuse)?;
    }
    linker.func_wrap("crank", "ask", |mut caller: Caller<'_, Vec<u8>>, at: u32, length: u32| {
        let memory = caller.get_export("memory").and_then(Extern::into_memory);
        let memory = memory.ok_or_else(|| wasmi::Error::new("there is no memory"))?;
        let mut question = vec![0; length as usize];
        memory.read(&caller, at as usize, &mut question)?;
        *caller.data_mut() = question;
        Ok(0_u32)
    })?;

    let mut store = Store::new(&engine, Vec::new());
    store.set_fuel(DESCRIBE_FUEL)?;
    let instance = linker.instantiate_and_start(&mut store, &module)?;
    instance.get_typed_func::<(), ()>(&store, DESCRIBE)?.call(&mut store, ())?;
    Ok(store.into_data())
}
