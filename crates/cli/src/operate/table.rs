//! Lists of JSON objects, as columns for people.

use std::fmt::Write;

use serde_json::Value;

/// The named members of each row, under a title.
pub fn table(title: &str, columns: &[&str], rows: &[Value]) -> String {
    if rows.is_empty() {
        return format!("{title}: none\n\n");
    }
    let mut lines = vec![columns.iter().map(|name| name.replace('_', " ")).collect::<Vec<_>>()];
    lines.extend(rows.iter().map(|row| columns.iter().map(|name| cell(&row[name])).collect()));
    let width = |column: usize| lines.iter().map(|line| line[column].chars().count()).max();
    let widths: Vec<_> = (0..columns.len()).filter_map(width).collect();
    let mut text = format!("{title}\n");
    for line in &lines {
        let padded = line.iter().zip(&widths).map(|(cell, width)| format!("  {cell:<width$}"));
        let _ = writeln!(text, "{}", padded.collect::<String>().trim_end());
    }
    text + "\n"
}

/// One value, on one line. Clients choose names, so none may speak to the terminal.
pub fn cell(value: &Value) -> String {
    match value {
        Value::Null => "-".to_owned(),
        Value::String(text) if text.is_empty() => "-".to_owned(),
        Value::String(text) => text.replace(char::is_control, " "),
        other => other.to_string(),
    }
}
