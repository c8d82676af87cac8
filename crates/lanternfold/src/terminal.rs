//! Progress bars, which show only on a terminal, and words that are safe to print there.

use std::path::Path;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use lanternfold_client::Client;

/// A path for a message. A terminal would obey the control characters that a file's name may have.
pub fn shown(path: &Path) -> String {
    let escaped = |c: char| if c.is_control() { c.escape_debug().to_string() } else { c.into() };
    path.to_string_lossy().chars().map(escaped).collect()
}

/// A bar that clears itself when dropped. `counts` is a template for what follows it.
pub fn bar(doing: &str, counts: &str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template(&format!("{doing} {{wide_bar}} {counts}, {{eta}} left"))
        .expect("a valid template");
    ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear)
}

/// Shows the catalog's download, if `work` comes to need one.
pub async fn with_catalog_bar<T>(client: &Client, work: impl Future<Output = T>) -> T {
    with_bar("Fetching the catalog", "{percent}%", || client.progress(), work).await
}

/// Shows a bar during `work`, whenever there is any `progress` to show.
pub async fn with_bar<T>(
    doing: &str,
    counts: &str,
    progress: impl Fn() -> Option<(u64, u64)>,
    work: impl Future<Output = T>,
) -> T {
    let mut shown: Option<ProgressBar> = None;
    let show = || {
        shown = progress().map(|(done, total)| {
            let bar = shown.take().unwrap_or_else(|| bar(doing, counts, total));
            bar.set_position(done);
            bar
        });
    };
    showing(show, work).await
}

/// Calls `show` several times a second during `work`.
pub async fn showing<T>(mut show: impl FnMut(), work: impl Future<Output = T>) -> T {
    let show = async {
        loop {
            tokio::time::sleep(Duration::from_millis(200)).await;
            show();
        }
    };
    tokio::select! {
        outcome = work => outcome,
        never = show => never,
    }
}
