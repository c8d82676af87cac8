//! Writes a node's [trace](lanternfold_net::trace) to a file of bounded size: a line of JSON for each retrieval.

use std::fmt::Write as _;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use lanternfold_net::trace::{Step, Timeline, switch_on};

/// A file that would grow past this takes the place of the one before it, so a trace is at most twice as large.
const MOST_FILE_BYTES: u64 = 32 << 20;

/// Traces from now on, on a thread that may wait for the disk. What cannot be written is left out.
pub fn start(path: PathBuf) -> io::Result<()> {
    let Some(timelines) = switch_on() else { return Ok(()) };
    let write = move || {
        let mut has_warned = false;
        for timeline in timelines {
            let began = (SystemTime::now() - timeline.began.elapsed()).duration_since(UNIX_EPOCH).unwrap_or_default();
            if let Err(error) = append(&path, &line(&timeline, began), MOST_FILE_BYTES)
                && !std::mem::replace(&mut has_warned, true)
            {
                tracing::warn!(%error, path = %path.display(), "cannot write the trace, which will have gaps");
            }
        }
    };
    std::thread::Builder::new().name("trace".into()).spawn(write).map(drop)
}

/// All times are in microseconds, and `began` is since 1970.
fn line(Timeline { ticket, steps, lasted, .. }: &Timeline, began: Duration) -> String {
    let (began, lasted) = (began.as_micros(), lasted.as_micros());
    let mut line = format!(r#"{{"ticket":{ticket},"began":{began},"lasted":{lasted},"steps":["#);
    for (index, (step, at)) in steps.iter().enumerate() {
        let (comma, at) = (if index == 0 { "" } else { "," }, at.as_micros());
        _ = match step {
            Step::Queued { micros } => write!(line, r#"{comma}["queued",{at},{micros}]"#),
            Step::Covers(kind) => write!(line, r#"{comma}["{}",{at}]"#, format!("{kind:?}").to_lowercase()),
            Step::Asked { share, sums } => write!(line, r#"{comma}["asked",{at},{share},{sums}]"#),
            Step::Answered { share } => write!(line, r#"{comma}["answered",{at},{share}]"#),
            Step::Refused { share } => write!(line, r#"{comma}["refused",{at},{share}]"#),
            Step::Enough { sum_bytes } => write!(line, r#"{comma}["enough",{at},{sum_bytes}]"#),
            Step::Worked { share, micros } => write!(line, r#"{comma}["worked",{at},{share},{micros}]"#),
            Step::Found => write!(line, r#"{comma}["found",{at}]"#),
            Step::Placed => write!(line, r#"{comma}["placed",{at}]"#),
            Step::Summed => write!(line, r#"{comma}["summed",{at}]"#),
        };
    }
    line + "]}\n"
}

/// It opens the file each time, so an operator may move or delete that at any moment.
fn append(path: &Path, line: &str, most_bytes: u64) -> io::Result<()> {
    if fs::metadata(path).is_ok_and(|file| file.len() + line.len() as u64 > most_bytes) {
        fs::rename(path, path.with_added_extension("old"))?;
    }
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options.create(true).append(true).open(path)?.write_all(line.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trace_keeps_its_newest_lines_in_two_files_of_bounded_size() {
        let folder = tempfile::tempdir().unwrap();
        let (path, mut all) = (folder.path().join("trace.jsonl"), String::new());
        for number in 0..300 {
            let line = format!("{}\n", number.to_string().repeat(number % 7 + 1));
            append(&path, &line, 100).unwrap();
            all += &line;
            let files = ["trace.jsonl.old", "trace.jsonl"].map(|name| fs::read_to_string(folder.path().join(name)));
            let files = files.map(Result::unwrap_or_default);
            assert!(files.iter().all(|file| file.len() <= 100));
            assert!(all.ends_with(&files.concat()) && files.concat().len() >= all.len().min(100));
        }
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 2);
    }
}
