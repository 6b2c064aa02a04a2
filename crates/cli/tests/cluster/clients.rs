//! The clients: built as their READMEs say, and then tested.
//!
//! Each has its own tests in `clients/`, and the code of its README is one more. They run against a
//! secure cluster, and write a line on standard output when they want a node killed or restarted.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use crank_forge::run;
use crank_harness::Cluster;
use serde_json::{Value, json};

use crate::client_cases::{self, complaint_of};
use crate::client_table::{self, Driver};
use crate::stage::{crank, setup};

fn start() -> Cluster {
    let cluster = setup(3, 2).flags(["--secure", "--explain-niceness", "0"]).start().unwrap();
    crank(&cluster, &["deploy", crank_forge::app_path("probe").to_str().unwrap()]);
    cluster
}

/// A copy of a client's folder, so that building it leaves nothing in the repository.
fn copy(cluster: &Cluster, client: &str) -> PathBuf {
    let original = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../clients").join(client);
    run(Command::new("cp").arg("-R").arg(original).arg(cluster.folder())).unwrap();
    cluster.folder().join(client)
}

/// All the code in a client's README, as one program.
fn readme_code(client: &Path, language: &str) -> String {
    let readme = fs::read_to_string(client.join("README.md")).unwrap();
    let code: String = readme.split("```").filter_map(|it| it.strip_prefix(language)).collect();
    assert!(code.contains("settle"), "{code}");
    code
}

/// Runs a program that must succeed, with its output among the test's.
fn check(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?}");
}

/// Runs a README's program, which must print what its comments say.
fn expect_output(cluster: &Cluster, program: &mut Command) {
    let printed = run(program.envs(client_table::environment(cluster))).unwrap();
    assert_eq!(printed, "{\"status\":\"settled\"}\n9223372036854775787\n4 trades");
}

/// Runs a program against the cluster, and does to the nodes what it asks. Returns how many died.
fn obey(cluster: &mut Cluster, command: &mut Command) -> usize {
    command.envs(client_table::environment(cluster));
    let piped = cluster.enclose(command).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = piped.spawn().unwrap();
    let mut killed = Vec::new();
    for line in BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap) {
        println!("{line}");
        if let Some(url) = line.strip_prefix("kill ") {
            let node = cluster.all().into_iter().find(|&node| cluster.node(node).url == url);
            killed.push(node.unwrap());
            cluster.kill(node.as_slice()).unwrap();
        } else if line == "restart" {
            cluster.restart(&killed[killed.len() - 1..]).unwrap();
            cluster.wait_until_serving().unwrap();
        } else {
            continue;
        }
        writeln!(child.stdin.as_mut().unwrap(), "done").unwrap();
    }
    assert!(child.wait().unwrap().success(), "its complaint is above");
    killed.len()
}

#[test]
fn the_python_wheel_is_typed_and_outlasts_killed_nodes() {
    let programs = crank_forge::pypi_programs(crank_forge::PYTHON_CLIENT_TOOLS).unwrap();
    let mut cluster = start();
    let client = copy(&cluster, "python");
    let python = |words: &str| {
        let mut command = Command::new(programs.join("python"));
        command.args(words.split(' ')).current_dir(&client).env("PYTHONPATH", client.join("site"));
        command
    };
    run(&mut python("-m build --no-isolation")).unwrap();
    let wheel = format!("dist/crankworks-{}-py3-none-any.whl", env!("CARGO_PKG_VERSION"));
    run(python("-m pip install --no-index --no-deps --target site").arg(wheel)).unwrap();
    check(&mut python("-m mypy src"));
    fs::remove_dir_all(client.join("src")).unwrap();
    fs::write(client.join("readme.py"), readme_code(&client, "python")).unwrap();
    check(&mut python("-m mypy tests readme.py"));

    client_cases::check(|urls, what| complaint_of(python("tests/ask.py").args([urls, what])));
    obey(&mut cluster, &mut python("readme.py"));
    assert_eq!(obey(&mut cluster, &mut python("-m unittest discover -v -s tests")), 3);
    client_table::check(&mut start(), Driver::Program(&|| python("tests/obey.py")));
}

#[test]
fn the_npm_package_is_typed_and_outlasts_killed_nodes() {
    let mut cluster = start();
    let client = copy(&cluster, "typescript");
    let tests = client.join("tests");
    let command = |folder: &Path, words: &str| {
        let mut command = Command::new(words.split(' ').next().unwrap());
        command.args(words.split(' ').skip(1)).current_dir(folder);
        command
    };
    assert!(!fs::read_to_string(client.join("package-lock.json")).unwrap().contains("://"));
    run(&mut command(&client, "npm ci --prefer-offline --no-audit --ignore-scripts")).unwrap();
    check(&mut command(&client, "npm pack --loglevel warn"));
    let tarball = format!("../crankworks-client-{}.tgz", env!("CARGO_PKG_VERSION"));
    run(command(&tests, "npm install --offline --no-audit").arg(tarball)).unwrap();
    fs::write(tests.join("readme.ts"), readme_code(&client, "ts")).unwrap();
    check(&mut command(&tests, "node ../node_modules/typescript/bin/tsc"));

    client_cases::check(|urls, what| {
        complaint_of(command(&tests, "node dist/ask.js").args([urls, what]))
    });
    let node = "node --test-reporter=spec --test-reporter-destination=stderr";
    obey(&mut cluster, command(&tests, node).arg("dist/readme.js"));
    obey(&mut cluster, command(&tests, node).arg("dist/attempts.js"));
    assert_eq!(obey(&mut cluster, command(&tests, node).arg("dist/cluster.js")), 3);
    client_table::check(&mut start(), Driver::Program(&|| command(&tests, "node dist/obey.js")));
}

