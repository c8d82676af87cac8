use std::path::PathBuf;

use anyhow::Result;
use lanternfold_librarian::{Recovered, RecoveryError, recover_register};
use lanternfold_node::membership;
use lanternfold_node::settings::NodeSettings;
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::trust::Role;

use crate::exit::{Code, Failure};
use crate::session::online;

#[derive(clap::Args)]
pub struct RecoverRegister {
    /// A librarian's settings. The librarians may go on running
    settings: PathBuf,
}

impl RecoverRegister {
    pub fn run(self) -> Result<()> {
        let settings = NodeSettings::load(&self.settings).map_err(|error| bad_input!("{error:#}"))?;
        let keys = settings.load_keys()?;
        let membership = membership(&settings, &keys)?;
        require!(
            membership.members().role_of(&keys.signing.public()) == Some(Role::Librarian),
            "{} is not a librarian's settings",
            self.settings.display()
        );
        let register = settings.register()?;
        let Recovered { was, is, unheard } = online(recover_register(&membership, &*register))?.map_err(|error| {
            let code = if matches!(error, RecoveryError::Fork(_)) { Code::Verification } else { Code::Refused };
            Failure(code, error.to_string())
        })?;
        let number = is.number;
        match was {
            Some(was) if was == is => println!("The register is not behind: it holds snapshot {number}, as before."),
            Some(was) => println!("The register held snapshot {}, and now holds snapshot {number}.", was.number),
            None => println!("The register was empty or damaged, and now holds snapshot {number}."),
        }
        if !unheard.is_empty() {
            println!("No head came from {}. No acknowledged write depends on them.", unheard.join(", "));
            println!("If a librarian among them is only frozen or cut off, stop it before it can return.");
        }
        Ok(())
    }
}
