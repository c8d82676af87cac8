use lanternfold_protocol::trust::Roster;
use lanternfold_scheme::{Scheme, Settings, SettingsError};

use crate::generated::{Generated, Sizes};
use crate::local::EtcdSettings;

/// What a test library is like, on one machine or many.
#[derive(clap::Args)]
pub struct Shape {
    /// Fill a new library with this many generated documents, named doc-000000 and so on
    #[arg(long, default_value_t = 0, value_name = "N")]
    documents: usize,
    // Off, as in a tenant's library: servers can tell that a long document is fetched. Turn it on for documents over
    // a slot, which 131 of 598 real opinions were. See journal/decisions/long-documents.md.
    /// Let `get --long` fetch documents that are longer than a slot
    #[arg(long)]
    pub long_documents: bool,
    /// How long a new library's writes wait before they are acknowledged, so that open readers need not pin first [default: 1000, or 0 in a pilot]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u16).range(..=5000))]
    settling_ms: Option<u16>,
    /// Keep the register in etcd, at these members' client URLs [default: in a file]
    #[arg(long, value_delimiter = ',', value_name = "URL,...")]
    etcd: Option<Vec<String>>,
    /// The generated documents' sizes
    #[arg(long, default_value_t, help_heading = "For tests")]
    sizes: Sizes,
    /// Give the generated documents names, titles and citations like those of real cases
    #[arg(long, help_heading = "For tests")]
    case_names: bool,
    /// Begin with noise for an index of the text, of so many bytes for each document. Only a trial can search it
    #[arg(long, default_value_t = 0, value_name = "BYTES", help_heading = "For tests")]
    index_bytes: usize,
    /// With `--sizes stored`, leave out the documents of more slots than this [default: 16]
    #[arg(long, value_name = "N", help_heading = "For tests")]
    most_slots: Option<u8>,
    /// Have readers look names up, and hold none, once a new library has this many [default: 600000]
    #[arg(long, value_name = "N", help_heading = "For tests")]
    pub large_from: Option<u64>,
    #[arg(long, default_value_t = Settings::default().slot_bytes, help_heading = "For tests")]
    slot_bytes: usize,
    /// [default: 6, or 2 in a pilot]
    #[arg(long, help_heading = "For tests")]
    lanes: Option<usize>,
    #[arg(long, default_value_t = Settings::default().axes, help_heading = "For tests")]
    axes: usize,
}

impl Shape {
    /// The documents that it begins with.
    pub fn generated(&self, seed: u32) -> Generated {
        let &Self { documents, sizes, case_names, index_bytes, most_slots, .. } = self;
        Generated { documents, sizes, seed: seed.into(), case_names, index_bytes, most_slots }
    }

    /// Where its register is, if not in a file.
    pub fn etcd(&self) -> Option<EtcdSettings> {
        self.etcd.clone().map(|endpoints| EtcdSettings { endpoints, ..EtcdSettings::default() })
    }

    /// Its parameters with so many servers, if they fit together.
    pub fn scheme(&self, servers: Servers) -> Result<Scheme, SettingsError> {
        let usual = match servers {
            Servers::Full => Settings::default(),
            Servers::Pilot => {
                Settings { servers: 10, seats: 4, colluders: 2, silent: 2, lanes: 2, ..Settings::default() }
            }
        };
        let &Self { slot_bytes, lanes, axes, .. } = self;
        Settings { slot_bytes, lanes: lanes.unwrap_or(usual.lanes), axes, ..usual }.try_into()
    }

    /// How long its writes wait. Unless it was told, they wait only if there are enough servers for readers to gain by it.
    pub fn settling_ms(&self, scheme: Scheme) -> u16 {
        self.settling_ms.unwrap_or(if scheme.can_settle() { Roster::USUAL_SETTLING_MS } else { 0 })
    }
}

/// How many servers a test library has.
#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub enum Servers {
    /// A pilot: any 2 learn nothing together, and 2 may be down
    #[value(name = "10")]
    Pilot,
    /// A full library: any 4 learn nothing together, and 6 may be down
    #[default]
    #[value(name = "40")]
    Full,
}
