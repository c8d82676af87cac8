//! A relay's metrics of each server, labelled by share.

use std::sync::atomic::AtomicU64;

use lanternfold_protocol::waits::{Pace, Waits};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

pub fn register(registry: &mut Registry, by_share: &[Waits]) {
    let mut gauges = |name, help, figure: fn(&Waits) -> Option<f64>| {
        let family = Family::<[(&str, usize); 1], Gauge<f64, AtomicU64>>::default();
        for (share, value) in by_share.iter().enumerate().filter_map(|(share, waits)| Some((share, figure(waits)?))) {
            family.get_or_create(&[("share", share)]).set(value);
        }
        registry.register(name, help, family);
    };
    gauges("server_wait_seconds", "Its mean wait in the last minute", |it| Some(f64::from(it.wait_ms?) / 1000.0));
    gauges("server_asked_percent", "How many retrievals asked it", |it| Some(it.asked_percent.into()));
    gauges("server_last_percent", "How many of those waited for it last", |it| Some(it.last_percent.into()));
    gauges("server_missed_percent", "How many of those went on without it", |it| Some(it.missed_percent.into()));
    gauges("server_bytes_per_second", "The sums that it sent this relay", |it| Some(it.bytes_a_second as f64));
    gauges("server_slow", "Whether it is far later than most, if this relay can tell", |it| {
        (it.pace != Pace::Unknown).then(|| (it.pace == Pace::Slow).into())
    });
}
