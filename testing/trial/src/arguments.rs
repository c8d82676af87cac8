//! The command line.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, ensure};
use clap::{ArgGroup, Args, Parser};
use lanternfold_node::scan::ScanWith;
use lanternfold_scheme::Settings;
use lanternfold_testbed::generated::Sizes;
use lanternfold_testbed::local::{EtcdSettings, Plan, WorkerPlan};

use crate::clock::Start;
use crate::cluster::Cluster;
use crate::followers::Follow;
use crate::lines::Lines;
use crate::privacy::Privacy;
use crate::trace::PlannedFault;

/// Loads a library, fails its nodes, and checks that it keeps its promises.
///
/// Exits with 0 if it did, 1 if it did not, and 2 if the trial could not be made.
#[derive(Parser)]
#[command(name = "lanternfold-trial", version)]
pub enum Command {
    /// Starts a library of real processes, or finds a running one, and offers it load in an open loop
    Run(Box<Run>),
    /// Judges recorded histories of one library together
    Check(Check),
    /// Plays 4 colluding servers and the relay, and tries to tell what real readers fetch
    Privacy(Privacy),
    /// Keeps many idle devices connected to the relays of a running library
    Follow(Follow),
    /// Runs a test library over many machines, with the `lanternfold` beside this program
    #[command(subcommand)]
    Cluster(Cluster),
    /// Carries packets over slow lines, for `bench/lines`
    #[command(hide = true)]
    Lines(Lines),
    /// Turns a message into JSON or back, for the tests in `web/reader`
    #[command(hide = true)]
    Message(crate::message::Message),
    /// Compares what another program sends for different targets, for the tests in `python/tests`
    #[command(hide = true)]
    Transcripts(crate::privacy::Transcripts),
    /// Runs a node, so that `--program` can name this program itself
    #[command(hide = true)]
    Serve { settings: PathBuf },
}

