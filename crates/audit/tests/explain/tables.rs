//! The Parquet tables say what clients were told.

use std::fs::{self, File};

use parquet::file::reader::SerializedFileReader;
use probe_actors::Step::{Count, Forward, Panic};

use crate::cluster::Cluster;
use crate::network::Weather::Calm;
use crate::record::Record;

#[test]
fn the_row_that_answered_a_forwarded_request_has_its_status() {
    let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
    [Count, Panic]
        .into_iter()
        .for_each(|it| _ = cluster.perform("a", &[Forward("b".into(), vec![it])]));
    let (record, folder) = (Record::of(&cluster), tempfile::tempdir().unwrap());
    record.auditor(1).tabulate(None, folder.path()).unwrap();
    let mut statuses = Vec::new();
    for file in fs::read_dir(folder.path().join("deliveries")).unwrap() {
        for row in SerializedFileReader::new(File::open(file.unwrap().path()).unwrap()).unwrap() {
            let row = row.unwrap();
            let cell = |name| row.get_column_iter().find(|it| it.0 == name).unwrap().1.to_string();
            statuses.extend((cell("answered") != "null").then(|| cell("status")));
        }
    }
    statuses.sort();
    assert_eq!(statuses, [r#""failed""#, r#""returned""#]);
}
