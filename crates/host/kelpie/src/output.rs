//! Results go to stdout, for people or as JSON. Notes and progress go to stderr.

use std::cell::Cell;
use std::fmt::Display;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use comfy_table::{Table, presets};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

use crate::error::{Context, Result};
use crate::units::Size;

#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Print JSON, for scripts
    #[arg(long, global = true)]
    pub json: bool,
}

impl Output {
    pub fn show<T: Serialize>(self, value: &T, for_people: impl FnOnce(&T) -> String) -> Result {
        write(self.render(value, for_people))
    }

    /// For what the caller can't do without, such as a new token. Here a reader that has gone is an error too.
    pub fn deliver<T: Serialize>(self, value: &T, for_people: impl FnOnce(&T) -> String) -> Result {
        print(self.render(value, for_people)).doing("print the result")
    }

    fn render<T: Serialize>(self, value: &T, for_people: impl FnOnce(&T) -> String) -> String {
        let json = || serde_json::to_string_pretty(value).expect("reports have only string keys");
        format!("{}\n", if self.json { json() } else { for_people(value) })
    }

    /// Reports a change. Failing to print must not make it look as if nothing had changed.
    pub fn show_changed<T: Serialize>(self, value: &T, for_people: impl FnOnce(&T) -> String) -> Result {
        let _ = self.show(value, for_people);
        Ok(())
    }

    /// Reports a change that has nothing to show but a sentence.
    pub fn done(self, message: impl Display) -> Result {
        let message = message.to_string();
        self.show_changed(&serde_json::json!({"done": true, "message": message}), |_| message.clone())
    }
}

/// A reader that has seen enough, such as `head`, is no error.
pub fn write(text: impl Display) -> Result {
    match print(text) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome.doing("print the result"),
    }
}

fn print(text: impl Display) -> io::Result<()> {
    let mut stdout = io::stdout().lock();
    write!(stdout, "{text}").and_then(|()| stdout.flush())
}

pub fn note(text: impl Display) {
    let _ = writeln!(io::stderr(), "{text}");
}

/// For a file of metrics: anybody may read it, and never sees part of it.
pub fn replace_file(path: &Path, text: &str) -> io::Result<()> {
    let readable = std::fs::Permissions::from_mode(0o644);
    let mut file =
        tempfile::Builder::new().permissions(readable).tempfile_in(path.parent().unwrap_or(path))?;
    file.write_all(text.as_bytes())?;
    Ok(file.persist(path).map(drop)?)
}

/// Aligned columns with no rules between them, so that `awk` can read them too.
pub fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

pub fn headed<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    table(std::iter::once(header.map(String::from)).chain(rows))
}

pub fn bytes_bar(label: &str, total: u64) -> ProgressBar {
    bar(label, total, "{prefix} {wide_bar:.cyan/blue} {bytes}/{total_bytes}, {eta} left")
}

/// A bar on a terminal. Elsewhere, as in a nightly job's log, it is a line now and then.
pub struct Progress {
    bar: ProgressBar,
    last_line: Cell<Option<Instant>>,
}

impl Progress {
    const LINE_INTERVAL: Duration = Duration::from_secs(10);

    pub fn new(label: &str) -> Self {
        Self { bar: bytes_bar(label, 0), last_line: Cell::new(None) }
    }

    pub fn report(&self, done: u64, total: u64) {
        self.bar.set_length(total);
        self.bar.set_position(done);
        if self.bar.is_hidden() && self.last_line.get().is_none_or(|it| it.elapsed() >= Self::LINE_INTERVAL) {
            self.last_line.set(Some(Instant::now()));
            note(format_args!("{}: {} of {}", self.bar.prefix(), Size(done), Size(total)));
        }
    }
}

pub fn count_bar(label: &str, total: u64) -> ProgressBar {
    bar(label, total, "{prefix} {wide_bar:.cyan/blue} {pos}/{len} {msg}")
}

/// Drawn only on a terminal, and wiped when dropped.
fn bar(label: &str, total: u64, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the templates above are valid");
    let bar = ProgressBar::new(total).with_style(style.progress_chars("━╸─")).with_prefix(label.to_owned());
    bar.enable_steady_tick(Duration::from_millis(200));
    bar.with_finish(ProgressFinish::AndClear)
}
