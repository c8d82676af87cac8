//! `lanternfold accept-loss`: going on without what the tenant has declared lost, but not without this device's purges.

use anyhow::Result;

use crate::session::{Session, online};

#[derive(clap::Args)]
pub struct AcceptLoss {
    /// Ask the servers themselves, and no relay
    #[arg(long)]
    direct: bool,
}

impl AcceptLoss {
    pub fn run(self, session: &Session) -> Result<()> {
        // A profile may come from a pipe, so it is read once.
        let profile = session.profile()?;
        let role = profile.credential.open(&profile.library)?.role;
        let session = &Session::with(profile, &session.state()?);
        let client = session.reader(self.direct)?;
        match online(client.accept_loss())?? {
            Some(loss) => println!("Accepted: {loss}. This device reads the library again."),
            None => println!("The library holds all that this device has seen, so there is nothing to accept."),
        }
        online(crate::purge::repeat_those_lost(session, &client, role))?
    }
}
