//! The apps that a test names. Each is built and compiled once for all its seeds.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use crank_kernel::{Optimize, Sandbox};
use crank_project::Project;
use crank_sim::App;
use crankworks_test::protocol::OWN_APP;

use crate::deploy::read_module;

pub struct Apps {
    sandbox: Sandbox,
    /// The module of the test's own project, if that has been built.
    own_module: Option<PathBuf>,
    loaded: BTreeMap<String, Rc<App>>,
}

impl Apps {
    pub fn new(own_module: Option<PathBuf>) -> Result<Self> {
        // In a test, compiling a module takes longer than running it.
        let sandbox = crank_code_cache::sandbox(Optimize::None)?;
        Ok(Self { sandbox, own_module, loaded: BTreeMap::new() })
    }

    /// The app in a project's folder, or in a `.wasm` file.
    pub fn get(&mut self, path: &str) -> Result<Rc<App>> {
        if !self.loaded.contains_key(path) {
            let app =
                self.load(path).with_context(|| format!("cannot load the app at `{path}`"))?;
            self.loaded.insert(path.to_owned(), Rc::new(app));
        }
        Ok(self.loaded[path].clone())
    }

    fn load(&self, path: &str) -> Result<App> {
        let place = Path::new(path).canonicalize()?;
        let module = match &self.own_module {
            Some(module) if path == OWN_APP => module.clone(),
            _ if place.is_dir() => {
                let project = Project::find(&place)?;
                ensure!(path == OWN_APP || project.folder() == place, "that folder is no project");
                project.build(false)?.module
            }
            _ => place,
        };
        App::load(read_module(&module)?, self.sandbox.clone()).map_err(anyhow::Error::msg)
    }
}
