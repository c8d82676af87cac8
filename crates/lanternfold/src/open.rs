//! The reading room's command.

use std::io::Write;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use lanternfold_node::bad_input;
use lanternfold_node::stop_signal;
use lanternfold_room::{Room, Settings, Token, forward, unforeseeable_host};
use tempfile::NamedTempFile;

use crate::session::{Session, online};

/// Not an option, since other users of the machine can read a command line.
const TOKEN_VARIABLE: &str = "LANTERNFOLD_ROOM_TOKEN";

#[derive(clap::Args)]
#[command(after_help = format!(
    "The address is new each time, and holds a secret token. For programs that need a fixed one, put a token in \
    {TOKEN_VARIABLE}. Only the HTTP API is then served, at 127.0.0.1."
))]
pub struct Open {
    /// The port on loopback [default: any free one]
    #[arg(long)]
    port: Option<u16>,
    /// Only print the address
    #[arg(long)]
    no_browser: bool,
    // `Options::direct` says what this gains, why it is off and when to use it. See journal/decisions/no-final-word.md.
    /// Ask the servers themselves instead of a relay
    #[arg(long)]
    direct: bool,
    /// The wait between refreshes of the catalog and the status
    #[arg(long, default_value_t = 300, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    refresh_seconds: u32,
}

impl Open {
    pub fn run(self, session: &Session) -> Result<()> {
        let fixed_token = std::env::var(TOKEN_VARIABLE).ok().map(|token| token.parse::<Token>());
        let fixed_token = fixed_token.transpose().map_err(|why| bad_input!("{why}"))?;
        let is_for_browsers = fixed_token.is_none();
        let client = Arc::new(session.reader(self.direct)?);
        let secret = forward::Secret::random();
        let mut site = forward::site(&client, secret)?;
        let calls = forward::router(client.clone(), session.profile()?, self.direct, secret);
        site.config["refreshSeconds"] = self.refresh_seconds.into();
        if let Err(why) = site.check_built() {
            eprintln!("Only the HTTP API is served, since {why}.");
        }
        // Another user can have prepared the browser for an address that is known beforehand, so no page is served there.
        let (host, page) = match is_for_browsers {
            true => (unforeseeable_host(), forward::files(site, client.clone()).merge(calls)),
            false => (Ipv4Addr::LOCALHOST, axum::Router::new()),
        };
        let settings = Settings {
            page,
            secret,
            listen: SocketAddrV4::new(host, self.port.unwrap_or(0)),
            token: fixed_token.unwrap_or_else(Token::random),
            refresh_period: Duration::from_secs(self.refresh_seconds.into()),
            pdf_command: pdf_command()?,
        };
        online(async {
            let stop = stop_signal()?;
            let room = Room::bind(client, settings).await.context("cannot listen there; try another --port")?;
            println!("{}", room.address());
            eprintln!("The reading room is open at that address. Keep it to yourself. Ctrl-C closes it.");
            let _signpost =
                (is_for_browsers && !self.no_browser).then(|| show_in_browser(room.address())).transpose()?;
            tokio::select! {
                ended = room.serve() => Ok(ended?),
                () = stop => Ok(()),
            }
        })?
    }
}

/// What starts the process of a [`lanternfold_intake::pdf::Sandbox`].
pub fn pdf_command() -> Result<Vec<std::ffi::OsString>> {
    Ok(vec![std::env::current_exe()?.into(), "inspect-pdf".into()])
}

/// Starts the browser on a file that only this user can read and that leads to the address, which would otherwise be
/// on the browser's command line. The file lasts as long as the result.
fn show_in_browser(address: &str) -> Result<NamedTempFile> {
    let mut signpost = tempfile::Builder::new().prefix("lanternfold-").suffix(".html").tempfile()?;
    write!(signpost, r#"<!doctype html><meta http-equiv="refresh" content="0;url={address}">"#)?;
    let path = signpost.path().to_string_lossy().into_owned();
    // A browser that runs in the terminal does not return until it is closed.
    std::thread::spawn(move || {
        if webbrowser::open(&path).is_err() {
            eprintln!("No browser could be started. Paste the address into one.");
        }
    });
    Ok(signpost)
}
