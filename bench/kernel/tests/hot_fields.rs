//! Fails if locks pass on more slowly, or an overloaded actor loses its rate. Time is counted in rounds, so a busy machine changes nothing.

use std::process::Command;

#[test]
fn locked_actors_keep_their_rate_and_refuse_the_excess() {
    let arguments = ["hot-fields", "--kernels=8", "--settlements=20000"];
    let output = Command::new(env!("CARGO_BIN_EXE_bench-kernel")).args(arguments).output().unwrap();
    let [report, log] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    println!("{report}");
    assert!(output.status.success(), "{log}");
    let figure = |load: &str, unit: &str| -> f64 {
        let (_, figures) = report.lines().find_map(|it| it.split_once(load)).unwrap();
        figures.split_once(unit).unwrap().0.split(' ').next_back().unwrap().parse().unwrap()
    };
    assert!(figure("200 firms, 200 open:", " a round") > 5.0);
    assert!(figure("200 firms, 200 clients:", " refused") < 1.0);
    let (best, overloaded) = ("3 firms,   8 open:", "3 firms,  64 a round:");
    assert!(figure(overloaded, " a round") > figure(best, " a round") * 2.0 / 3.0);
    assert!(figure(overloaded, " refused") > 0.0 && figure(overloaded, " rounds") < 2_000.0);
}
