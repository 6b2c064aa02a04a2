//! DuckDB's command line, over a folder of tables.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail};
use serde_json::value::RawValue;

pub struct DuckDb(PathBuf);

/// A folder with one of Parquet files for each of some tables.
#[derive(Clone, Copy)]
pub struct Tables<'a> {
    pub folder: &'a Path,
    pub names: &'a [&'a str],
}

impl DuckDb {
    /// The one on the path, or else one that was installed for `crank` earlier. This installs nothing.
    pub fn find() -> Result<Self> {
        if crank_forge::run(Command::new("duckdb").arg("-version")).is_ok() {
            return Ok(Self("duckdb".into()));
        }
        let advice = "this needs DuckDB: put `duckdb` on the path, from duckdb.org or with `pip install duckdb-cli`";
        Ok(Self(crank_forge::installed_duckdb_programs().context(advice)?.join("duckdb")))
    }

    pub fn boxed(&self, tables: Tables<'_>, query: &str) -> Result<String> {
        self.run(tables, query, &["-box"])
    }

    pub fn csv(&self, tables: Tables<'_>, query: &str) -> Result<String> {
        self.run(tables, query, &["-csv", "-header", "-nullvalue", ""])
    }

    /// The rows of each statement that has a result. Fails if none has.
    pub fn rows(&self, tables: Tables<'_>, query: &str) -> Result<Vec<Vec<Box<RawValue>>>> {
        let text = self.run(tables, query, &["-json"])?;
        if text.trim().is_empty() {
            bail!("there is no query, only comments or other statements");
        }
        results_in(&text)
    }

    fn run(
        &self,
        Tables { folder, names }: Tables<'_>,
        query: &str,
        flags: &[&str],
    ) -> Result<String> {
        let folder = folder.display().to_string().replace('\'', "''");
        // DuckDB would take the folder's name for a pattern, and `NAME=VALUE` in it for a column.
        let literal = folder.replace('[', "[[]").replace('*', "[*]").replace('?', "[?]");
        let files = |name| format!("'{literal}/{name}/*.parquet', hive_partitioning = false");
        let view = |name| format!("create view \"{name}\" as from read_parquet({});", files(name));
        // Without these, a large query would spill into the user's folder, and dates would depend on the machine.
        let settings = format!("set temp_directory = '{folder}/spill'; set timezone = 'UTC';");
        let prelude = String::from_iter(names.iter().map(view).chain([settings]));
        let mut duckdb = Command::new(&self.0);
        duckdb.args(["-init", "/dev/null", "-batch", "-bail"]).args(flags);
        // A query may be longer than an argument can be.
        let mut script = tempfile::NamedTempFile::new()?;
        script.write_all(query.as_bytes())?;
        let read = format!(".read '{}'", script.path().display());
        let ran = duckdb.args(["-c", &prelude, "-c", &read]).stdin(Stdio::null()).output();
        let ran = ran.context("cannot run DuckDB")?;
        if !ran.status.success() {
            let said = String::from_utf8_lossy(&ran.stderr);
            // Its hints are about its own flags.
            let said =
                Vec::from_iter(said.lines().filter(|it| !it.starts_with("hint: -"))).join("\n");
            bail!("DuckDB: {}", if said.is_empty() { ran.status.to_string() } else { said });
        }
        Ok(String::from_utf8_lossy(&ran.stdout).into_owned())
    }
}

fn results_in(json: &str) -> Result<Vec<Vec<Box<RawValue>>>> {
    // DuckDB 1.5.1 prints this line for a result with no rows.
    let lines: Vec<_> = json.lines().map(|line| if line == "[{]" { "[]" } else { line }).collect();
    let json = lines.join("\n");
    let results = serde_json::Deserializer::from_str(&json).into_iter();
    results.collect::<Result<_, _>>().context("JSON cannot hold the result; is there a NaN?")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_may_be_longer_than_an_argument() {
        let duckdb = DuckDb(crank_forge::duckdb_programs().unwrap().join("duckdb"));
        let folder = tempfile::tempdir().unwrap();
        let rows = |query| duckdb.rows(Tables { folder: folder.path(), names: &[] }, query);
        let query = format!(
            "-- A list.\nselect 1 in ({}1) as found -- With no semicolon.",
            "0, ".repeat(50_000)
        );
        assert_eq!(rows(&query).unwrap()[0][0].get(), r#"{"found":true}"#);
        assert!(
            rows("select 1; select nothing; select 2").unwrap_err().to_string().contains("nothing")
        );
    }

    #[test]
    fn an_empty_result_is_read_however_duckdb_prints_it() {
        let results = results_in("[]\n[{]\n[{\"a\":\"[{]\"}]\n").unwrap();
        assert_eq!(results.iter().map(Vec::len).collect::<Vec<_>>(), [0, 0, 1]);
        assert_eq!(results[2][0].get(), r#"{"a":"[{]"}"#);
    }

    #[test]
    fn the_name_of_the_folder_is_no_data() {
        let duckdb = DuckDb(crank_forge::duckdb_programs().unwrap().join("duckdb"));
        let scratch = tempfile::tempdir().unwrap();
        for name in ["kernel=7", "day=1", "job[1]", "j*", "day=?"] {
            let folder = &scratch.path().join(name);
            std::fs::create_dir_all(folder.join("t")).unwrap();
            let write = format!("copy (select 1 as kernel) to '{}/t/0.parquet'", folder.display());
            duckdb.csv(Tables { folder, names: &[] }, &write).unwrap();
            let read = duckdb.csv(Tables { folder, names: &["t"] }, "from t").unwrap();
            assert_eq!(Vec::from_iter(read.lines()), ["kernel", "1"], "{name}");
        }
    }
}