#[derive(Args)]
#[command(group(ArgGroup::new("load").required(true).args(["rate", "trace"])))]
pub struct Run {
    /// Documents in the library to start. With --profile, how many of the library's a rate draws from [default: all]
    #[arg(long, value_name = "N", required_unless_present = "profile")]
    pub documents: Option<usize>,
    /// Retrievals a second, at random times and of names with Zipf popularity
    #[arg(long, value_name = "R", requires = "seconds", value_parser = amount)]
    pub rate: Option<f64>,
    /// How long the rate lasts
    #[arg(long, value_name = "S", requires = "rate", value_parser = amount)]
    pub seconds: Option<f64>,
    /// Writes a second on top of the rate, or a share of it such as 5% [default: 1 to 60 reads, if the profile may write]
    #[arg(long, value_name = "W", requires = "rate")]
    pub writes: Option<Writes>,
    /// Retrievals of 16 slots a second on top of the rate, of generated documents that are long. Each part makes so many
    #[arg(long, value_name = "R", default_value_t = 0.0, requires = "rate", value_parser = amount)]
    pub long_reads: f64,
    /// Searches a second on top of the rate, of an index of noise. Each part makes so many
    #[arg(long, value_name = "R", default_value_t = 0.0, requires = "rate", value_parser = amount)]
    pub searches: f64,
    /// Leaves out the writes that would put, replace or delete a long document
    #[arg(long, requires = "rate")]
    pub short_writes: bool,
    /// Clients that the rate is spread over
    #[arg(long, value_name = "N", default_value_t = 60_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub clients: u32,
    /// Repeats an earlier run's times, names and sizes [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Operations and faults as JSON lines
    #[arg(long, value_name = "FILE")]
    pub trace: Option<PathBuf>,
    /// Records everything, for `check`
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Starts a library that takes long documents. With a rate, some puts and gets are then long ones
    #[arg(long)]
    pub long_documents: bool,
    /// Bypasses the relays
    #[arg(long)]
    pub direct: bool,
    /// Reaches relays and librarians through their fronts, as pages do. The readers' bytes are then not counted
    #[arg(long, conflicts_with = "direct")]
    pub web: bool,
    /// Devices, each with its own catalog and connections, that the clients are dealt out to [default: 4, or more to
    /// use all relays evenly]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub readers: Option<u16>,
    /// Retrievals that each device makes before time zero, as one that has been open all morning has
    #[arg(long, value_name = "N", default_value_t = 0, requires = "readers", conflicts_with = "web")]
    pub warm_reads: usize,
    /// The devices dial from this address and those that follow, so that `bench/lines` gives each a line of its own
    #[arg(long, value_name = "ADDRESS", requires = "readers", conflicts_with = "web")]
    pub first_address: Option<Ipv4Addr>,
    /// The devices do not follow the library, so each retrieval pins and catches up first
    #[arg(long, requires = "readers", conflicts_with = "web")]
    pub no_following: bool,
    /// The devices do not send their queries ahead
    #[arg(long, requires = "readers", conflicts_with = "web")]
    pub no_preparing: bool,
    /// Each retrieval opens a search's result: its name is located 3 s before it is due, and it goes by that hint
    #[arg(long, requires = "start_at")]
    pub hinted: bool,
    /// Records where each retrieval's milliseconds went, as JSON lines
    #[arg(long, value_name = "FILE")]
    pub times: Option<PathBuf>,
    /// Loads a library that is already running
    #[arg(long, value_name = "FILE", conflicts_with = "Setup")]
    pub profile: Option<PathBuf>,
    /// Offers only the Ith of N parts of the load, counting from 0
    #[arg(long, value_name = "I/N", requires_all = ["profile", "start_at"])]
    pub part: Option<Part>,
    /// The clients of this part, such as 500..1000, for parts of unequal sizes [default: every Nth]
    #[arg(long, value_name = "FROM..TO", requires = "part", value_parser = clients)]
    pub part_clients: Option<Range<u32>>,
    /// Time zero, the same for all parts. With `-` it prints `ready` once every device is open, and then reads the time
    /// from standard input
    #[arg(long, value_name = "UNIXTIME")]
    pub start_at: Option<Start>,
    #[command(flatten)]
    pub faults: Faults,
    /// The library can carry this load, so a refusal for overload is a violation too, and so is a write that fails
    #[arg(long)]
    pub within_capacity: bool,
    /// Prints a line for each second before the summary
    #[arg(long)]
    pub timeline: bool,
    #[command(flatten, next_help_heading = "The library to start (by default as `lanternfold up` would)")]
    pub setup: Setup,
}

#[derive(Args)]
pub struct Setup {
    /// Keeps the library and its logs here, or resumes the one that is here [default: a temporary folder]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// `mixed`, or `full` for documents that all fill their slots
    #[arg(long)]
    sizes: Option<Sizes>,
    /// Begins with noise for an index of the text, of so many bytes for each document
    #[arg(long, value_name = "BYTES")]
    index_bytes: Option<usize>,
    /// Has readers look names up once the library has this many [default: 600000]
    #[arg(long, value_name = "N")]
    large_from: Option<u64>,
    #[arg(long, value_name = "N")]
    slot_bytes: Option<usize>,
    #[arg(long, value_name = "L")]
    lanes: Option<usize>,
    #[arg(long, value_name = "A")]
    axes: Option<usize>,
    #[command(flatten)]
    workers: WorkerPlan,
    #[arg(long, value_name = "N")]
    relays: Option<usize>,
    #[arg(long, value_name = "N")]
    librarians: Option<usize>,
    /// How long writes wait before they are acknowledged. At 0, every read pins first [default: 1000]
    #[arg(long, value_name = "MS")]
    settling_ms: Option<u16>,
    /// Keeps the register in etcd, at these members' client URLs [default: in a file]
    #[arg(long, value_delimiter = ',', value_name = "URL,...")]
    etcd: Option<Vec<String>>,
    /// What the servers scan with. A graphics card takes a `--program` that was built with `--features gpu`
    #[arg(long, value_name = "WITH")]
    scan: Option<ScanWith>,
    /// What runs the nodes [default: the `lanternfold` beside this program]
    #[arg(long, value_name = "FILE")]
    pub program: Option<PathBuf>,
}