#[test]
fn the_go_module_is_vetted_and_outlasts_killed_nodes() {
    let programs = crank_forge::go_programs().unwrap();
    let mut cluster = start();
    let client = copy(&cluster, "go");
    let go = |folder: &Path, words: &str| {
        let mut go = Command::new(programs.join("go"));
        check(
            go.args(words.split(' '))
                .current_dir(folder)
                .env("GOPROXY", "off")
                .env_remove("GOROOT"),
        );
    };
    assert_eq!(run(Command::new(programs.join("gofmt")).arg("-l").arg(&client)).unwrap(), "");
    for words in ["vet ./...", "test .", "build -buildvcs=false -o . ./internal/..."] {
        go(&client, words);
    }
    let user = cluster.folder().join("user");
    fs::create_dir(&user).unwrap();
    fs::write(user.join("main.go"), readme_code(&client, "go")).unwrap();
    go(&user, "mod init example");
    go(&user, "mod edit -require crankworks@v0.0.0 -replace crankworks=../go");
    go(&user, "build -buildvcs=false");

    expect_output(&cluster, &mut Command::new(user.join("example")));
    client_cases::check(|urls, what| {
        complaint_of(Command::new(client.join("ask")).args([urls, what]))
    });
    client_table::check(&mut cluster, Driver::Program(&|| Command::new(client.join("obey"))));
}

#[test]
fn the_java_jar_has_no_warning_and_outlasts_killed_nodes() {
    let jackson = crank_forge::java_libraries().unwrap();
    let mut cluster = start();
    let client = copy(&cluster, "java");
    fs::write(client.join("tests/Example.java"), readme_code(&client, "java")).unwrap();
    let readme = fs::read_to_string(client.join("README.md")).unwrap();
    let build = readme.lines().find(|line| line.starts_with("    javac ")).unwrap();
    let script = format!(r#"{build} && javac -cp "$JACKSON_JARS:crankworks.jar" tests/*.java"#);
    let strictly = "--release 17 -encoding UTF-8 -Xlint:all,-path -Werror";
    let mut shell = Command::new("sh");
    shell.args(["-c", &script]).env("JACKSON_JARS", &jackson).env("JDK_JAVAC_OPTIONS", strictly);
    check(shell.current_dir(&client));
    let java = |class: &str| {
        let mut java = Command::new("java");
        let path = format!("{}:crankworks.jar:tests", jackson.display());
        java.args(["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", &path, class]);
        java.current_dir(&client);
        java
    };

    check(&mut java("Decoding"));
    check(&mut java("Sites"));
    expect_output(&cluster, &mut java("Example"));
    client_cases::check(|urls, what| complaint_of(java("Ask").args([urls, what])));
    client_table::check(&mut cluster, Driver::Program(&|| java("Obey")));
}

#[test]
fn the_rust_client_outlasts_killed_nodes() {
    client_table::check(&mut start(), Driver::Rust);
}

#[test]
fn every_node_describes_every_app_that_has_been_deployed() {
    let mut cluster = start();
    for node in cluster.all() {
        let with_probe = |cluster: &Cluster| {
            let api: Value = cluster.get(node, "/openapi.json").ok()?.json().ok()?;
            api["paths"]["/v1/actors/puppet/{id}/perform"].is_object().then_some(api)
        };
        let api = cluster.wait_for("the second app", with_probe).unwrap();
        let follow = |schema: &Value| api.pointer(&schema["$ref"].as_str().unwrap()[1..]).unwrap();
        let schema_of = |body: &Value| body["content"]["application/json"]["schema"].clone();

        let settle = &api["paths"]["/v1/actors/contract/{id}/settle"]["post"];
        assert_eq!(follow(&schema_of(&settle["requestBody"]))["required"], json!(["qty", "price"]));
        let balance = &api["paths"]["/v1/actors/firm/{id}/balance"]["get"];
        let result = &schema_of(&balance["responses"]["200"])["properties"]["result"];
        assert_eq!(follow(&follow(result)["properties"]["cash"])["type"], "integer");
        assert!(api["paths"]["/v1/actors/puppet/{id}/backstage"].is_null());
        let puppet = api["tags"].as_array().unwrap().iter().find(|tag| tag["name"] == "puppet");
        assert_eq!(puppet.unwrap()["x-app"]["name"], "probe");
    }
}
