//! The reading room's command.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use lanternfold::deploy::node::stop_signal;
use lanternfold::room::{Room, Settings, Token, forward};
use tempfile::NamedTempFile;

use crate::exit::Failure;
use crate::session::{Session, online};

/// Not an option, since other users of the machine can read a command line.
const TOKEN_VARIABLE: &str = "LANTERNFOLD_ROOM_TOKEN";

#[derive(clap::Args)]
#[command(after_help = format!("The address holds a secret token: a new one each time, or that in {TOKEN_VARIABLE}."))]
pub struct Open {
    /// The port on loopback [default: any free one]
    #[arg(long)]
    port: Option<u16>,
    /// Only print the address
    #[arg(long)]
    no_browser: bool,
    /// Ask the servers themselves instead of a relay
    #[arg(long)]
    direct: bool,
    /// The wait between refreshes of the catalog and the status
    #[arg(long, default_value_t = 300, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    refresh_seconds: u32,
}

impl Open {
    pub fn run(self, session: &Session) -> Result<()> {
        let token = std::env::var(TOKEN_VARIABLE).map_or_else(|_| Ok(Token::random()), |token| token.parse());
        let token = token.map_err(Failure::bad_input)?;
        let client = Arc::new(session.reader(self.direct)?);
        let (mut site, calls) =
            (forward::site(&client)?, forward::router(client.clone(), session.profile()?, self.direct));
        site.config["refreshSeconds"] = self.refresh_seconds.into();
        if let Err(why) = site.check_built() {
            eprintln!("Only the HTTP API is served, since {why}.");
        }
        let settings = Settings {
            page: site.router().merge(calls),
            port: self.port.unwrap_or(0),
            token,
            refresh_period: Duration::from_secs(self.refresh_seconds.into()),
            pdf_command: pdf_command()?,
        };
        online(async {
            let stop = stop_signal()?;
            let room = Room::bind(client, settings).await.context("cannot listen there; try another --port")?;
            println!("{}", room.address());
            eprintln!("The reading room is open at that address. Keep it to yourself. Ctrl-C closes it.");
            let _signpost = (!self.no_browser).then(|| show_in_browser(room.address())).transpose()?;
            tokio::select! {
                ended = room.serve() => Ok(ended?),
                () = stop => Ok(()),
            }
        })?
    }
}

/// What starts the process of a [`lanternfold::room::pdf::Sandbox`].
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
