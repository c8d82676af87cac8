//! A run's time: the wall clock is read once, so that a step in it cannot reorder a history.

use std::str::FromStr;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Context;
use lanternfold_history::Micros;

use crate::arguments::amount;

/// When a run begins.
#[derive(Clone, Copy)]
pub enum Start {
    /// In seconds after the Unix epoch.
    At(f64),
    /// Whoever started several generators chooses the time once they are all ready.
    WhenTold,
}

impl FromStr for Start {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        Ok(if text == "-" { Self::WhenTold } else { Self::At(amount(text)?) })
    }
}

impl Start {
    /// For a run that is ready to begin.
    pub async fn clock(start: Option<Self>) -> anyhow::Result<Clock> {
        Clock::new(match start {
            None => None,
            Some(Self::At(time)) => Some(time),
            Some(Self::WhenTold) => {
                println!("ready");
                // Not one of the runtime's threads, for which an interrupted run would wait.
                let (tell, told) = tokio::sync::oneshot::channel();
                std::thread::spawn(move || tell.send(std::io::stdin().lines().next()));
                let line = told.await?.context("standard input ended before it gave time zero")??;
                Some(amount(line.trim()).context("standard input did not give time zero")?)
            }
        })
    }
}

#[derive(Clone, Copy)]
pub struct Clock {
    zero: Instant,
    pub unix_zero: Micros,
}

impl Clock {
    /// Time zero is `start_at` seconds after the Unix epoch, or else now.
    pub fn new(start_at: Option<f64>) -> anyhow::Result<Self> {
        let (now, unix_now) = (Instant::now(), SystemTime::now().duration_since(UNIX_EPOCH)?);
        let unix_zero = start_at.map_or(unix_now, Duration::from_secs_f64);
        let ahead =
            unix_zero.checked_sub(unix_now).context("--start-at had passed by the time the readers were ready")?;
        Ok(Self { zero: now + ahead, unix_zero: micros(unix_zero) })
    }

    pub fn now(&self) -> Micros {
        self.unix(self.zero.elapsed())
    }

    pub fn unix(&self, at: Duration) -> Micros {
        self.unix_zero + micros(at)
    }

    pub fn instant(&self, at: Duration) -> Instant {
        self.zero + at
    }
}

pub fn micros(duration: Duration) -> Micros {
    duration.as_micros() as Micros
}
