//! What the compiler says of mistakes, and that it accepts the guide's code.

use std::collections::BTreeMap;
use std::path::Path;

use crank_forge::lay;

fn build(files: &[(&str, &str)]) -> Result<(), String> {
    let folder = tempfile::tempdir().unwrap();
    let package = ("package.json", r#"{"name": "trial", "crankworks": {}}"#);
    for (path, text) in files.iter().chain([&package]) {
        lay::file(&folder.path().join(path), text.as_bytes()).unwrap();
    }
    crank_typescript::build(folder.path()).map(drop).map_err(|error| error.to_string())
}

#[test]
fn each_mistake_is_laid_at_its_line_with_what_to_do_instead() {
    for file in Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/mistakes").read_dir().unwrap() {
        let source = std::fs::read_to_string(file.unwrap().path()).unwrap();
        let said = build(&[("src/app.ts", &source)]).unwrap_err();
        // Less the source that each quotes, or the comment there would always be found.
        let complaints: BTreeMap<usize, &str> = (said.split("\nsrc/app.ts:").skip(1))
            .map(|complaint| complaint.split_once(':').unwrap())
            .map(|(line, rest)| (line.parse().unwrap(), rest.split("// error:").next().unwrap()))
            .collect();
        let expected: BTreeMap<usize, &str> = ((1..).zip(source.lines()))
            .filter_map(|(number, line)| Some((number, line.split_once(" // error: ")?.1)))
            .collect();
        assert!(complaints.keys().eq(expected.keys()), "{said}");
        for (line, words) in expected {
            assert!(complaints[&line].contains(words), "line {line} lacks {words}:\n{said}");
        }
    }
}

#[test]
fn the_top_of_a_file_has_no_time_or_chance() {
    for (expression, place) in [
        ("Date.now()", "(at src/app.ts:2)"),
        ("Math.random()", "(at src/app.ts:2)"),
        ("new Date()", ""),
    ] {
        let source = format!(
            "import {{ actor }} from 'crankworks';\nconst early = {expression};\n\
             @actor export class Early {{ at = Number(early); }}"
        );
        let said = build(&[("src/app.ts", &source)]).unwrap_err();
        assert!(
            [expression, "Move this into a method", place].iter().all(|it| said.contains(it)),
            "{said}"
        );
    }
}

#[test]
fn the_guides_code_builds() {
    let blocks = include_str!("../../../../docs/guide/typescript.md").split("```ts\n").skip(1);
    let blocks: Vec<_> = blocks.map(|block| block.split_once("```").unwrap().0).collect();
    let paths: Vec<_> = (0..blocks.len()).map(|number| format!("src/block{number}.ts")).collect();
    assert!(blocks.len() >= 5);
    let files: Vec<_> = paths.iter().map(String::as_str).zip(blocks).collect();
    build(&files).unwrap_or_else(|said| panic!("{said}"));
}

#[test]
fn a_package_is_bundled_and_named_in_source_lines() {
    let files = [
        ("node_modules/lib/package.json", r#"{"main": "main.js"}"#),
        ("node_modules/lib/main.d.ts", "export function start(): number;"),
        ("node_modules/lib/main.js", "\nexports.start = () => { throw new Error('no'); };"),
        (
            "src/app.ts",
            "import { actor } from 'crankworks';\nimport { start } from 'lib';\nstart();\n@actor export class App {}",
        ),
    ];
    let said = build(&files).unwrap_err();
    assert!(said.ends_with("no (at node_modules/lib/main.js:2, from src/app.ts:3)"), "{said}");
}
