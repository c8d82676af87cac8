use std::io::Write;
use std::path::{PathBuf, absolute};

use anyhow::{Context, Result};
use axum::serve::ListenerExt;
use lanternfold_export::Export;
use lanternfold_front::site::{Site, host, sign_in_fragment};
use lanternfold_node::scan::ScanWith;
use lanternfold_node::settings::{read_toml, write};
use lanternfold_node::stop_signal;
use lanternfold_protocol::catalog::Keeping;
use lanternfold_testbed::local::{Library, Plan, WebPlan, WorkerPlan, supervise};
use lanternfold_testbed::{Servers, Shape};

use crate::session::{default_library, online};
use crate::terminal::bar;

#[derive(clap::Args)]
pub struct Up {
    /// The library's folder. An old one resumes as it was made, and is migrated if it is in the format before [default: in your data folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Begin a new library with all that this export holds: its documents, its log and its earlier versions
    #[arg(long, value_name = "EXPORT", conflicts_with = "documents")]
    from: Option<PathBuf>,
    /// How many servers a new library has
    #[arg(long, value_enum, default_value_t, value_name = "N")]
    servers: Servers,
    /// The first of the nodes' ports [default: as last time, or 7400]
    #[arg(long)]
    port: Option<u16>,
    /// Make these collections, and write reader-NAME.toml and writer-NAME.toml for members of each
    #[arg(long, value_delimiter = ',', value_name = "A,B")]
    collections: Vec<String>,
    /// What the servers scan with [default: as last time, or the processor]
    #[arg(long, value_name = "WITH")]
    scan: Option<ScanWith>,
    /// How long a new library keeps what is deleted or replaced [default: 30, or with --from as long as the export's library did]
    #[arg(long, value_name = "DAYS")]
    restore_days: Option<f64>,
    /// How much of that it keeps before it refuses to delete or replace [default: 240, or with --from as much as that did]
    #[arg(long, value_name = "GB")]
    restore_gigabytes: Option<f64>,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=16), help_heading = "For tests")]
    librarians: u16,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(0..=256), help_heading = "For tests")]
    relays: u16,
    // It keeps snapshots still; no gain in speed was measured. Off because text is then not searchable until `index`
    // is run. Turn it on in tests that count commits. See journal/decisions/text-index.md.
    /// Leave the index of the text to `lanternfold index`, so that nothing is committed unasked
    #[arg(long, help_heading = "For tests")]
    no_indexer: bool,
    /// Also let pages sign in through an OpenID Connect provider: a file like sign-in.toml in docs/web.md
    #[arg(long, value_name = "FILE", help_heading = "For tests")]
    sign_in: Option<PathBuf>,
    /// Have the fronts speak HTTPS, with this self-signed certificate for 127.0.0.1 in PEM
    #[arg(long, requires = "certificate_key", value_name = "FILE", help_heading = "For tests")]
    certificate: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, requires = "certificate", value_name = "FILE", help_heading = "For tests")]
    certificate_key: Option<PathBuf>,
    #[command(flatten)]
    shape: Shape,
    #[command(flatten)]
    workers: WorkerPlan,
}

impl Up {
    pub fn run(self) -> Result<()> {
        self.scan.unwrap_or_default().check_built()?;
        let web = WebPlan {
            sign_in: self.sign_in.as_deref().map(read_toml).transpose()?,
            certificate: self
                .certificate
                .map(absolute)
                .transpose()?
                .zip(self.certificate_key.map(absolute).transpose()?),
        };
        let usual = self.from.as_ref().map_or(Keeping::default(), |from| Export::keeping_in(from, Keeping::default()));
        let scheme = self.shape.scheme(self.servers)?;
        let restored = self.from.as_deref().and_then(Export::restored_in);
        let plan = Plan {
            dir: self.dir.map_or_else(default_library, Ok)?,
            port: self.port,
            generated: self.shape.generated(rand::random()),
            from: self.from,
            scheme,
            long_documents: self.shape.long_documents || restored.is_some_and(|it| it.long_documents),
            settling_ms: self.shape.settling_ms(scheme),
            large_from: self.shape.large_from,
            keeping: Keeping::new(
                self.restore_days.unwrap_or(usual.days()),
                self.restore_gigabytes.unwrap_or(usual.gigabytes()),
            ),
            unused_ports: 0,
            relays: self.relays.into(),
            librarians: self.librarians.into(),
            etcd: self.shape.etcd(),
            distinct_addresses: false,
            collections: self.collections,
            web,
            scan: self.scan,
            workers: self.workers,
        };
        online(run(plan, !self.no_indexer))?
    }
}

async fn run(plan: Plan, has_indexer: bool) -> Result<()> {
    // Ctrl-C still ends the process here, which a migration survives at any step.
    crate::migrate::local(&plan.dir).await?;
    let (mut stop, program) = (std::pin::pin!(stop_signal()?), std::env::current_exe()?);
    let progress = bar("Generating", "{human_pos} of {human_len} documents", 0);
    let mut library = tokio::select! {
        started = Library::start_with(plan, &program, &progress, |_| {}) => started?,
        () = &mut stop => return Ok(()),
    };
    progress.finish_and_clear();
    let page = serve_page(&library)?;
    if has_indexer {
        crate::index::follow_beside(&library.plan.dir)?;
    }
    library.nodes.append(&mut library.workers);
    let (nodes, dir) = (&library.nodes, library.plan.dir.display());
    println!(
        "ready: {} nodes from {} upward; profiles and nodes.json are in {dir}; Ctrl-C stops them",
        nodes.len(),
        nodes[0].address
    );
    // Whoever waited for the first line may have stopped reading.
    _ = writeln!(std::io::stdout(), "{page}");
    supervise(&mut library.nodes, stop).await;
    Ok(())
}

/// Serves the page from now on, and writes the addresses that sign it in. Returns what to tell the user.
fn serve_page(library: &Library) -> Result<String> {
    let (reader, address) = (library.reader()?, library.plan.page_address());
    let listener = lanternfold_net::transport::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    let url = |profile: &_| sign_in_fragment(profile).map(|fragment| format!("http://{address}/{fragment}\n"));
    write(&library.plan.dir.join("page.url"), url(&reader)?.as_bytes())?;
    write(&library.plan.dir.join("writer-page.url"), url(&library.writer()?)?.as_bytes())?;
    let site = Site::new(reader.library, &reader.roster)?;
    let news = match site.check_built() {
        Ok(()) => format!("The page, signed in as a test reader: {}", url(&reader)?.trim_end()),
        Err(why) => format!("The commands work, but {why}. Then open the address in page.url."),
    };
    let authorities = match &library.plan.web.certificate {
        Some((chain, _)) => reqwest::Certificate::from_pem_bundle(&std::fs::read(chain)?)?,
        None => Vec::new(),
    };
    let routes = host::router(site.fronts.clone(), authorities)?.merge(site.router());
    let listener = listener.tap_io(|stream| _ = stream.set_nodelay(true));
    tokio::spawn(axum::serve(listener, routes).into_future());
    Ok(news)
}
