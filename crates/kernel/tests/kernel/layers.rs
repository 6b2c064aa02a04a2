//! Each of the kernel's folders imports only from those below it, so there is no circle.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

/// From the bottom up. Those before `state` are its parts, and those after it work on the whole.
const LAYERS: &[&str] = &[
    "collections",
    "api",
    "checkpoint",
    "guest",
    "actors",
    "escrow",
    "parts",
    "admission",
    "messages",
    "streams",
    "queue",
    "tasks",
    "txn",
    "apps",
    "admin",
    "outside",
    "state",
    "crank",
    "commands",
    "run",
    "kernel",
    "inspect",
    "import",
];

#[test]
fn a_lower_folder_imports_nothing_from_above() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let root = fs::read_to_string(source.join("lib.rs")).unwrap();
    for folder in root.lines().filter_map(|line| line.strip_prefix("mod ")?.strip_suffix(';')) {
        assert!(LAYERS.contains(&folder), "`{folder}` has no place among the layers");
    }
    let exported = exports(&root);
    let (mut upwards, mut imports) = (Vec::new(), 0);
    for (height, layer) in LAYERS.iter().enumerate() {
        let folder = Some(source.join(layer)).filter(|path| path.is_dir());
        let folder = folder.into_iter().flat_map(walkdir::WalkDir::new);
        let files = folder.map(|entry| entry.unwrap().into_path()).filter(|path| path.is_file());
        for file in files.chain([source.join(layer).with_extension("rs")]) {
            let text = fs::read_to_string(&file).unwrap();
            let code = text.lines().filter(|line| !line.trim_start().starts_with("//"));
            for path in code.collect::<String>().split("crate::").skip(1) {
                for name in first_names(path) {
                    let folder = exported.get(name).map_or(name, String::as_str);
                    imports += 1;
                    if !LAYERS[..=height].contains(&folder) && !folder.starts_with("crank_") {
                        upwards.push(format!("{} imports {name} from above", file.display()));
                    }
                }
            }
        }
    }
    assert!(imports > 50, "only {imports} imports were found");
    assert!(upwards.is_empty(), "{}", upwards.join("\n"));
}

/// The first name of a path or, if it begins with braces, each name in those.
fn first_names(path: &str) -> Vec<&str> {
    match path.strip_prefix('{') {
        Some(list) => words(list.split('}').next().unwrap()).collect(),
        None => words(path).take(1).collect(),
    }
}

/// For each name that the crate exports, the folder that it comes from.
fn exports(root: &str) -> BTreeMap<String, String> {
    let mut folders = BTreeMap::new();
    for export in root.split("pub use ").skip(1) {
        let export = export.split(';').next().unwrap();
        let (folder, names) = (words(export).next().unwrap(), export.rsplit("::").next().unwrap());
        folders.extend(words(names).map(|name| (name.to_owned(), folder.to_owned())));
    }
    folders
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|word| !word.is_empty())
}
