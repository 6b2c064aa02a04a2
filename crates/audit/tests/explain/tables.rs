//! The Parquet tables say what clients were told.

use std::fs::{self, File};
use std::path::Path;

use crank_audit::SnapshotCut;
use crank_kernel::{BatchIndex, Settings};
use parquet::data_type::{ByteArrayType, Int64Type};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::writer::SerializedFileWriter;
use parquet::record::Field;
use probe_actors::Step::{Count, Float, Forward, Panic, Sleep};
use serde_json::json;

use crate::cluster::Cluster;
use crate::network::Weather::Calm;
use crate::record::{Record, tangle};

#[test]
fn tables_that_fail_midway_leave_nothing_and_can_be_written_again() {
    let record = Record::of(&tangle(&Settings::new(3), Calm, 1));
    let (folder, whole, mut broken) = (
        tempfile::tempdir().unwrap(),
        record.auditor(1),
        Record::of(&tangle(&Settings::new(3), Calm, 1)),
    );
    broken.borrow_segments(&Record::of(&tangle(&Settings::new(3), Calm, 2)), 1, BatchIndex(100));
    broken.auditor(1).tabulate(None, folder.path()).unwrap_err();
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    whole.tabulate(None, folder.path()).unwrap();
    whole.tabulate(None, folder.path()).unwrap_err();
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 3);
}

#[test]
fn the_row_that_answered_a_forwarded_request_has_its_status_and_its_own_call() {
    let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
    for (callee, step) in [("b", Count), ("b", Panic), ("a", Count)] {
        cluster.perform("a", &[Forward(callee.into(), vec![step])]);
    }
    let (record, folder) = (Record::of(&cluster), tempfile::tempdir().unwrap());
    record.auditor(1).tabulate(None, folder.path()).unwrap();
    let (mut statuses, mut callees) = (Vec::new(), 0);
    for file in fs::read_dir(folder.path().join("deliveries")).unwrap() {
        for row in SerializedFileReader::new(File::open(file.unwrap().path()).unwrap()).unwrap() {
            let row = row.unwrap();
            let cell = |name| row.get_column_iter().find(|it| it.0 == name).unwrap().1.to_string();
            let is_request = cell("argument").contains("Forward");
            callees += u32::from(!is_request);
            if cell("answered") != "null" {
                assert!(is_request && cell("actor_id") == r#""a""#, "{row}");
                statuses.push(cell("status"));
            }
        }
    }
    statuses.sort();
    assert_eq!(statuses, [r#""failed""#, r#""returned""#, r#""returned""#]);
    assert_eq!(callees, 3);
}

/// Writes a table of work in flight whose one row is like that of `file`, but for its argument.
fn respell(file: &Path, argument: &str) {
    let reader = SerializedFileReader::new(File::open(file).unwrap()).unwrap();
    let schema = reader.metadata().file_metadata().schema_descr().root_schema_ptr();
    let [row] = Vec::from_iter(reader.into_iter().flatten()).try_into().unwrap();
    let file = File::create(file).unwrap();
    let mut writer = SerializedFileWriter::new(file, schema, Default::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for (name, cell) in row.get_column_iter() {
        let mut column = group.next_column().unwrap().unwrap();
        let text = |text: &str| [if name == "argument" { argument } else { text }.into()];
        let written = match cell {
            Field::Long(it) | Field::TimestampMillis(it) => {
                column.typed::<Int64Type>().write_batch(&[*it], Some(&[1]), None)
            }
            Field::Str(it) => {
                column.typed::<ByteArrayType>().write_batch(&text(it), Some(&[1]), None)
            }
            _ => column.typed::<ByteArrayType>().write_batch(&[], Some(&[0]), None),
        };
        written.and_then(|_| column.close()).unwrap();
    }
    group.close().unwrap();
    writer.close().unwrap();
}

#[test]
fn no_other_value_passes_for_an_infinity() {
    let mut cluster = Cluster::with_settings(&Settings::new(1), &["probe"], Calm, 0);
    cluster.begin("a", &[Float(f64::INFINITY), Sleep(1000)]);
    cluster.drain();
    let kernel = &cluster.members[0].kernel;
    let end = json!({"batch": kernel.batch(), "hash_start": kernel.hash().to_string()[..16]});
    let cut =
        json!({"id": "", "time_ms": kernel.pressure().time, "close": false, "kernels": [end]});
    let mut cut: SnapshotCut = serde_json::from_value(cut).unwrap();
    cut.id = cut.id_start();

    let record = Record::of(&cluster);
    let [folder, scratch] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (folder, auditor) = (folder.path(), record.auditor(1));
    auditor.tabulate_snapshot(&cut, folder).unwrap();
    let passes = || auditor.check_snapshot(&cut, &[], folder, scratch.path()).unwrap().is_empty();
    assert!(passes());
    for float in ["null", "1.0"] {
        let argument = format!(r#"[{{"Float":{float}}},{{"Sleep":1000}}]"#);
        respell(&folder.join("in_flight/0000.parquet"), &argument);
        assert!(!passes(), "{float}");
    }
}
