//! Has Prometheus's own evaluator judge the sample alerts, on metrics that real nodes gave.

use std::collections::BTreeMap;
use std::process::Command;

use serde_json::json;

const RULES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/samples/operators/alerts.yml");
/// Two minutes apart, these outlast the longest `for` of any rule.
const SAMPLES: usize = 750;

/// Each series by its name and labels.
pub type Scrape = BTreeMap<String, f64>;

/// With the labels and the `up` that Prometheus adds. `page` is none if the node did not answer.
pub fn scrape(instance: &str, page: Option<&str>) -> Scrape {
    let ours = format!(r#"{{job="lanternfold",instance="{instance}""#);
    let series = page.unwrap_or_default().lines().filter(|line| !line.starts_with('#')).map(|line| {
        let (series, value) = line.rsplit_once(' ').unwrap();
        let series = match series.split_once('{') {
            Some((name, labels)) => format!("{name}{ours},{labels}"),
            None => format!("{series}{ours}}}"),
        };
        (series, value.parse().unwrap())
    });
    series.chain([(format!("up{ours}}}"), page.is_some().into())]).collect()
}

/// Checks that exactly these alerts, each on its instance, would fire if things went on for a day as they did between
/// two scrapes: with gauges where they are, and counters rising as they did.
#[track_caller]
pub fn fire(before: &Scrape, after: &Scrape, expected: &[(&str, &str)]) {
    // Waits on a machine that runs other tests say nothing of this one.
    let series = after.iter().filter(|(series, _)| !series.contains("_bucket{")).map(|(series, value)| {
        let is_counter = series.contains("_total{") || series.contains("_count{");
        let step = if is_counter { value - before.get(series).unwrap_or(&0.0) } else { 0.0 };
        json!({ "series": series, "values": format!("{value}+{step}x{SAMPLES}") })
    });
    let firing = |(alert, instance): &(&str, &str)| {
        let instance = if instance.is_empty() { String::new() } else { format!(r#",instance="{instance}""#) };
        json!({ "labels": format!(r#"{{alertname="{alert}"{instance}}}"#), "value": 1 })
    };
    let test = json!({
        "rule_files": [RULES],
        "evaluation_interval": "2m",
        "tests": [{
            "interval": "2m",
            "input_series": series.collect::<Vec<_>>(),
            "promql_expr_test": [{
                "expr": r#"count by (alertname, instance) (ALERTS{alertstate="firing"})"#,
                "eval_time": format!("{}m", 2 * SAMPLES),
                "exp_samples": expected.iter().map(firing).collect::<Vec<_>>(),
            }],
        }],
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, test.to_string()).unwrap();
    let ran = Command::new("promtool").args(["test", "rules"]).arg(file.path()).output();
    let ran = ran.expect("promtool is installed, as by `scripts/test --install`");
    assert!(ran.status.success(), "{}{}", String::from_utf8_lossy(&ran.stdout), String::from_utf8_lossy(&ran.stderr));
}
