//! `lanternfold accept-loss`: going on without what the tenant has declared lost.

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
        let client = session.reader(self.direct)?;
        match online(client.accept_loss())?? {
            Some(loss) => println!("Accepted: {loss}. This device reads the library again."),
            None => println!("The library holds all that this device has seen, so there is nothing to accept."),
        }
        Ok(())
    }
}
