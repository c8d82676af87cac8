//! `mv`. docs/moving.md is its guide.

use anyhow::Result;
use lanternfold_client::{Client, Destination, Error, Mistake, Moves, Name, Stored};
use lanternfold_node::bad_input;

use crate::exit::{self, Failure};
use crate::put::complain;
use crate::put::sending::write_each;
use crate::session::{Session, online};
use crate::terminal::{bar, with_catalog_bar};

/// So many names that are in the way are shown.
const MOST_SHOWN: usize = 20;
const OVERWRITE: &str = "Choose another name, or add --overwrite";

#[derive(clap::Args)]
pub struct Mv {
    /// A document's name, or a prefix that ends in /. A / alone is every name
    old: String,
    /// Its new name, or a prefix that ends in /. A / alone is the top
    new: String,
    /// Move it into this collection [default: the one that it is in]
    #[arg(long, value_name = "NAME")]
    to_collection: Option<String>,
    /// Move it into everybody's collection, where every reader of the library can have it
    #[arg(long, conflicts_with = "to_collection")]
    to_everybody: bool,
    /// Replace documents that have the new names. An admin can restore them
    #[arg(long)]
    overwrite: bool,
}

impl Mv {
    pub fn run(self, session: &Session) -> Result<()> {
        let here = session.writer()?;
        let there = match &self.to_collection {
            Some(title) => here.collection(title),
            None if self.to_everybody => here.everybodys(),
            None => here.clone(),
        };
        let Moves { names, taken, is_a_repeat } =
            online(with_catalog_bar(&here, here.moves(&self.old, &there, &self.new)))??;
        // Each move asks again, but to stop halfway would leave a folder in two places.
        if !(self.overwrite || taken.is_empty()) {
            taken
                .iter()
                .take(MOST_SHOWN)
                .for_each(|name| eprintln!("lanternfold: {:?} is there already", name.as_str()));
            return Err(bad_input!("nothing was moved: {} of the new names are taken. {OVERWRITE}", taken.len()).into());
        }
        let send = async |client: &Client, (old, new): &(Name, Name)| {
            let to =
                Destination { name: new.clone(), overwrites: self.overwrite, is_one_of_many: false, is_unseen: false };
            client.move_to(old.clone(), &there, to).await
        };
        let moved = match &names[..] {
            [] => 0,
            [one] => match online(send(&here, one))? {
                Err(taken @ Error::Input(Mistake::Taken)) => return Err(bad_input!("{taken}. {OVERWRITE}").into()),
                outcome => usize::from(outcome?.existed),
            },
            many => return send_all(session, &here.provisional(), many, send),
        };
        match (moved, is_a_repeat) {
            (0, _) => return Err(Failure::not_found()),
            (_, true) => eprintln!("They have all been moved already."),
            (_, false) => eprintln!("Moved 1 document."),
        }
        Ok(())
    }
}

fn send_all(
    session: &Session,
    writer: &Client,
    names: &[(Name, Name)],
    send: impl AsyncFn(&Client, &(Name, Name)) -> Result<Stored, Error>,
) -> Result<()> {
    let progress = bar("Moving", "{human_pos} of {human_len}", names.len() as u64);
    let (mut moved, mut codes) = (0, Vec::new());
    write_each(
        session,
        writer,
        names.iter(),
        async |one| send(writer, one).await,
        |(old, _), outcome| {
            match outcome {
                // One that somebody has deleted or moved meanwhile is not under the prefix any more.
                Ok(receipt) => moved += usize::from(receipt.existed),
                Err(error) if exit::bars_all_writes(&error) => return Err(error),
                Err(error) => codes.push(progress.suspend(|| complain(old.as_str().as_ref(), &error))),
            }
            progress.inc(1);
            Ok(())
        },
    )?;
    drop(progress);
    let rest = if codes.is_empty() { "" } else { " Repeat the command for the rest." };
    eprintln!("Moved {moved} document{}.{rest}", if moved == 1 { "" } else { "s" });
    exit::summary(&codes, names.len())
}
