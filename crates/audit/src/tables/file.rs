//! Writes a Parquet file row by row, without Arrow.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use bytes::BytesMut;
use parquet::basic::Compression;
use parquet::column::writer::ColumnWriter;
use parquet::data_type::ByteArray;
use parquet::errors::Result;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

/// Rows are held until there are about this many bytes of them, and then written as one group.
const GROUP_BYTES: usize = 8 << 20;
/// What holding one cell costs, beyond its text.
const CELL_BYTES: usize = 32;

/// One value. A column of numbers is `int64`, and one of text is `binary`.
#[derive(Clone, Copy)]
pub(crate) enum Cell<'a> {
    Number(u64),
    OptionalNumber(Option<u64>),
    Text(Option<&'a str>),
}

pub(crate) struct Table {
    writer: SerializedFileWriter<File>,
    columns: Vec<Column>,
    /// Texts are cut from this, which spares each an allocation.
    arena: BytesMut,
    held_bytes: usize,
    rows: u64,
}

#[derive(Default)]
struct Column {
    numbers: Vec<i64>,
    texts: Vec<ByteArray>,
    /// For each row, 1 if it has a value. Empty in a column of required numbers.
    present: Vec<i16>,
}

impl Table {
    pub fn create(path: &Path, schema: &str) -> Result<Self> {
        let schema = parse_message_type(schema)?;
        let columns = schema.get_fields().iter().map(|_| Column::default()).collect();
        let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
        let writer =
            SerializedFileWriter::new(File::create(path)?, Arc::new(schema), Arc::new(properties))?;
        Ok(Self {
            writer,
            columns,
            arena: BytesMut::with_capacity(1 << 16),
            held_bytes: 0,
            rows: 0,
        })
    }

    pub fn add<'a>(&mut self, row: impl Iterator<Item = &'a Cell<'a>>) -> Result<()> {
        for (column, cell) in self.columns.iter_mut().zip(row) {
            match *cell {
                Cell::Number(number) => column.numbers.push(number.cast_signed()),
                Cell::OptionalNumber(Some(number)) => {
                    column.numbers.push(number.cast_signed());
                    column.present.push(1);
                }
                Cell::OptionalNumber(None) | Cell::Text(None) => column.present.push(0),
                Cell::Text(Some(text)) => {
                    self.arena.extend_from_slice(text.as_bytes());
                    self.held_bytes += text.len();
                    column.texts.push(self.arena.split().freeze().into());
                    column.present.push(1);
                }
            }
        }
        self.held_bytes += CELL_BYTES * self.columns.len();
        self.rows += 1;
        if self.held_bytes >= GROUP_BYTES { self.write_group() } else { Ok(()) }
    }

    /// Returns how many rows the file has.
    pub fn close(mut self) -> Result<u64> {
        if self.held_bytes > 0 {
            self.write_group()?;
        }
        self.writer.close().map(|_| self.rows)
    }

    fn write_group(&mut self) -> Result<()> {
        let mut group = self.writer.next_row_group()?;
        for column in &mut self.columns {
            let Column { numbers, texts, present } = std::mem::take(column);
            let mut writer = group.next_column()?.expect("there is one for each field");
            let present = Some(&present[..]).filter(|present| !present.is_empty());
            match writer.untyped() {
                ColumnWriter::Int64ColumnWriter(it) => it.write_batch(&numbers, present, None),
                ColumnWriter::ByteArrayColumnWriter(it) => it.write_batch(&texts, present, None),
                _ => unreachable!("a column holds numbers or text"),
            }?;
            writer.close()?;
        }
        self.held_bytes = 0;
        group.close().map(drop)
    }
}

impl From<u64> for Cell<'_> {
    fn from(number: u64) -> Self {
        Self::Number(number)
    }
}

impl<'a> From<&'a str> for Cell<'a> {
    fn from(text: &'a str) -> Self {
        Self::Text(Some(text))
    }
}

impl<'a> From<Option<&'a str>> for Cell<'a> {
    fn from(text: Option<&'a str>) -> Self {
        Self::Text(text)
    }
}
