//! Servers, links and relays' intakes, which move on a millisecond at a time.

use std::collections::VecDeque;

use rand::RngExt;
use rand::rngs::StdRng;
use tokio::sync::oneshot;

/// Milliseconds for a pass over 4.4 GB with 0, 32, 64 and so on queries.
pub type Passes = [f64; 9];

/// What a sum takes from its server's scan, in milliseconds of the whole machine.
const SENDING_A_SUM: f64 = 0.015;

pub struct Server {
    pub passes: Passes,
    /// How much slower than the usual machine it is.
    pub slowness: f64,
    /// How often a second its host stops it, and for how many milliseconds on average.
    pub stalls: (f64, f64),
    /// The part of the time in which its host takes some of its cores.
    pub robbed: f64,
    pub is_silent: bool,
    pub link: Pipe,
    /// If it has workers, by which their sums reach it.
    pub from_workers: Option<Pipe>,
    /// The part of its turn that each query has had, and whom to tell.
    pub queries: Vec<(f64, oneshot::Sender<()>)>,
    /// Milliseconds for which it cannot scan.
    owed: f64,
    /// The part of its cores that it has now.
    cores: f64,
    /// Its speed in about the last turn, as it measures that itself.
    speed: f64,
}

/// Carries so many bytes a millisecond, in the order in which they came.
pub struct Pipe {
    pub rate: f64,
    pub carried: f64,
    waiting: VecDeque<(f64, oneshot::Sender<()>)>,
}

impl Server {
    pub fn new(passes: Passes) -> Self {
        let (link, queries) = (Pipe::new(250e3), Vec::new());
        Self {
            passes,
            slowness: 1.0,
            stalls: (0.0, 0.0),
            robbed: 0.0,
            is_silent: false,
            link,
            from_workers: None,
            queries,
            owed: 0.0,
            cores: 1.0,
            speed: 1.0,
        }
    }

    fn pass(&self, batch: usize) -> f64 {
        let at = (batch / 32).min(self.passes.len() - 2);
        let slope = (self.passes[at + 1] - self.passes[at]) / 32.0;
        self.slowness * (self.passes[at] + slope * (batch - 32 * at) as f64)
    }

    pub fn expected_turn(&self) -> f64 {
        self.pass(self.queries.len() + 1) / self.speed
    }

    pub fn send(&mut self, sums: usize, bytes: f64) -> oneshot::Receiver<()> {
        self.owed += SENDING_A_SUM * sums as f64;
        self.link.carry(bytes)
    }

    pub fn tick(&mut self, rng: &mut StdRng) {
        self.link.tick();
        self.from_workers.iter_mut().for_each(Pipe::tick);
        self.queries.retain(|(_, done)| !done.is_closed());
        if rng.random_bool(self.stalls.0 / 1e3) {
            self.owed -= self.stalls.1 * rng.random::<f64>().ln();
        }
        if rng.random_bool(1.0 / 3e3) {
            self.cores = if rng.random_bool(self.robbed) { rng.random_range(0.6..0.9) } else { 1.0 };
        }
        if self.cores < 1.0 && rng.random_bool((1.0 - self.cores) / 6.0) {
            self.owed -= 6.0 * rng.random::<f64>().ln();
        }
        let lost = self.owed.min(1.0);
        self.owed -= lost;
        if self.queries.is_empty() || self.is_silent {
            return;
        }
        let pass = self.pass(self.queries.len());
        self.speed += (1.0 - lost - self.speed) / pass.max(20.0) * self.speed.max(0.2);
        self.queries.iter_mut().for_each(|(progress, _)| *progress += (1.0 - lost) / pass);
        self.queries.extract_if(.., |(progress, _)| *progress >= 1.0).for_each(|(_, done)| _ = done.send(()));
    }
}

impl Pipe {
    pub fn new(rate: f64) -> Self {
        Self { rate, carried: 0.0, waiting: VecDeque::new() }
    }

    pub fn carry(&mut self, bytes: f64) -> oneshot::Receiver<()> {
        let (done, through) = oneshot::channel();
        self.waiting.push_back((bytes, done));
        through
    }

    pub fn tick(&mut self) {
        let mut room = self.rate;
        while let Some((left, _)) = self.waiting.front_mut() {
            let part = left.min(room);
            (*left, room, self.carried) = (*left - part, room - part, self.carried + part);
            if *left > 0.0 {
                break;
            }
            self.waiting.pop_front().map(|(_, done)| done.send(()));
        }
    }
}