#[derive(Args)]
pub struct Faults {
    /// Such as 10:kill:0-5,relay0. In a library that the trial did not start, says what someone else does when
    #[arg(long = "fault", value_name = "SECONDS:FAULT:NODES")]
    pub list: Vec<PlannedFault>,
    /// How far from its time a fault by someone else may have struck
    #[arg(long = "fault-slack", value_name = "SECONDS", default_value_t = 2.0, value_parser = amount)]
    pub slack: f64,
}

#[derive(Args)]
pub struct Check {
    #[arg(required = true, value_name = "FILE")]
    pub files: Vec<PathBuf>,
    /// The most by which the clocks of two histories may differ
    #[arg(long, value_name = "MS", default_value_t = 20)]
    pub clock_error_ms: u32,
    /// For each file, how far ahead its machine's clock was measured to be. Keeps the check strict despite bad clocks
    #[arg(long, value_name = "MS,...", value_delimiter = ',', allow_hyphen_values = true)]
    pub clocks_ahead_ms: Vec<f64>,
    /// The files hold every write since the library was generated, so every read must be explained by them
    #[arg(long)]
    pub complete: bool,
    #[command(flatten)]
    pub faults: Faults,
    /// The library can carry this load, so a refusal for overload is a violation too, and so is a write that fails
    #[arg(long)]
    pub within_capacity: bool,
    /// Prints a line for each second before the summary
    #[arg(long)]
    pub timeline: bool,
}

impl Setup {
    pub fn adjust(&self, plan: Plan) -> anyhow::Result<Plan> {
        let (mut generated, usual) = (plan.generated, *plan.scheme);
        generated.sizes = self.sizes.unwrap_or(generated.sizes);
        generated.index_bytes = self.index_bytes.unwrap_or(generated.index_bytes);
        let settings = Settings {
            slot_bytes: self.slot_bytes.unwrap_or(usual.slot_bytes),
            lanes: self.lanes.unwrap_or(usual.lanes),
            axes: self.axes.unwrap_or(usual.axes),
            ..usual
        };
        Ok(Plan {
            generated,
            scheme: settings.try_into()?,
            settling_ms: self.settling_ms.unwrap_or(lanternfold_protocol::trust::Roster::USUAL_SETTLING_MS),
            relays: self.relays.unwrap_or(plan.relays),
            librarians: self.librarians.unwrap_or(plan.librarians),
            etcd: self.etcd.clone().map(|endpoints| EtcdSettings { endpoints, ..EtcdSettings::default() }),
            large_from: self.large_from,
            scan: self.scan,
            workers: self.workers,
            ..plan
        })
    }
}

#[derive(Clone, Copy)]
pub enum Writes {
    PerSecond(f64),
    ShareOfRate(f64),
}

impl Writes {
    /// The first tenant's peak: 10 writes to 600 retrievals.
    pub const USUAL: Self = Self::ShareOfRate(1.0 / 60.0);

    pub fn per_second(self, rate: f64) -> f64 {
        match self {
            Self::PerSecond(writes) => writes,
            Self::ShareOfRate(share) => share * rate,
        }
    }
}

impl FromStr for Writes {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        Ok(match text.strip_suffix('%') {
            Some(percent) => Self::ShareOfRate(amount(percent)? / 100.0),
            None => Self::PerSecond(amount(text)?),
        })
    }
}

/// Parts divide the clients between them, so that each client's pinned head lives in one process.
#[derive(Clone, Copy)]
pub struct Part {
    pub index: u32,
    pub count: u32,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn has(self, client: u32) -> bool {
        client % self.count == self.index
    }
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (index, count) = text.split_once('/').context("expected I/N, such as 0/4")?;
        let part = Self { index: index.parse()?, count: count.parse()? };
        ensure!(part.index < part.count, "parts count from 0 to N - 1");
        Ok(part)
    }
}

fn clients(text: &str) -> anyhow::Result<Range<u32>> {
    let (from, to) = text.split_once("..").context("expected FROM..TO, such as 500..1000")?;
    Ok(from.parse()?..to.parse()?)
}

pub fn amount(text: &str) -> anyhow::Result<f64> {
    let amount = text.parse()?;
    ensure!((0.0..1e12).contains(&amount), "expected a number that is not negative");
    Ok(amount)
}
